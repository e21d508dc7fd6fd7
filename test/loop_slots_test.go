package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

func TestABrokenSlotParksNoHealthyJob(t *testing.T) {
	const jobs, jobLength = 60, 30 * time.Millisecond
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(jobs)))
	err := s.Work(s.ctx, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		if sl.SlotOf(ctx) == 1 {
			return sl.Effects{}, errPoison
		}
		time.Sleep(jobLength)
		return effectsOf(job), nil
	}, sl.WithSlots(2), sl.WithTries(3), sl.UntilDone())
	if err != nil { // the good slot may have ended the campaign first
		require.ErrorIs(t, err, sl.ErrWorkerBroken)
	}
	require.NoError(t, s.Work(s.ctx, intJobs, succeed, sl.UntilDone()))
	s.requireDoneOnce(jobs)
}
