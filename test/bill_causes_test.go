package test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestARunThatOutlastsARestartAndIsTakenBackIsNoOutages(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1})
	s := newSpaceAt(t, cluster.Addrs(), nil)
	s.out(job(0)...)
	var runs atomic.Int64
	var hung stopwatch
	require.NoError(t, s.another().Work(s.ctx, intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
		if runs.Add(1) > 1 {
			return sl.Effects{}, nil
		}
		hung.sleep(100 * time.Millisecond)
		assert.NoError(t, cluster.Restart(s.ctx, 0))
		assert.NoError(t, sl.ClaimOf(ctx).Renew(ctx))
		for held, err := range s.Held(s.ctx, intJobs) {
			assert.NoError(t, err)
			_, err = s.TakeBack(s.ctx, held)
			assert.NoError(t, err)
		}
		<-ctx.Done()
		return sl.Effects{}, ctx.Err()
	}, sl.UntilDone(), sl.WithLease(time.Minute)))
	b := s.awaitBill(func(b *admin.Bill) bool { return b.Times[bill.Open] == 0 && b.Times.Lost() >= hung.millis() })
	require.GreaterOrEqual(t, b.Times[bill.Failures], hung.millis())
}

func TestARunThatOutlastsARestartAndLosesToItsCopyIsNoOutages(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"the copy finishes", "the holder saves too late"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1})
			s := newSpaceAt(t, cluster.Addrs(), nil)
			holder, first := s.straggle(intJobs, nil, sl.WithSecondCopies())
			other := s.startPuppet("copy", intJobs, sl.WithSecondCopies())
			second := other.next()
			require.NoError(t, cluster.Restart(s.ctx, 0))
			require.NoError(t, sl.ClaimOf(first.ctx).Renew(s.ctx))
			if ending == "the copy finishes" {
				other.end(second, nil)
			} else {
				require.NoError(t, sl.ClaimOf(second.ctx).SaveAndWait(s.ctx, []byte("far")))
				require.ErrorIs(t, sl.ClaimOf(first.ctx).SaveAndWait(s.ctx, []byte("near")), sl.ErrClaimLost)
			}
			holder.requireStopped(first)
			s.awaitBill(func(b *admin.Bill) bool { return b.Times[bill.Slow] > 0 })
		})
	}
}

func TestTheBytesOfSavesAreNotShownAsCommands(t *testing.T) {
	t.Parallel()
	s := newSpaceAt(t, clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1}).Addrs(), nil)
	s.out(job(0)...)
	claim, err := s.Claim(s.ctx, intJobs)
	require.NoError(t, err)
	for step, seen := 0, 0; seen < 20; step++ {
		state := make([]byte, []int{30 << 10, 1 << 20}[step%2]) // The first kind is stored inline.
		state[0] = byte(step)
		require.NoError(t, claim.SaveAndWait(s.ctx, state))
		time.Sleep(100 * time.Millisecond)
		status, err := s.Status(s.ctx)
		require.NoError(t, err)
		require.Less(t, status.Shards[0].Load, 200.0)
		if status.Shards[0].Load > 1 {
			seen++
		}
	}
}
