package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
)

func TestTheStatesOfOneBagAreSpreadOverAllShards(t *testing.T) {
	const states, pieces, home, shards = 6300, 8, 60, limits.DefaultShards
	var counts [shards]int
	for n := range uint64(states) {
		id := ValueID{home, ScatteredSerial | (1.8e12+n/3)<<16 + n%3}
		require.Len(t, id.ShardsOf(limits.ValueShards, shards), limits.ValueShards)
		require.EqualValues(t, home, id.ShardOf(0, shards))
		for piece := uint32(1); piece < pieces; piece++ {
			counts[id.ShardOf(piece, shards)]++
		}
	}
	for shard, count := range counts {
		if shard != home {
			require.InEpsilon(t, states*(pieces-1)/(shards-1), count, 0.15, shard)
		}
	}
}

func TestPiecesStayWhereTheyWereStored(t *testing.T) {
	require.Equal(t, []uint32{0, 1, 62, 63}, ValueID{62, 1 << 57}.ShardsOf(4, 64))
	require.Equal(t, []uint32{43, 44, 45, 62}, ValueID{62, ScatteredSerial | 1<<57}.ShardsOf(4, 64))
}
