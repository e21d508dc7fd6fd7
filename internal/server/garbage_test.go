package server

import (
	"os"
	"os/exec"
	"runtime"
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

func TestOnlyOnePeersMessageWaitsInVainAtANewNode(t *testing.T) {
	if os.Getenv("SHARDLINE_TEST_OWN_HEAP") == "" { // Other tests would change the heap meanwhile.
		alone := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "SHARDLINE_TEST_OWN_HEAP=1")
		output, err := alone.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	const chunk = 1 << 20
	// This leaves the usual limit, which counts the runtime's overhead too, just above half of the memory.
	c := &Config{MemoryBytes: 2 * programBytes}
	for runtimeLimit(c.MemoryBytes) < c.MemoryBytes/2 {
		c.MemoryBytes += chunk
	}
	runtime.GC()
	var heap heapAccount
	heap.measure()
	lasting := make([]byte, c.MemoryBytes/2-heap.live)
	defer runtime.KeepAlive(lasting)
	lastingHeap = heapFloor{}
	require.True(t, c.wouldPassLimit(chunk))
	c.awaitCollector(chunk, peersWait)
	require.False(t, c.wouldPassLimit(chunk))
}

func TestAFloorCatchesUpOnlyWithinBounds(t *testing.T) {
	const memory = 128 << 20
	var floor heapFloor
	now := time.Now()
	floor.freeze(now)
	floor.catchUp(now, memory, memory)
	require.Zero(t, floor.bytes, "large writes must not raise their own limit")
	floor.catchUp(now.Add(floorFreezeTime), memory, memory)
	require.EqualValues(t, memory/2, floor.bytes)
}
