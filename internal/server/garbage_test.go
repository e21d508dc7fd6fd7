package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargeMessagesDoNotWaitForAHeapThatNoCollectionFrees(t *testing.T) {
	const memory, overhead, chunk = 128 << 20, 25 << 20, 1 << 20
	var floor heapFloor
	now := time.Now()
	hold := func(live int64, d time.Duration, clientsWait bool) (waits bool) {
		for end := now.Add(d); now.Before(end); now = now.Add(100 * time.Millisecond) {
			if clientsWait {
				floor.freeze(now)
			}
			floor.follow(now, live, memory)
		}
		return floor.isPassed(memory, live, overhead, chunk)
	}
	require.False(t, hold(10<<20, time.Minute, false))
	require.True(t, hold(50<<20, time.Second, false), "a swollen heap may shrink again")
	require.True(t, hold(50<<20, time.Hour, true), "large writes must not raise their own limit")
	require.False(t, hold(50<<20, time.Minute, false))
	require.True(t, floor.isPassed(memory, 70<<20, overhead, chunk), "garbage is still waited for")
}
