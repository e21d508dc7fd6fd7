package test

import (
	"bytes"
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// withEachSize runs a test with states that travel in their requests, and with states of several pieces.
func withEachSize(t *testing.T, test func(t *testing.T, s *space, state func(n int) []byte)) {
	t.Parallel()
	for _, size := range []int{100, 1_200_000} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			s := newSpace(t, nil)
			s.out(job(0)...)
			test(t, s, func(n int) []byte { return bytes.Repeat([]byte{byte(n)}, size) })
		})
	}
}

// requireSaved claims the job, and checks what it would resume from.
func (s *space) requireSaved(want []byte, failures int) *sl.Claim {
	s.t.Helper()
	claim := s.claim(intJobs)
	state, err := claim.Saved(s.ctx)
	require.NoError(s.t, err)
	require.True(s.t, bytes.Equal(want, state), "it has %d bytes, from %v", len(state), state[:min(len(state), 4)])
	require.Equal(s.t, want == nil, state == nil)
	require.Equal(s.t, failures, claim.Failures)
	return claim
}

func TestEveryWayOfHandingAClaimBackFollowsItsNewestState(t *testing.T) {
	withEachSize(t, func(t *testing.T, s *space, state func(int) []byte) {
		claim := s.requireSaved(nil, 0)
		reused := state(1)
		require.NoError(t, claim.Save(s.ctx, reused))
		clear(reused)
		require.NoError(t, claim.Release(s.ctx))

		claim = s.requireSaved(state(1), 0)
		require.NoError(t, errors.Join(claim.Save(s.ctx, state(2)), claim.Save(s.ctx, state(3))))
		_, err := claim.Fail(s.ctx, "no")
		require.NoError(t, err)
		require.ErrorIs(t, claim.SaveAndWait(s.ctx, state(9)), sl.ErrClaimLost)

		other := s.another()
		require.NoError(t, other.requireSaved(state(3), 1).Save(s.ctx, []byte{}))
		require.NoError(t, other.Close())

		require.NoError(t, s.requireSaved([]byte{}, 1).Finish(s.ctx, sl.Effects{}))
		s.out(job(0)...)
		s.requireSaved(nil, 0)
	})
}

func TestAJobThatFailsResumesFromItsNewestState(t *testing.T) {
	for _, slots := range []int{1, 4} {
		t.Run(strconv.Itoa(slots), func(t *testing.T) {
			withEachSize(t, func(t *testing.T, s *space, state func(int) []byte) {
				require.NoError(t, s.Work(s.ctx, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
					claim := sl.ClaimOf(ctx)
					switch saved, err := claim.Saved(ctx); {
					case err != nil:
						return sl.Effects{}, sl.Abort(err)
					case bytes.Equal(saved, state(3)):
						return effectsOf(job), ctx.Err()
					case claim.Failures > 0:
						return sl.Effects{}, sl.Abort(errors.New("the state is not the newest"))
					}
					return sl.Effects{}, errors.Join(claim.Save(ctx, state(2)), claim.Save(ctx, state(3)), errors.New("no"))
				}, sl.UntilDone(), sl.WithSlots(slots)))
				s.requireDoneOnce(1)
			})
		})
	}
}

func TestAJobSavesAtItsNoticeAndGoesBackAtOnce(t *testing.T) {
	for _, grace := range []time.Duration{0, time.Hour} {
		t.Run(grace.String(), func(t *testing.T) {
			withEachSize(t, func(t *testing.T, s *space, state func(int) []byte) {
				working, notify := context.WithCancel(s.ctx)
				defer notify()
				require.NoError(t, s.another().Work(working, sl.Pattern{"job", 0}, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
					s.out(job(1)...) // The job that has saved must come before it.
					notify()
					<-sl.Notice(ctx)
					if err := sl.ClaimOf(ctx).Save(ctx, state(1)); err != nil {
						return sl.Effects{}, sl.Abort(err)
					}
					select {
					case <-ctx.Done():
						return sl.Effects{}, ctx.Err()
					case <-s.ctx.Done():
						return sl.Effects{}, sl.Abort(errors.New("the job was left to use up its grace"))
					}
				}, sl.WithGrace(grace), sl.WithSlots(2)))
				s.requireSaved(state(1), 0)
			})
		})
	}
}

func TestAJobThatSavesAtItsNoticeAndGivesUpLosesNoTry(t *testing.T) {
	withEachSize(t, func(t *testing.T, s *space, state func(int) []byte) {
		working, notify := context.WithCancel(s.ctx)
		defer notify()
		require.NoError(t, s.another().Work(working, intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
			notify()
			<-sl.Notice(ctx)
			return sl.Effects{}, errors.Join(sl.ClaimOf(ctx).Save(ctx, state(1)), errors.New("preempted"))
		}, sl.WithGrace(time.Hour)))
		s.requireSaved(state(1), 0)
	})
}

func TestARunThatHasLostItsClaimCannotOverwriteItsSuccessor(t *testing.T) {
	withEachSize(t, func(t *testing.T, s *space, state func(int) []byte) {
		slow := s.another().claim(intJobs)
		require.NoError(t, slow.SaveAndWait(s.ctx, state(1)))
		s.takeBack(s.held(intJobs)...)
		fast := s.requireSaved(state(1), 0)
		require.NoError(t, fast.SaveAndWait(s.ctx, state(40)))
		require.ErrorIs(t, slow.SaveAndWait(s.ctx, state(7)), sl.ErrClaimLost)
		require.NoError(t, fast.Release(s.ctx))
		s.requireSaved(state(40), 0)
	})
}

func TestAStateBeyondAQuotaLeavesTheLastOne(t *testing.T) {
	s := newSpace(t, nil)
	s.out(job(0)...)
	warned := make(chan string, 1)
	claim := s.another(sl.WithLog(func(message string) { warned <- message })).claim(intJobs)
	require.NoError(t, claim.SaveAndWait(s.ctx, []byte("last")))
	s.setQuota(10_000)
	require.ErrorIs(t, claim.SaveAndWait(s.ctx, make([]byte, 2_000_000)), sl.ErrDiskFull)
	require.Contains(t, <-warned, "not saved")
	require.NoError(t, claim.Release(s.ctx))
	s.setQuota(0)
	s.requireSaved([]byte("last"), 0)
}

func TestBatchesAndResumedClaimsRefuseSaves(t *testing.T) {
	s := newSpace(t, nil)
	s.out(job(0)...)
	claim := s.claim(intJobs)
	resumed, err := s.ResumeClaim(claim.ID())
	require.NoError(t, err)
	_, err = resumed.Saved(s.ctx)
	require.ErrorIs(t, err, sl.ErrInvalid)
	require.NoError(t, claim.Release(s.ctx))

	require.NoError(t, s.workAs(s.ctx, 2, func(ctx context.Context, job *sl.Claim) (sl.Effects, error) {
		err = job.Save(ctx, nil)
		return effectsOf(job.Tuple), nil
	}, sl.UntilDone(), sl.WithBatchWait(time.Millisecond)))
	require.ErrorContains(t, err, "batch")
}

func TestAWorkerLeavesANodeThatHasLostItsMajority(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 3, Shards: 2})
	s := newSpaceAt(t, cluster.Addrs(), nil)
	s.out(job(0)...)
	err := s.Work(s.ctx, intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
		cluster.Kill(0)
		cluster.Kill(1)
		<-ctx.Done()
		return sl.Effects{}, ctx.Err()
	}, sl.WithUnreachableLimit(6*time.Second))
	require.ErrorContains(t, err, "out of reach for 6s")
}

func TestAWorkerLeavesAClusterThatStaysOutOfReach(t *testing.T) {
	s := newSpace(t, nil)
	s.out(job(0)...)
	remote, line := s.mortal()
	var wasStopped atomic.Bool
	err := remote.Work(s.ctx, intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
		line.cut()
		err := sl.ClaimOf(ctx).Save(ctx, nil)
		<-ctx.Done()
		wasStopped.Store(s.ctx.Err() == nil)
		return sl.Effects{}, errors.Join(err, ctx.Err())
	}, sl.WithUnreachableLimit(time.Second), sl.WithGrace(time.Hour), sl.WithSlots(2))
	require.ErrorIs(t, err, sl.ErrUnavailable)
	require.ErrorContains(t, err, "out of reach for 1s")
	require.True(t, wasStopped.Load())
}

func TestAJobWhoseWorkerHasGoneIsCopiedBeforeItsLeaseEnds(t *testing.T) {
	s := newSpace(t, nil)
	s.out(job(0)...)
	remote, line := s.mortal()
	working, stop := context.WithCancel(s.ctx)
	defer stop()
	holding := make(chan struct{})
	go func() {
		_ = remote.Work(working, intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
			close(holding)
			<-ctx.Done()
			return sl.Effects{}, ctx.Err()
		}, sl.WithSecondCopies(), sl.WithLease(time.Hour))
	}()
	receive(s, holding)
	line.cut()
	require.NoError(t, s.Work(s.ctx, intJobs, succeed, sl.WithSecondCopies(), sl.UntilDone()))
	s.requireDoneOnce(1)
}
