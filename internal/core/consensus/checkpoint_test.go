package consensus

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestADeepQueueThatTurnsOverPutsOffACheckpointWithinBounds(t *testing.T) {
	const least, most, unsaved = 1 << 20, 4 << 20, 512 << 10
	w := newWorld(t, 1, 1, 1, 1, func(c *Config) { c.CheckpointBytes, c.MostCheckpointBytes, c.UnsavedBytes = least, most, unsaved })
	n := w.leader(0)
	h, shard := n.host, n.machines[0].shard
	job, err := tuple.Append(nil, "job", make([]byte, 1000))
	require.NoError(t, err)
	bag := store.NewBagKey(2, wire.Waiting, tuple.AppendSignature(nil, tuple.Fields(job, nil)))
	add := func(jobs int) {
		shard.Append(bag, jobs, bytes.Repeat(job, jobs))
		h.checkpoints.noteApplied(h.ticks)
	}
	require.EqualValues(t, least, h.logLimit())

	add(900)
	require.True(t, h.checkpointDue(), "tuples that stay are saved")
	require.EqualValues(t, most, h.logLimit())

	for range 3 {
		shard.Remove(bag, 0, math.MaxUint64, nil)
		add(900)
	}
	require.False(t, h.checkpointDue(), "tuples that are soon taken are not")

	add(1200)
	require.True(t, h.checkpointDue(), "unless there are too many")
}

func TestManyClaimsPutOffACheckpointWithinBounds(t *testing.T) {
	const least, most = 1 << 20, 4 << 20
	w := newWorld(t, 1, 1, 1, 1, func(c *Config) { c.CheckpointBytes, c.MostCheckpointBytes = least, most })
	n := w.leader(0)
	checkpointsAfter := func(ticks time.Duration) uint64 {
		before := n.host.stats.Checkpoints
		w.write(0, 1, 8)
		w.run(ticks * env.TickInterval)
		return n.host.stats.Checkpoints - before
	}
	w.checkpoint()
	n.machines[0].shard.PutLater(0, func(put func(string, []byte)) { put("claims", make([]byte, 2*checkpointTicks*rewrittenPerTick)) })
	require.EqualValues(t, 1, checkpointsAfter(checkpointTicks+releaseTicks))
	require.EqualValues(t, most, n.host.logLimit())
	require.Zero(t, checkpointsAfter(checkpointTicks+releaseTicks))
	require.EqualValues(t, 1, checkpointsAfter(checkpointTicks))

	require.EqualValues(t, least, n.host.logLimit(), "that one had no claims")
	require.EqualValues(t, 1, checkpointsAfter(checkpointTicks+releaseTicks))
}
