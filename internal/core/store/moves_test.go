package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// fillGroups saves so many shards in one table.
func (r *rig) fillGroups(count, tuples int) (shards []*Shard) {
	r.engine.tuning.ownTableBytes = 64 << 20
	for group := range uint32(count) {
		s, _ := r.engine.Shard(group)
		s.Append(resultKey, tuples, appendResults(nil, 1, tuples))
		shards = append(shards, s)
	}
	r.engine.Checkpoint(shards, make([][]byte, count), func(err error) { require.NoError(r.tb, err) })
	r.settle()
	return shards
}

func TestWritesToOneShardLieOverNoOtherShardsBlocks(t *testing.T) {
	r := memoryRig(t, 64<<20)
	shards := r.fillGroups(3, 1000)
	ingested := func() uint64 { return r.engine.disk.db.Metrics().Total().TablesIngested }
	before := ingested()
	shards[2].Append(resultKey, 1000, appendResults(nil, 2, 1000))
	r.engine.CheckpointSome(shards[2:], [][]byte{nil}, func(err error) { require.NoError(t, err) })
	r.settle()
	require.Equal(t, before+2, ingested(), "its blocks, and the rest")
	r.engine.Destroy(1, func(err error) { require.NoError(t, err) })
	r.settle()
	require.Equal(t, before+5, ingested(), "the same, and its bulk records")
}

func TestSweepsThatArePutOffComeLater(t *testing.T) {
	r := memoryRig(t, 64<<20)
	r.fillGroups(3, 1000)
	r.engine.PutOffSweeps()
	r.engine.Destroy(2, func(err error) { require.NoError(t, err) })
	r.settle()
	r.pass(putOff - upkeepTicks)
	require.NotEmpty(t, r.engine.sweeps.ranges)
	r.pass(2 * upkeepTicks)
	require.Empty(t, r.engine.sweeps.ranges)
}
