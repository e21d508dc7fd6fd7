package test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// hungWorker works until its campaign is done. Its first run hangs until it is stopped.
type hungWorker struct {
	*space
	cause, ended chan error
	lost         atomic.Int64
}

// startHung returns once that run has begun.
func (s *space) startHung(size, jobs int, opts ...sl.Option) *hungWorker {
	require.NoError(s.t, s.OutMany(s.ctx, manyJobs(jobs)))
	w, begun := &hungWorker{space: s, cause: make(chan error, 1), ended: make(chan error, 1)}, make(chan struct{})
	var hasHung atomic.Bool
	opts = append(opts, sl.UntilDone(), sl.WithTries(1), sl.WithObserver(func(r sl.JobReport) {
		if r.Outcome == sl.JobLost {
			w.lost.Add(1)
		}
	}))
	go func() {
		w.ended <- s.workAs(s.ctx, size, func(ctx context.Context, job *sl.Claim) (sl.Effects, error) {
			if !hasHung.Swap(true) {
				close(begun)
				<-ctx.Done()
				w.cause <- context.Cause(ctx)
			}
			return effectsOf(job.Tuple), ctx.Err()
		}, opts...)
	}()
	<-begun
	return w
}

// requireStopped also requires that the loss has cost no try, and that the worker goes on.
func (w *hungWorker) requireStopped(jobs int) {
	w.t.Helper()
	require.ErrorIs(w.t, <-w.cause, sl.ErrClaimLost)
	require.NoError(w.t, <-w.ended)
	w.requireDoneOnce(jobs)
	require.EqualValues(w.t, jobs, w.lost.Load())
}

func (s *space) takeBack(jobs ...sl.HeldJob) {
	taken, err := s.TakeBack(s.ctx, jobs...)
	require.NoError(s.t, err)
	require.Equal(s.t, len(jobs), taken)
}

func TestARunWhoseJobIsTakenBackIsStopped(t *testing.T) {
	singlyAndInBatches(t, func(t *testing.T, size int) {
		s, jobs := newSpace(t, nil), max(size, 1)
		w := s.another().startHung(size, jobs)
		s.takeBack(s.held(intJobs)...)
		w.requireStopped(jobs)
	})
}

func TestARunIsStoppedByATakeBackOnItsOwnConnection(t *testing.T) {
	s := newSpace(t, nil)
	w := s.startHung(0, 1)
	s.takeBack(s.held(intJobs)...)
	w.requireStopped(1)
}

func TestABatchRunsOnWhileItHasAClaim(t *testing.T) {
	s := newSpace(t, nil)
	w := s.another().startHung(2, 2)
	held := s.held(intJobs)
	s.takeBack(held[0])
	select {
	case cause := <-w.cause:
		require.FailNow(t, "the batch was stopped", cause)
	case <-time.After(2 * time.Second): // Several heartbeats have told of the loss by then.
	}
	s.takeBack(held[1])
	w.requireStopped(2)
}

func TestARunWhoseLeaseRanOutIsStoppedWhenItsWorkerIsBack(t *testing.T) {
	s := newSpace(t, nil)
	var link cutLink
	w := s.another(link.options()...).startHung(0, 1, sl.WithLease(limits.MinLease), sl.WithSlots(2))
	link.cut()
	s.awaitCounts(intJobs, sl.Counts{Waiting: 1})
	link.isCut.Store(false)
	w.requireStopped(1)
}

func TestARunIsStoppedWhenItsSpaceIsEmptied(t *testing.T) {
	s := newSpace(t, nil)
	w := s.another().startHung(0, 1)
	require.NoError(t, s.EmptySpace(s.ctx, s.name))
	require.ErrorIs(t, <-w.cause, sl.ErrClaimLost)
	require.ErrorContains(t, <-w.ended, "emptied")
}

// One of the nodes leads the job's shard, and one has the worker's connection.
func TestARunIsStoppedThoughANodeDiesAsItsJobIsTakenBack(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 8})
	for node := range cluster.Addrs() {
		s := newSpaceAt(t, cluster.Addrs(), nil)
		w := s.at(0).startHung(0, 1)
		s.takeBack(s.held(intJobs)...)
		cluster.Kill(node)
		w.requireStopped(1)
		require.NoError(t, cluster.Restart(s.ctx, node))
		require.NoError(t, cluster.WaitReady(s.ctx))
	}
}
