package test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
)

func TestSpareWorkersLeaveOnlyAtTheEndAndHandTheirJobsOn(t *testing.T) {
	const workers, slots, lastJobs = 36, 4, 24
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(workers*slots)))
	s.out("earlier", 0)

	// Every slot runs a job that keeps saving. Those below the limit go on.
	var limit, saving, handedOn atomic.Int64
	limit.Store(workers * slots)
	work := func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		claim := sl.ClaimOf(ctx)
		if state, err := claim.Saved(ctx); err != nil {
			return sl.Effects{}, err
		} else if state == nil {
			if err := claim.SaveAndWait(ctx, []byte("begun")); err != nil {
				return sl.Effects{}, err
			}
			saving.Add(1)
		}
		for job.Int(1)%(workers*slots/lastJobs)*lastJobs < limit.Load() && pace.Sleep(ctx, 100*time.Millisecond) {
			_ = claim.Save(ctx, []byte(time.Now().String())) // A refusal ends ctx.
		}
		if ctx.Err() != nil && !errors.Is(context.Cause(ctx), sl.ErrClaimLost) {
			handedOn.Add(1)
		}
		return sl.Effects{Outs: []sl.Tuple{{"result", job[1], ""}}}, ctx.Err()
	}
	ended := make(chan error, workers)
	for range workers {
		worker := s.another()
		go func() {
			ended <- worker.Work(s.ctx, intJobs, work, sl.WithSlots(slots), sl.WithTries(1), sl.WithSecondCopies(), sl.UntilDone(), sl.After(sl.Pattern{"earlier", sl.Int}))
		}()
	}
	require.Eventually(t, func() bool { return saving.Load() == workers*slots }, maxWait, 10*time.Millisecond)
	limit.Store(1)
	require.Never(t, func() bool { return len(ended) > 0 }, 3*time.Second, 50*time.Millisecond, "a worker has left while an earlier stage had work")

	_, err := s.In(s.ctx, sl.Pattern{"earlier", sl.Int})
	require.NoError(t, err)
	err = receive(s, ended)
	require.ErrorIs(t, err, sl.ErrNotNeeded)
	require.ErrorIs(t, err, sl.ErrTimeout)
	require.Never(t, func() bool { return len(ended) >= workers-8 }, 3*time.Second, 50*time.Millisecond, "too few workers have stayed")
	require.Positive(t, handedOn.Load(), "only idle workers have left")

	limit.Store(0)
	for range workers - 1 {
		if err := receive(s, ended); err != nil {
			require.ErrorIs(t, err, sl.ErrNotNeeded)
		}
	}
	s.requireCounts(intJobs, sl.Counts{})
	require.Len(t, s.scan(namedResults), workers*slots)
	require.EqualValues(t, workers*slots, saving.Load(), "a job has started over")
}
