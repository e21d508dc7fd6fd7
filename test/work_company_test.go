package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

// A job's fate does not depend on the jobs and spaces beside it.

// soon bounds a call that would otherwise hang.
func (s *space) soon() context.Context {
	ctx, cancel := context.WithTimeout(s.ctx, 30*time.Second)
	s.t.Cleanup(cancel)
	return ctx
}

func TestTheHalvesOfABatchGetUnchangedJobsAndReads(t *testing.T) {
	s := newSpace(t, nil)
	s.out("param", []byte{7})
	for id := range 8 {
		s.out("job", id, []byte{1})
	}
	require.NoError(t, s.WorkBatches(s.ctx, sl.Pattern{"job", sl.Int, sl.Bytes}, 8, func(ctx context.Context, jobs []*sl.BatchJob) error {
		for _, job := range jobs {
			assert.Equal(t, sl.Tuple{"job", job.Tuple[1], []byte{1}}, job.Tuple)
			assert.Equal(t, sl.Tuple{"param", []byte{7}}, job.Reads[0])
		}
		for _, job := range jobs {
			job.Tuple[0], job.Tuple[2].([]byte)[0] = "changed", 0
			job.Reads[0][0], job.Reads[0][1].([]byte)[0] = "changed", 0
		}
		if hasJob(jobs, 7) {
			return errPoison
		}
		return new(batchLog).succeed(ctx, jobs)
	}, sl.WithReads(sl.Pattern{"param", sl.Bytes}), sl.WithTries(1), sl.UntilDone(), sl.AllowParked()))
	s.requireDoneOnce(7)
}

func TestABatchHasNoClaimOfItsOwn(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(2)))
	require.NoError(t, s.WorkBatches(s.ctx, intJobs, 2, func(ctx context.Context, _ []*sl.BatchJob) error {
		assert.Nil(t, sl.ClaimOf(ctx))
		return nil
	}, sl.UntilDone()))
}

func TestFinishAndTryClaimDoesNotWaitForAPausedBag(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(2)))
	claim, ctx := s.claim(intJobs), s.soon()
	_, err := s.Pause(ctx, intJobs)
	require.NoError(t, err)
	next, err := claim.FinishAndTryClaim(ctx, effectsOf(claim.Tuple))
	require.NoError(t, err)
	require.NoError(t, ctx.Err())
	require.Nil(t, next)
}
