package progress

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
)

func TestAJobGoesBackAsSoonAsItsStateCannotMakeItsDeadline(t *testing.T) {
	const deadline = 20 * time.Second
	for _, c := range []struct {
		queue, partsAfter time.Duration
		isStored          bool
	}{{queue: 19 * time.Second, partsAfter: 19 * time.Second, isStored: true}, {queue: time.Minute, partsAfter: deadline / observedShare}} {
		inBubble(t, func(t *testing.T, cluster *fakeCluster) {
			began, notice := time.Now(), make(chan struct{})
			close(notice)
			var partedAfter atomic.Int64
			cluster.queue = c.queue
			r := cluster.begin(1, Start{
				Notice: notice, Part: func() { partedAfter.Store(int64(time.Since(began))) },
				Deadline: func(time.Time) time.Time { return began.Add(deadline) },
			})
			err := r.SaveAndWait(context.Background(), Bytes(make([]byte, limits.PieceBytes)))
			require.Equal(t, c.isStored, err == nil, err)
			require.Equal(t, c.partsAfter, time.Duration(partedAfter.Load()).Truncate(time.Second))
		})
	}
}

func TestAStateTellsItsNodeOfADeadlineOnceItHasOne(t *testing.T) {
	var deadline time.Time
	r := &Run{start: Start{Deadline: func(time.Time) time.Time { return deadline }}}
	turn := r.turnOf(&draft{})
	require.False(t, turn.HasDeadline())
	deadline = time.Now()
	require.True(t, turn.HasDeadline())
	require.False(t, new(Run).turnOf(&draft{}).HasDeadline())
}

func TestClosingWaitsForAStateWhoseQueueMoves(t *testing.T) {
	inBubble(t, func(t *testing.T, c *fakeCluster) {
		c.queue = 10 * closeWait
		require.NoError(t, c.begin(1, Start{}).Save(Bytes(append([]byte("7 "), make([]byte, limits.PieceBytes)...))))
		c.Close()
		require.Equal(t, 7, c.stored(1))
	})
}
