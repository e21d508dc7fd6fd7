package test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/gate"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

var anyNote = sl.Pattern{"note", sl.Int}

// withholding returns a connection whose node gets the requests that picks accepts only after mend.
func (s *space) withholding(picks func(*wire.Request) bool) (remote *space, mend func()) {
	mended := make(chan struct{})
	return s.screened(func(r *wire.Request, pass func(), _ func(errcode.Code)) {
		if !picks(r) {
			pass()
			return
		}
		go func() {
			<-mended
			pass()
		}()
	}), func() { close(mended) }
}

func TestAJobThatComesOnANewConnectionHasItsWholeMaximumAge(t *testing.T) {
	const maxAge = 2 * time.Second
	s := newSpace(t, nil)
	remote, line := s.mortal()
	reports := make(chan sl.JobReport, 8)
	remote.startWorker(intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
		select {
		case <-ctx.Done():
		case <-time.After(maxAge / 20):
		}
		return sl.Effects{}, nil
	}, sl.WithMaxAge(maxAge), sl.WithLease(2*time.Second), sl.WithObserver(func(r sl.JobReport) { reports <- r }))
	s.awaitWaiters(1)
	line.cut()
	line.mend()
	time.Sleep(maxAge) // The request must be older than that.
	s.out(job(0)...)
	report := receive(s, reports)
	require.Equal(t, sl.JobFinished, report.Outcome, report.Err)
}

// The requests that get no answer stand for those that need a slow or stopped shard. Their node gives no advice.
func TestARunThatWaitsForTheClusterAtItsMaximumAgeLosesNoTry(t *testing.T) {
	for name, c := range map[string]struct {
		unanswered []wire.Op
		call       func(context.Context, *space) error
	}{
		"a write": {[]wire.Op{wire.OpOut}, func(ctx context.Context, s *space) error { return s.Out(ctx, sl.Tuple{"note", 1}) }},
		"a read that may block": {[]wire.Op{wire.OpRd, wire.OpRdp}, func(ctx context.Context, s *space) error {
			_, err := s.Rd(ctx, anyNote)
			return err
		}},
		"a take whose match is there": {[]wire.Op{wire.OpIn}, func(ctx context.Context, s *space) error {
			_, err := s.In(ctx, anyNote)
			return err
		}},
		"a large save": {[]wire.Op{wire.OpPutPiece}, func(ctx context.Context, _ *space) error {
			return sl.ClaimOf(ctx).SaveAndWait(ctx, make([]byte, 100_000))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			s.out("note", 0)
			s.out(job(0)...)
			remote, mend := s.withholding(func(r *wire.Request) bool { return slices.Contains(c.unanswered, r.Op) })
			defer mend()
			reports := make(chan sl.JobReport, 8)
			var runs atomic.Int64
			remote.startWorker(intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
				if runs.Add(1) == 1 {
					return sl.Effects{}, c.call(ctx, remote)
				}
				return effectsOf(job), nil
			}, sl.WithMaxAge(2*time.Second), sl.WithTries(1), sl.WithObserver(func(r sl.JobReport) { reports <- r }))
			report := receive(s, reports)
			require.Equal(t, sl.JobReleased, report.Outcome, report.Err)
			require.ErrorContains(t, report.Err, "waiting for the cluster's answer")
			require.Equal(t, sl.JobFinished, receive(s, reports).Outcome)
		})
	}
}

func TestAJobThatHangsIsParkedWhateverCallsItMakes(t *testing.T) {
	for name, call := range map[string]func(context.Context, *space){
		"quick writes":       func(ctx context.Context, s *space) { _, _, _ = s.Update(ctx, sl.Add(anyNote, 1, 1)) },
		"quick saves":        func(ctx context.Context, _ *space) { _ = sl.ClaimOf(ctx).SaveAndWait(ctx, []byte("state")) },
		"a read of no match": func(ctx context.Context, s *space) { _, _ = s.Rd(ctx, sl.Pattern{"never"}) },
		"an open take":       func(ctx context.Context, s *space) { _, _ = s.In(ctx, sl.Pattern{sl.String, "never"}) },
		"a wait for itself":  func(ctx context.Context, s *space) { _ = s.Wait(ctx, intJobs) },
		"another's late call": func(ctx context.Context, s *space) {
			go func() { _, _ = s.Count(s.ctx, anyNote) }()
			<-ctx.Done()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			s.out("note", 0)
			s.out(job(0)...)
			remote, mend := s.withholding(func(r *wire.Request) bool { return r.Op == wire.OpCount && bytes.Contains(r.Pattern, []byte("note")) })
			defer mend()
			reports := make(chan sl.JobReport, 100)
			remote.startWorker(intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
				for ctx.Err() == nil {
					call(ctx, remote)
				}
				return sl.Effects{}, nil
			}, sl.WithMaxAge(time.Second), sl.WithTries(1), sl.WithObserver(func(r sl.JobReport) { reports <- r }))
			for receive(s, reports).Outcome != sl.JobParked { // On a busy machine, a quick call may be late once.
			}
		})
	}
}

func TestAJobsOnlyReadIsMadeAgainIfItComesLate(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, []sl.Tuple{job(0), {"param", 0}}))
	late := lateJobs{meanwhile: func() {}, released: make(chan struct{})}
	change := sync.OnceFunc(func() {
		_, _, err := s.Update(s.ctx, sl.Add(sl.Pattern{"param", sl.Int}, 1, 1))
		assert.NoError(t, err)
		time.AfterFunc(2100*time.Millisecond, func() { close(late.released) })
	})
	late.holds = func(reply *wire.Reply) bool {
		isRead := len(reply.Claims) == 0 && len(reply.Reads)+len(reply.Tuples) > 0
		if isRead {
			go change()
		}
		return isRead
	}
	seen := make(chan int64, 1)
	s.another(sl.WithDialer(late.dial)).startWorker(anyJob, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
		seen <- sl.ClaimOf(ctx).Reads[0].Int(1)
		return sl.Effects{}, nil
	}, sl.WithAhead(0), sl.WithReads(sl.Pattern{"param", sl.Int}))
	require.EqualValues(t, 1, receive(s, seen))
}

func TestAQueuedSaveExcusesOnlyTheRunThatWaitedForIt(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(2)))
	var hasAsked, hasQueued atomic.Bool
	remote := s.another(sl.WithFixedAddrs(), sl.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		return clustertest.DialRelayed(ctx, addr, func(r *wire.Request) { hasAsked.CompareAndSwap(false, r.Op == wire.OpAskTurn) }, func(r *wire.Reply) {
			if r.Changed && hasAsked.Load() && !hasQueued.Swap(true) {
				r.Changed = false
				time.Sleep(gate.LateAnswer)
			}
		})
	}))
	began, saved, reports := make(chan struct{}), make(chan struct{}), make(chan sl.JobReport, 16)
	var runs [2]atomic.Int64
	remote.startWorker(intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		switch {
		case runs[job.Int(1)].Add(1) > 1:
			return sl.Effects{}, nil
		case job.Int(1) == 0:
			<-began
			assert.NoError(t, sl.ClaimOf(ctx).SaveAndWait(ctx, make([]byte, 100_000)))
			close(saved)
		default:
			close(began)
			<-saved
		}
		return sl.Effects{}, context.DeadlineExceeded
	}, sl.WithSlots(2), sl.WithAhead(0), sl.WithObserver(func(r sl.JobReport) {
		if r.Err != nil {
			reports <- r
		}
	}))
	for range 2 {
		report := receive(s, reports)
		require.Equal(t, report.Job.Int(1) == 0, strings.Contains(report.Err.Error(), "wait for its turn"), report.Err)
	}
}

func TestARunThatWaitsForAnEarlierStagesShardLosesNoTry(t *testing.T) {
	s := newSpace(t, nil)
	s.out(job(0)...)
	remote, mend := s.withholding(func(r *wire.Request) bool {
		return r.Op == wire.OpWait || r.Op == wire.OpRdp && bytes.Contains(r.Pattern, []byte("note"))
	})
	defer mend()
	reports := make(chan sl.JobReport, 8)
	remote.startWorker(intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
		return sl.Effects{}, remote.Wait(ctx, sl.Pattern{"later", sl.Int}, sl.After(anyNote))
	}, sl.WithMaxAge(2*time.Second), sl.WithTries(1), sl.WithObserver(func(r sl.JobReport) { reports <- r }))
	report := receive(s, reports)
	require.Equal(t, sl.JobReleased, report.Outcome, report.Err)
	require.ErrorContains(t, report.Err, "waiting for the cluster's answer")
}
