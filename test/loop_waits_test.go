package test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	sl "github.com/shardline/shardline"
)

// A finish waits for a full disk, a handler's read waits for that finish, and only the collector can free the disk.
func TestACollectorPassesAHandlerThatWaitsForAFinish(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, append(manyJobs(plenty), sl.Tuple{"score", "earlier"})))
	remote, _ := s.slow()
	defer func() { _ = remote.Close() }()
	var full atomic.Bool
	handle := s.onceAhead(func(context.Context, sl.Tuple, int64) error {
		full.Store(true)
		return nil
	})
	scores, reading := 0, make(chan struct{})
	remote.startWorker(intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		if !full.Load() {
			return handle(ctx, job)
		}
		if scores++; scores == 2 { // the first score's finish is pending
			close(reading)
			_, _, _ = remote.Rdp(ctx, sl.Pattern{"score", sl.String})
		}
		return sl.Effects{Outs: []sl.Tuple{{"score", neverStored}}}, nil
	}, ahead)
	require.NoError(t, awaitClosed(s.ctx, reading))
	ctx, cancel := context.WithTimeout(s.ctx, 15*time.Second)
	defer cancel()
	score, err := remote.In(ctx, sl.Pattern{"score", sl.String})
	require.NoError(t, err, "a match was waiting on a healthy shard")
	require.Equal(t, sl.Tuple{"score", "earlier"}, score)
}

func TestALateReadCostsAJobWithAMaximumAgeNoTry(t *testing.T) {
	s := newSpace(t, nil)
	s.out("job", 0)
	var arrived atomic.Bool
	writeParam := sl.WithObserver(func(report sl.JobReport) {
		if report.Outcome == sl.JobReleased && !arrived.Swap(true) {
			require.NoError(t, s.another().Out(s.ctx, param(0, "late")))
		}
	})
	require.NoError(t, s.Work(s.ctx, intJobs, succeed, withParam, writeParam, sl.WithMaxAge(8*time.Second), sl.WithLease(time.Second), sl.WithTries(1), sl.UntilDone()))
	s.requireDoneOnce(1)
}

func TestADetachedClaimIsRenewedWhileItsReadsAreMade(t *testing.T) {
	s := newSpace(t, nil)
	s.out("job", 0)
	var worker errgroup.Group
	worker.Go(func() error {
		return s.Work(s.ctx, intJobs, succeed, withParam, sl.Detached(), sl.WithLease(2*time.Second), sl.WithTries(1), sl.UntilDone())
	})
	require.Eventually(t, func() bool { // until the claim is well past its first lease
		for job, err := range s.Held(s.ctx, intJobs) {
			return err == nil && job.Age > 4*time.Second
		}
		return false
	}, maxWait, 50*time.Millisecond)
	s.out(param(0, "late")...)
	require.NoError(t, worker.Wait())
	s.requireDoneOnce(1)
}

func TestTopRanksBothKindsOrRefuses(t *testing.T) {
	s := newSpace(t, nil)
	scores := []sl.Tuple{{"score", int64(-11)}, {"score", -8.25}, {"score", -7.5}}
	require.NoError(t, s.OutMany(s.ctx, scores))
	lowest := sl.Ranking{Field: 1, Max: 2, Lowest: true}
	_, err := s.Top(s.ctx, sl.Pattern{"score", sl.Float}, lowest)
	require.ErrorIs(t, err, sl.ErrInvalid)
	best, err := s.Top(s.ctx, sl.Pattern{"score", sl.Any}, lowest)
	require.NoError(t, err)
	require.Equal(t, scores[:2], best)
	best, err = s.Top(s.ctx, sl.Pattern{"score", sl.Float}, sl.Ranking{Field: 1, Max: 1})
	require.NoError(t, err)
	require.Equal(t, scores[2:], best)
}

// The finish's own update replaces the job that its shard has picked, and the space has had a priority.
func TestFinishAndTryClaimFindsAJobThatWasJustUpdated(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.Out(s.ctx, sl.Tuple{"job", 1, 0}, sl.WithPriority(5)))
	s.out("job", 0, 0)
	claim := s.claim(sl.Pattern{"job", sl.Int, sl.Any})
	touch := sl.Add(sl.Pattern{"job", 0, sl.Int}, 2, 1).OrCreate(sl.Tuple{"job", 0, 0})
	next, err := claim.FinishAndTryClaim(s.ctx, sl.Effects{Updates: []sl.Update{touch}})
	require.NoError(t, err)
	require.NotNil(t, next)
}
