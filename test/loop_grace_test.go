package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

// startTwoOfTen has two jobs run until proceed is closed or they are cut short, and then ends the worker's context.
func (s *space) startTwoOfTen(proceed chan struct{}, opts ...sl.Option) *worker {
	s.refill(manyJobs(10)...)
	started := make(chan struct{}, 10)
	w := s.startWorker(anyJob, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		started <- struct{}{}
		select {
		case <-proceed:
		case <-ctx.Done():
		}
		return sl.Effects{Outs: []sl.Tuple{{"graced", job.Int(1)}}}, ctx.Err()
	}, append(opts, sl.WithSlots(2))...)
	<-started
	<-started
	w.cancel()
	return w
}

func TestRunningJobsEndWithinTheGraceAndNoOtherStarts(t *testing.T) {
	s, proceed := newSpace(t, nil), make(chan struct{})
	w := s.startTwoOfTen(proceed, sl.WithGrace(time.Hour))
	s.awaitCounts(anyJob, sl.Counts{Waiting: 8, Claimed: 2})
	close(proceed)
	require.NoError(t, w.stop())
	s.requireCounts(anyJob, sl.Counts{Waiting: 8})
	require.Len(t, s.scan(sl.Pattern{"graced", sl.Int}), 2)
}

func TestJobsThatOutlastTheGraceGoBackAtNoCost(t *testing.T) {
	s := newSpace(t, nil)
	w := s.startTwoOfTen(nil, sl.WithGrace(50*time.Millisecond), sl.WithTries(1), sl.UntilDone())
	require.ErrorIs(t, w.stop(), sl.ErrTimeout)
	s.requireCounts(anyJob, sl.Counts{Waiting: 10})
}
