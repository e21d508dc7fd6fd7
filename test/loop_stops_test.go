package test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// stall keeps the requests that it is given until it is opened.
type stall struct {
	mu     sync.Mutex
	isOpen bool
	kept   []func()
}

func (s *stall) keep(pass func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isOpen {
		pass()
	} else {
		s.kept = append(s.kept, pass)
	}
}

func (s *stall) open() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isOpen = true
	for _, pass := range s.kept {
		pass()
	}
}

// pastOneCall is longer than a cancelled call waits for its outcome, and pastLastCall than a stopped loop does.
const pastOneCall, pastLastCall = 3 * time.Second, 14 * time.Second

func TestAStoppedLoopHandsBackTheJobOfALateClaim(t *testing.T) {
	s := newSpace(t, nil)
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	var late stall
	var isCancelled, wasRefused atomic.Bool
	remote := s.screened(func(r *wire.Request, pass func(), refuse func(errcode.Code)) {
		switch {
		case r.Op == wire.OpRelease && !wasRefused.Swap(true):
			refuse(errcode.Overloaded)
		case r.Op != wire.OpClaim:
			pass()
		case !r.Cancel:
			late.keep(pass)
			stop()
		case !isCancelled.Swap(true): // the claim wins, since this never arrives
			time.AfterFunc(pastOneCall, late.open)
		}
	})
	s.out("job", 0)
	require.NoError(t, remote.Work(ctx, intJobs, succeed))
	var wasAnswered atomic.Bool
	late.keep(func() { wasAnswered.Store(true) })
	require.True(t, wasAnswered.Load())
	s.requireCounts(intJobs, sl.Counts{Waiting: 1})
}

func TestAMachineClaimsAndHandsBackItsJobsTogether(t *testing.T) {
	const slots = 64
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(2*slots)))
	var requests atomic.Int64
	remote := s.screened(func(r *wire.Request, pass func(), _ func(errcode.Code)) {
		if r.Op.Writes() {
			requests.Add(1)
		}
		pass()
	})
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	meet := meeting(slots)
	require.NoError(t, remote.Work(ctx, intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
		_ = meet(ctx)
		stop()
		return sl.Effects{}, context.Canceled
	}, sl.WithSlots(slots)))
	s.requireCounts(intJobs, sl.Counts{Waiting: 2 * slots})
	require.Less(t, requests.Load(), int64(slots/4), "it takes two, unless slots are held up for a tenth of a second")
}

func TestAStoppedLoopThatMayStillHoldAJobSaysSo(t *testing.T) {
	s := newSpace(t, nil)
	var scenes sync.WaitGroup // each waits out a stopped loop's patience
	defer scenes.Wait()
	for name, scene := range map[string]struct {
		// The loop is stopped at its first request of the one kind, and those of the other are never answered.
		stopsAt, unanswered wire.Op
		opts                []sl.Option
	}{
		"a claim":                    {wire.OpClaim, wire.OpClaim, nil},
		"a request for jobs ahead":   {wire.OpSettle, wire.OpSettle, []sl.Option{ahead}},
		"an unstarted job's release": {wire.OpRd, wire.OpRelease, []sl.Option{withParam}},
	} {
		s := newSpaceAt(t, s.addrs, nil)
		require.NoError(t, s.OutMany(s.ctx, manyJobs(100)))
		ctx, stop := context.WithCancel(s.ctx)
		remote := s.screened(func(r *wire.Request, pass func(), _ func(errcode.Code)) {
			if r.Op == scene.stopsAt {
				stop()
			}
			if r.Op != scene.unanswered || len(r.Groups) > 0 {
				pass()
			}
		})
		scenes.Go(func() {
			assert.ErrorIs(t, remote.Work(ctx, intJobs, succeed, scene.opts...), sl.ErrOutcomeUnknown, name)
		})
	}
}

func TestAStoppedLoopWhoseUnstartedJobIsLostHasNoError(t *testing.T) {
	s := newSpace(t, nil)
	s.out("job", 0)
	w := s.another().startWorker(intJobs, succeed, withParam)
	s.awaitCounts(intJobs, sl.Counts{Claimed: 1})
	for held, err := range s.Held(s.ctx, intJobs) {
		require.NoError(t, err)
		_, err = s.TakeBack(s.ctx, held)
		require.NoError(t, err)
	}
	require.NoError(t, w.stop())
}

func TestAResultIsStoredHoweverLongAfterTheStopItComes(t *testing.T) {
	s := newSpace(t, nil)
	s.out("job", 0)
	var wasRefused atomic.Bool
	remote := s.screened(func(r *wire.Request, pass func(), refuse func(errcode.Code)) {
		if r.Op == wire.OpFinish && !wasRefused.Swap(true) {
			refuse(errcode.Overloaded)
		} else {
			pass()
		}
	})
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	require.NoError(t, remote.Work(ctx, intJobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
		stop()
		time.Sleep(pastLastCall)
		return effectsOf(job), nil
	}))
	s.requireDoneOnce(1)
}

func TestASlowObserverKeepsNoJobFromGoingBack(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(2)))
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	require.NoError(t, s.Work(ctx, intJobs, succeed, sl.WithAhead(0), sl.WithObserver(func(report sl.JobReport) {
		if report.Outcome == sl.JobFinished { // which has claimed the next job
			stop()
			time.Sleep(pastLastCall)
		}
	})))
	s.requireCounts(intJobs, sl.Counts{Waiting: 1})
}
