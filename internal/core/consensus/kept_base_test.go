package consensus

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A command of tupleCommandBytes also stores a large tuple in tupleBag.
const tupleCommandBytes = 77

var tupleBag = store.NewBagKey(2, wire.Waiting, tuple.AppendSignature(nil, tuple.Fields(tupleOf(0), nil)))

func tupleOf(seed uint64) []byte {
	random, noise := rand.New(rand.NewPCG(seed, 0)), make([]byte, 100_000)
	for i := range noise {
		noise[i] = byte(random.Uint32())
	}
	encoded, _ := tuple.Append(nil, "stored", noise) // Both types are allowed.
	return encoded
}

// outrunACrowdedLog stores 20 MB on disks with 32 MiB to spare, and then has the last node miss more than the others' logs keep.
// goBack gives that node its disk from before most of the tuples.
func outrunACrowdedLog(t *testing.T) (w *world, tuples []byte, goBack func()) {
	w = newWorld(t, 1, 3, 3, 1, repairing())
	lagging := w.nodes[2]
	w.write(0, 1, tupleCommandBytes)
	w.checkpoint()
	early := lagging.disk.CrashClone(vfs.CrashCloneCfg{})
	w.write(0, 199, tupleCommandBytes)
	// The last node gets no time to save all that it has.
	w.run(2 * time.Second)
	missed := lagging.host.replicas[0].log.lastIndex() + 1
	lagging.kill()
	w.write(0, 5, tupleCommandBytes)
	for _, n := range w.nodes[:2] {
		n.freeBytes.Store(32 << 20)
	}
	for range 8 {
		w.write(0, 200, 8000)
		w.checkpoint()
	}
	tuples, _ = w.nodes[0].machines[0].shard.Read(tupleBag, 0, math.MaxUint64, nil)
	for _, n := range w.nodes[:2] {
		require.Greater(t, n.host.replicas[0].log.base.index, missed)
		n.restartWithoutStore()
	}
	return w, tuples, func() { lagging.disk = early }
}

func TestAKeptSnapshotNeedsRoomOnlyForWhatTheLaggingStoreLacks(t *testing.T) {
	w, tuples, _ := outrunACrowdedLog(t)
	w.nodes[2].start()
	w.until("the repair", 30*time.Second, w.settled)
	for _, n := range w.nodes {
		require.Equal(t, 1805, n.machines[0].count)
		found, count := n.machines[0].shard.Read(tupleBag, 0, math.MaxUint64, nil)
		require.Equal(t, 205, count)
		require.Equal(t, xxhash.Sum64(tuples), xxhash.Sum64(found))
	}
}

func TestAStoreFromBeforeTheBaseRefusesAPartialSnapshot(t *testing.T) {
	w, _, goBack := outrunACrowdedLog(t)
	goBack()
	old := w.nodes[2]
	old.start()
	w.until("a leader to give up", 30*time.Second, func() bool {
		return w.nodes[0].host.replicas[0].shortLog.found || w.nodes[1].host.replicas[0].shortLog.found
	})
	require.NotZero(t, w.nodes[0].host.kept.byGroup[0][0].base)
	require.Zero(t, old.host.stats.SnapshotsReceived)
	require.False(t, old.host.replicas[0].stateless())
}
