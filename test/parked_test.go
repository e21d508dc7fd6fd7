package test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (s *space) park(values ...any) {
	s.out(values...)
	parked, err := s.claim(values, sl.WithTries(1)).Fail(s.ctx, "poison")
	require.NoError(s.t, err)
	require.True(s.t, parked)
}

func TestAParkedJobOfAnyStageIsAnErrorUnlessItIsAllowed(t *testing.T) {
	for name, parked := range map[string]string{"own": "job", "earlier": "dock"} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			s.park(parked, -1)
			s.out("job", 0)
			after := sl.After(sl.Pattern{parked, sl.Int})
			require.ErrorIs(t, s.Work(s.ctx, intJobs, succeed, sl.UntilDone(), after), sl.ErrParked)
			s.requireDoneOnce(1)
			err := s.Wait(s.ctx, intJobs, after)
			require.ErrorIs(t, err, sl.ErrParked)
			require.ErrorContains(t, err, `jobs: 1 of ("`+parked+`", ?int). `)
			require.NoError(t, s.Wait(s.ctx, intJobs, after, sl.AllowParked()))
			require.NoError(t, s.Work(s.ctx, intJobs, succeed, sl.UntilDone(), after, sl.AllowParked()))
			require.NoError(t, s.Wait(s.ctx, sl.Pattern{"job", 0}), "another job is no concern of this pattern")
		})
	}
}

func TestEveryWorkerOfAFleetReportsTheLastJobsThatAreParked(t *testing.T) {
	const good, bad = 13, 7
	for _, allowed := range []bool{false, true} {
		t.Run(fmt.Sprint("allowed=", allowed), func(t *testing.T) {
			s := newSpace(t, nil)
			require.NoError(t, s.OutMany(s.ctx, manyJobs(good)))
			for id := range bad {
				s.out("job", -1-id)
			}
			opts, want := []sl.Option{sl.UntilDone(), sl.WithTries(2)}, sl.ErrParked
			if allowed {
				opts, want = append(opts, sl.AllowParked()), nil
			}
			var fleet sync.WaitGroup
			for range 3 {
				fleet.Go(func() { assert.ErrorIs(t, s.Work(s.ctx, intJobs, failNegatives, opts...), want) })
			}
			fleet.Wait()
			s.requireCounts(intJobs, sl.Counts{Parked: bad})
		})
	}
}

func TestARequeueJustAfterTheWaitHidesNoJob(t *testing.T) {
	s := newSpace(t, nil)
	s.park("job", 0)
	var requeue sync.Once
	var isRequeued atomic.Bool
	waitsAgain, stop := context.WithCancel(s.ctx)
	defer stop()
	remote := s.screened(func(r *wire.Request, pass func(), _ func(errcode.Code)) {
		switch {
		case r.Op == wire.OpCount:
			requeue.Do(func() {
				_, err := s.Requeue(s.ctx, intJobs)
				isRequeued.Store(err == nil)
			})
		case r.Op == wire.OpWait && isRequeued.Load():
			stop()
		}
		pass()
	})
	require.ErrorIs(t, remote.Wait(waitsAgain, intJobs), context.Canceled)
}
