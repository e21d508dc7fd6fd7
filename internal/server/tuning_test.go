package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheHeapsRoomFollowsTheGarbageWithinTheNodesMemory(t *testing.T) {
	const mib, memory = 1 << 20, 2048 << 20
	require.Equal(t, 400, collectorPercent(memory, 32*mib, 0), "a quiet node has a sixteenth")
	require.Equal(t, 1000, collectorPercent(memory, 32*mib, 320*mib))
	require.Equal(t, 1600, collectorPercent(memory, 32*mib, 5000*mib), "a busy node has a quarter")
	require.Equal(t, 100, collectorPercent(memory, 200*mib, 0), "a quiet node has Go's default")
	require.Equal(t, 94, collectorPercent(memory, 400*mib, 5000*mib), "a larger heap has what is left of the usual size")
	require.Equal(t, 50, collectorPercent(memory, 1000*mib, 5000*mib), "a full node has half its size, under the memory limit")
	require.Equal(t, 3200, collectorPercent(memory, 0, 0), "before the first collection")
}

func TestAFullHeapLeavesTheCollectorALittleRoom(t *testing.T) {
	const mib, small, large = 1 << 20, 128 << 20, 2048 << 20
	require.Equal(t, runtimeLimit(small), limitFor(small, 40*mib), "a heap that fits keeps the limit")
	require.EqualValues(t, (80+16)*mib, limitFor(small, 80*mib))
	require.EqualValues(t, runtimeLimit(large)+16*mib, limitFor(large, runtimeLimit(large)))
	require.Positive(t, overheadBytes())
}

func TestNodesOnOneMachineShareItsProcessors(t *testing.T) {
	for _, test := range []struct{ processors, nodes, threads int }{{12, 0, 12}, {12, 1, 12}, {12, 3, 6}, {96, 8, 18}, {32, 200, 6}, {2, 3, 2}} {
		require.Equal(t, test.threads, threadShare(test.processors, test.nodes), "%+v", test)
	}
}
