package test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// slowFinish is how long a distant worker's results take, so that a few of them are worth a question about company.
const slowFinish = 50 * time.Millisecond

// distant returns a connection whose finishes arrive late, and may be overtaken.
func (s *space) distant() *space {
	return s.screened(func(r *wire.Request, pass func(), _ func(errcode.Code)) {
		if r.Op == wire.OpFinish || len(r.Groups) > 0 {
			time.AfterFunc(slowFinish, pass)
		} else {
			pass()
		}
	})
}

// orderWatch is a handler that reads on a connection of its own, as a job might over HTTP. It counts the runs that miss a result.
type orderWatch struct {
	reader       *space
	batch        int64
	done, missed atomic.Int64
}

func (s *space) watchOrder(size int) *orderWatch {
	return &orderWatch{reader: s.another(), batch: int64(max(size, 1))}
}

func (w *orderWatch) handle(_ context.Context, job *sl.Claim) (sl.Effects, error) {
	if done := w.done.Load(); done%w.batch == 0 && w.reader.counts(results).Waiting < done {
		w.missed.Add(1)
	}
	w.done.Add(1)
	return effectsOf(job.Tuple), nil
}

// missedResults runs a campaign's waiting jobs in one distant slot, and reports whether any missed an earlier result.
func (s *space) missedResults(size, jobs int, opts ...sl.Option) bool {
	require.NoError(s.t, s.OutMany(s.ctx, manyJobs(jobs)))
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	watch := s.watchOrder(size)
	require.NoError(s.t, s.distant().workAs(ctx, size, func(ctx context.Context, job *sl.Claim) (sl.Effects, error) {
		if watch.done.Load() == int64(jobs-1) {
			defer stop()
		}
		return watch.handle(ctx, job)
	}, opts...))
	s.requireDoneOnce(jobs)
	return watch.missed.Load() > 0
}

// holdAJob has another worker hold a job of the bag.
func (s *space) holdAJob(opts ...sl.ConnectOption) *sl.Claim {
	s.out("job", -1)
	return s.another(opts...).claim(intJobs, sl.WithLease(time.Hour))
}

const orderedJobs = 120

func TestACampaignsOnlySlotStoresEachResultBeforeItsNextJob(t *testing.T) {
	singlyAndInBatches(t, func(t *testing.T, size int) {
		s := newSpace(t, nil)
		require.NoError(t, s.Out(s.ctx, job(-2), sl.WithDelay(time.Hour))) // That counts as claimed.
		require.False(t, s.missedResults(size, orderedJobs))
	})
}

func TestASlotWithCompanyGoesOnAtOnce(t *testing.T) {
	for name, keys := range map[string]map[string]int{"one shard": nil, "keyed": {"job": 1}} {
		t.Run(name, func(t *testing.T) {
			singlyAndInBatches(t, func(t *testing.T, size int) {
				s := newSpace(t, keys)
				s.holdAJob()
				require.True(t, s.missedResults(size, 5*orderedJobs))
			})
		})
	}
}

func TestAheadOverridesTheOrderBothWays(t *testing.T) {
	singlyAndInBatches(t, func(t *testing.T, size int) {
		t.Run("alone", func(t *testing.T) {
			require.True(t, newSpace(t, nil).missedResults(size, orderedJobs, sl.WithAhead(8)))
		})
		t.Run("in company", func(t *testing.T) {
			s := newSpace(t, nil)
			s.holdAJob()
			require.False(t, s.missedResults(size, orderedJobs, sl.WithAhead(0)))
		})
	})
}

// cutLink is a dialer whose first connection can be cut, and which makes no other until it is mended.
type cutLink struct {
	conn  atomic.Pointer[net.Conn]
	isCut atomic.Bool
}

func (l *cutLink) dial(ctx context.Context, addr string) (net.Conn, error) {
	if l.isCut.Load() {
		return nil, net.ErrClosed
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err == nil {
		l.conn.Store(&conn)
	}
	return conn, err
}

func (l *cutLink) options() []sl.ConnectOption {
	return []sl.ConnectOption{sl.WithFixedAddrs(), sl.WithDialer(l.dial)}
}

func (l *cutLink) cut() {
	l.isCut.Store(true)
	_ = (*l.conn.Load()).Close()
}

func TestTheClaimOfADeadWorkerIsNoCompany(t *testing.T) {
	s := newSpace(t, nil)
	var link cutLink
	s.holdAJob(link.options()...)
	link.cut()
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.True(t, s.held(intJobs)[0].Gone) }, maxWait, 10*time.Millisecond)
	require.False(t, s.missedResults(0, orderedJobs))
}

func TestASlotForgetsItsCompanyWithTheCampaign(t *testing.T) {
	s := newSpace(t, nil)
	other, watch := s.holdAJob(), s.watchOrder(0)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(orderedJobs)))
	var reported atomic.Int64
	worker := s.distant().startWorker(intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
		return watch.handle(ctx, sl.ClaimOf(ctx))
	}, sl.WithObserver(func(sl.JobReport) { reported.Add(1) }))
	require.Eventually(t, func() bool { return reported.Load() == orderedJobs }, maxWait, 10*time.Millisecond)
	require.NoError(t, other.Finish(s.ctx, sl.Effects{}))
	require.NoError(t, s.Wait(s.ctx, intJobs))
	require.Positive(t, watch.missed.Swap(0))

	require.NoError(t, s.OutMany(s.ctx, manyJobs(2 * orderedJobs)[orderedJobs:]))
	require.NoError(t, s.Wait(s.ctx, intJobs))
	require.NoError(t, worker.stop())
	require.Zero(t, watch.missed.Load())
	s.requireDoneOnce(2 * orderedJobs)
}
