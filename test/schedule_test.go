package test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

func (s *space) outWith(t sl.Tuple, opts ...sl.Option) {
	s.t.Helper()
	require.NoError(s.t, s.Out(s.ctx, t, opts...))
}

func (s *space) takeAll(p sl.Pattern) (ids []int64) {
	s.t.Helper()
	for {
		t, ok, err := s.Inp(s.ctx, p)
		require.NoError(s.t, err)
		if !ok {
			return ids
		}
		ids = append(ids, t.Int(1))
	}
}

var anyJob = sl.Pattern{"job", sl.Int}

func TestAPrioritySurvivesEveryWayBackToTheBag(t *testing.T) {
	for name, detour := range map[string]func(*space, *sl.Claim) error{
		"release": func(s *space, c *sl.Claim) error { return c.Release(s.ctx) },
		"delay":   func(s *space, c *sl.Claim) error { return c.Release(s.ctx, sl.WithDelay(time.Millisecond)) },
		"requeue": func(s *space, c *sl.Claim) error {
			_, failErr := c.Fail(s.ctx, "parked")
			_, err := s.Requeue(s.ctx, anyJob)
			return errors.Join(failErr, err)
		},
		"move there and back": func(s *space, c *sl.Claim) error {
			other := newSpaceAt(s.t, s.addrs, map[string]int{"job": 1})
			releaseErr := c.Release(s.ctx)
			_, there := s.Move(s.ctx, anyJob, sl.ToSpace(other.name))
			_, back := other.Move(s.ctx, anyJob, sl.ToSpace(s.name))
			return errors.Join(releaseErr, there, back)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			s.out("job", 0)
			s.outWith(job(1), sl.WithPriority(4))
			require.NoError(t, detour(s, s.claim(anyJob, sl.WithTries(1))))
			_, err := s.Rd(s.ctx, sl.Pattern(job(1)))
			require.NoError(t, err)
			again := s.claim(anyJob)
			require.Equal(t, []any{job(1), 4}, []any{again.Tuple, again.Priority})
		})
	}
}

func TestACancelledTakeWritesItsTupleBackWithItsPriority(t *testing.T) {
	s := newSpace(t, nil)
	taker, line := s.mortal()
	taker.requireCounts(anyJob, sl.Counts{})
	s.outWith(job(1), sl.WithPriority(6))
	line.deaf.Store(true)
	_, err := taker.In(taker.briefly(), anyJob)
	require.ErrorIs(t, err, sl.ErrOutcomeUnknown)
	line.cut()
	line.mend()
	require.Equal(t, 6, s.claim(anyJob).Priority)
}

func TestAFinishSchedulesItsResults(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(2)))
	next := sl.Pattern{"next", sl.Int}
	require.NoError(t, s.claim(anyJob).Finish(s.ctx, sl.Effects{
		Outs:      []sl.Tuple{{"next", 1}},
		Scheduled: []sl.Scheduled{{Tuple: sl.Tuple{"next", 2}}, {Tuple: sl.Tuple{"next", 3}, Priority: 9}, {Tuple: sl.Tuple{"next", 4}, Delay: time.Hour}},
	}, sl.WithPriority(5)))
	require.NoError(t, s.FinishMany(s.ctx, []*sl.Claim{s.claim(anyJob)}, sl.Effects{Outs: []sl.Tuple{{"next", 5}}}, sl.WithPriority(7)))
	require.Equal(t, []int64{3, 5, 1, 2}, s.takeAll(next))
	s.requireCounts(next, sl.Counts{Claimed: 1, Delayed: 1})
}

func TestADelayedTupleIsOnlyCountedAndAwaited(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		began, delay := time.Now(), 300*time.Millisecond
		s.outWith(job(1), sl.WithDelay(delay))
		s.outWith(job(2), sl.WithDelay(365*24*time.Hour))
		require.NoError(t, s.claim(jobs).Finish(s.ctx, sl.Effects{}))
		require.GreaterOrEqual(t, time.Since(began), delay)
		require.Empty(t, s.takeAll(jobs))
		require.Empty(t, s.scan(jobs))
		s.requireCounts(jobs, sl.Counts{Claimed: 1, Delayed: 1})
		require.ErrorIs(t, s.Wait(s.briefly(), jobs), sl.ErrTimeout)
		require.NoError(t, s.Wait(s.ctx, sl.Pattern{jobs[0], 1}, sl.AllowEmpty()))
	})
}

func TestBadSchedulesAreRefused(t *testing.T) {
	s := newSpace(t, nil)
	for _, option := range []sl.Option{sl.WithPriority(10), sl.WithPriority(-1), sl.WithDelay(-1), sl.WithDelay(367 * 24 * time.Hour), sl.ToSpace("x")} {
		require.ErrorIs(t, s.Out(s.ctx, job(1), option), sl.ErrInvalid)
	}
	_, err := s.Claim(s.ctx, anyJob, sl.WithPriority(1))
	require.ErrorIs(t, err, sl.ErrInvalid)
	_, err = s.Move(s.ctx, anyJob)
	require.ErrorIs(t, err, sl.ErrInvalid)
	_, err = s.Move(s.ctx, anyJob, sl.ToSpace("no-such-space"))
	require.ErrorIs(t, err, sl.ErrNoSpace)
	s.requireCounts(anyJob, sl.Counts{})
}

// Each shard has thousands of other jobs, so a worker that stayed on its own would do those first.
func TestUrgentJobsPassALongQueue(t *testing.T) {
	const queued, urgent = 200_000, 5
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		require.NoError(t, s.OutMany(s.ctx, manyJobs(queued)))
		ctx, stop := context.WithCancel(s.ctx)
		defer stop()
		var others, urgentDone atomic.Int64
		require.NoError(t, s.Work(ctx, jobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
			switch {
			case sl.ClaimOf(ctx).Priority > 0 && urgentDone.Add(1) == urgent:
				stop()
			case others.Add(1) == 100:
				other := s.another()
				for id := range urgent {
					other.outWith(job(queued+id), sl.WithPriority(1))
				}
			}
			time.Sleep(time.Millisecond) // the job's length
			return sl.Effects{}, nil
		}))
		require.EqualValues(t, urgent, urgentDone.Load())
		require.Less(t, others.Load(), int64(3000))
	})
}

func TestAnUrgentJobCrossesThreeFullStages(t *testing.T) {
	s := newSpace(t, nil)
	stages := []string{"prepare", "dock", "score", "done"}
	for _, stage := range stages[:3] {
		var batch sl.Batch
		for id := range int64(1000) {
			batch.Text(stage).Int(id).End()
		}
		require.NoError(t, s.OutBatch(s.ctx, &batch))
	}
	s.outWith(sl.Tuple{"prepare", -1}, sl.WithPriority(8))
	for i, stage := range stages[:3] {
		ctx, stop := context.WithCancel(s.ctx)
		require.NoError(t, s.Work(ctx, sl.Pattern{stage, sl.Int}, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
			stop()
			return sl.Effects{Outs: []sl.Tuple{{stages[i+1], job[1]}}}, nil
		}, sl.WithPriority(8)))
		stop()
	}
	require.Equal(t, []int64{-1}, s.takeAll(sl.Pattern{"done", sl.Int}))
}

func TestALoopHoldsNoClaimWhileItBacksOff(t *testing.T) {
	s := newSpace(t, nil)
	s.out("job", 1)
	var tries []time.Time
	require.ErrorIs(t, s.Work(s.ctx, anyJob, func(context.Context, sl.Tuple) (sl.Effects, error) {
		tries = append(tries, time.Now())
		return sl.Effects{}, errors.New("bad")
	}, sl.UntilDone(), sl.WithTries(2), sl.WithObserver(func(r sl.JobReport) {
		if r.Outcome == sl.JobFailed {
			counts, err := s.Count(s.ctx, anyJob)
			require.NoError(t, err)
			require.Equal(t, counts.Delayed, counts.Claimed)
		}
	})), sl.ErrParked)
	require.GreaterOrEqual(t, tries[len(tries)-1].Sub(tries[0]), 200*time.Millisecond)
	s.requireCounts(anyJob, sl.Counts{Parked: 1})
}

func TestAMoveChangesEachMatchOnce(t *testing.T) {
	const count = 40_000
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		require.NoError(t, s.OutMany(s.ctx, manyJobs(count)))
		s.outWith(job(count), sl.WithPriority(3))
		for _, want := range []int{count, 0} {
			moved, err := s.Move(s.ctx, jobs, sl.WithPriority(3))
			require.NoError(t, err)
			require.Equal(t, want, moved)
		}
		keyed := newSpaceAt(t, s.addrs, map[string]int{"job": 1})
		moved, err := s.Move(s.ctx, jobs, sl.ToSpace(keyed.name))
		require.NoError(t, err)
		require.Equal(t, count+1, moved)
		s.requireCounts(jobs, sl.Counts{})
		keyed.requireCounts(anyJob, sl.Counts{Waiting: count + 1})
		require.Equal(t, 3, keyed.claim(sl.Pattern(job(17))).Priority)
	})
}

func TestAJobThatAlwaysMeetsItsLoopsDeadlineIsParkedInTheEnd(t *testing.T) {
	s := newSpace(t, nil)
	s.out("job", 1)
	for runs := 0; runs < 4; {
		require.NoError(t, s.another().Work(s.briefly(), anyJob, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
			runs++
			<-ctx.Done()
			return sl.Effects{}, ctx.Err()
		}, sl.WithTries(1)))
	}
	s.requireCounts(anyJob, sl.Counts{Parked: 1})
}

func TestCancelRemovesWaitingAndDelayedMatchesOnly(t *testing.T) {
	s := newSpace(t, nil)
	s.outWith(sl.Tuple{"job", 1})
	_, err := s.Claim(s.ctx, anyJob)
	require.NoError(t, err)
	s.outWith(sl.Tuple{"job", 2})
	s.outWith(sl.Tuple{"job", 3}, sl.WithPriority(4))
	s.outWith(sl.Tuple{"job", 4}, sl.WithDelay(time.Hour))
	removed, err := s.Cancel(s.ctx, anyJob)
	require.NoError(t, err)
	require.Equal(t, 3, removed)
	s.requireCounts(anyJob, sl.Counts{Claimed: 1})
}
