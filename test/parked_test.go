package test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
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
			require.NoError(t, s.Wait(s.ctx, sl.Pattern{"job", 0}, sl.AllowEmpty()), "another job is no concern of this pattern")
			s.out("job", 0)
			after := sl.After(sl.Pattern{parked, sl.Int})
			require.ErrorIs(t, s.Work(s.ctx, intJobs, succeed, sl.UntilDone(), after), sl.ErrParked)
			s.requireDoneOnce(1)
			err := s.Wait(s.ctx, intJobs, after)
			require.ErrorIs(t, err, sl.ErrParked)
			require.ErrorContains(t, err, `jobs: 1 of ("`+parked+`", ?int). `)
			require.NoError(t, s.Wait(s.ctx, intJobs, after, sl.AllowParked()))
			require.NoError(t, s.Work(s.ctx, intJobs, succeed, sl.UntilDone(), after, sl.AllowParked()))
			require.ErrorIs(t, s.Wait(s.ctx, sl.Pattern{"job", 0}), sl.ErrParked, "its worker has named that stage")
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
