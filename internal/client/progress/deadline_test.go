package progress

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
)

func TestAStateIsGivenUpOnlyOnceItsDeadlineHasPassed(t *testing.T) {
	const deadline = 20 * time.Second
	for _, c := range []struct {
		queue, partsAfter time.Duration
		ahead             uint64
		isStored          bool
	}{
		{queue: 19 * time.Second, ahead: 1 << 40, partsAfter: 19 * time.Second, isStored: true},
		{queue: time.Minute, ahead: 1 << 40, partsAfter: deadline + time.Second},
		{queue: time.Minute, ahead: shortQueue, partsAfter: time.Minute, isStored: true},
		{queue: time.Minute, ahead: 0, partsAfter: time.Minute, isStored: true},
	} {
		inBubble(t, func(t *testing.T, cluster *fakeCluster) {
			began, notice := time.Now(), make(chan struct{})
			close(notice)
			var partedAfter atomic.Int64
			cluster.queue, cluster.ahead = c.queue, c.ahead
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

func TestTheStatesBehindOneThatIsTooLateGoBackWithIt(t *testing.T) {
	const deadline = 20 * time.Second
	inBubble(t, func(t *testing.T, cluster *fakeCluster) {
		began := time.Now()
		cluster.queue, cluster.ahead = time.Minute, shortQueue/2 // That is far back for the last of them.
		var saves sync.WaitGroup
		for secret := range uint64(10) {
			r := cluster.begin(secret, Start{Deadline: func(time.Time) time.Time { return began.Add(deadline) }})
			saves.Go(func() { assert.ErrorIs(t, r.SaveAndWait(t.Context(), Bytes(make([]byte, leastPutBytes))), errTooLate) })
		}
		saves.Wait()
		require.Equal(t, deadline+time.Second, time.Since(began))
	})
}

func TestOnlyAStateThatNobodyWaitsForIsInTheBackground(t *testing.T) {
	inBubble(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.queue = time.Minute
		r := cluster.begin(1, Start{})
		require.NoError(t, r.Save(Bytes(make([]byte, limits.PieceBytes))))
		turn := r.turnOf(&draft{})
		require.True(t, turn.IsInBackground())
		cluster.Hurry()
		require.False(t, turn.IsInBackground())
	})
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
		c.queue, c.ahead = 10*closeWait, 1
		require.NoError(t, c.begin(1, Start{}).Save(Bytes(append([]byte("7 "), make([]byte, limits.PieceBytes)...))))
		c.Close()
		require.Equal(t, 7, c.stored(1))
	})
}
