package consensus

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const keptOfGroup0 = "log/0" + keptSuffix

// outrunTheLog has the last node miss more entries than the others keep.
func outrunTheLog(t *testing.T) (w *world, lagging *node, others []*node) {
	tune := repairing()
	w = newWorld(t, 1, 3, 3, 2, func(c *Config) {
		tune(c)
		c.RetainBytes = 1
	})
	lagging, others = w.nodes[2], w.nodes[:2]
	w.write(0, 1, 10)
	w.checkpoint()
	missed := lagging.host.replicas[0].log.lastIndex() + 1
	lagging.kill()
	for range 2 {
		w.write(0, 100, 2000)
		w.checkpoint()
	}
	// Group 0 rests, and all its entries go.
	for range 2 {
		w.write(1, 100, 8000)
		w.checkpoint()
	}
	w.write(0, 5, 10)
	for _, n := range others {
		require.Greater(t, n.host.replicas[0].log.base.index, missed)
	}
	return w, lagging, others
}

func (n *node) keepsSnapshot() bool {
	_, err := n.disk.Stat(keptOfGroup0)
	return err == nil
}

func TestASoundStoreBehindTheKeptLogRepairsTheOthers(t *testing.T) {
	// The first round leaves both snapshots sound.
	for damaged := -1; damaged < 2; damaged++ {
		w, sound, others := outrunTheLog(t)
		for i, n := range others {
			n.kill()
			n.start()
			w.run(5 * time.Second)
			if i == damaged {
				file, err := n.disk.OpenReadWrite(keptOfGroup0, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.WriteAt([]byte("damage"), n.host.kept.byGroup[0][0].bytes-10)
				require.NoError(t, err)
			}
		}
		for _, n := range others {
			n.restartWithoutStore()
		}
		sound.start()
		w.until("the repair", 30*time.Second, w.settled)
		for _, n := range w.nodes {
			require.Equal(t, 206, n.machines[0].count)
		}
	}
}

func TestAShardKeepsItsSnapshotAlthoughTheWholeStoreWouldNotFit(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 2, repairing())
	lagging, others := w.nodes[2], w.nodes[:2]
	for _, n := range w.nodes {
		w.fillStore(n, 20<<20)
		n.freeBytes.Store(4 << 20)
	}
	w.write(0, 1, 10)
	w.write(1, 1, 10)
	w.checkpoint()
	missed := lagging.host.replicas[1].log.lastIndex() + 1
	lagging.kill()
	for range 4 {
		w.write(1, 1000, 700)
		w.checkpoint()
		w.run(2 * time.Second)
	}
	for _, n := range others {
		require.Greater(t, n.host.replicas[1].log.base.index, missed)
		n.restartWithoutStore()
	}
	lagging.start()
	w.until("the repair", 30*time.Second, w.settled)
	for _, n := range w.nodes {
		require.Equal(t, 4001, n.machines[1].count)
	}
}

func TestAKeptSnapshotGoesOnceNobodyLags(t *testing.T) {
	w, lagging, others := outrunTheLog(t)
	require.True(t, others[0].keepsSnapshot() && others[1].keepsSnapshot())
	lagging.start()
	w.until("the deletion", 10*time.Second, func() bool { return !others[0].keepsSnapshot() && !others[1].keepsSnapshot() })

	w.write(0, 200, 2000)
	w.checkpoint()
	for _, n := range w.nodes {
		require.Empty(t, n.host.kept.byGroup)
	}
}

func TestAKeptSnapshotGivesUpItsRoom(t *testing.T) {
	w, _, others := outrunTheLog(t)
	others[0].freeBytes.Store(80 << 10)
	w.until("the deletion", 10*time.Second, func() bool { return !others[0].keepsSnapshot() })
	require.True(t, others[1].keepsSnapshot())
}

func TestARestartKeepsALogAsLongAsTheStore(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1, func(c *Config) { c.RetainBytes, c.CheckpointBytes, c.SegmentBytes = 1, 4<<20, 1<<20 })
	for _, n := range w.nodes {
		w.fillStore(n, 20<<20)
	}
	n, lagging := w.nodes[0], w.nodes[2]
	w.write(0, 1, 10)
	w.checkpoint()
	n.host.measureDisk()
	missed := lagging.host.replicas[0].log.lastIndex() + 1
	lagging.kill()
	w.write(0, 40, 100_000)
	w.checkpoint()
	require.Less(t, n.host.replicas[0].log.base.index, missed)
	kept := n.host.log.Bytes()
	n.kill()
	n.start()
	w.run(5 * time.Second)
	require.GreaterOrEqual(t, n.host.log.Bytes(), kept)
}

// fillStore gives a node's store bytes that do not compress, under keys that the machine leaves alone.
func (w *world) fillStore(n *node, bytes int) {
	random := rand.NewChaCha8([32]byte{})
	for i := range bytes >> 18 {
		value := make([]byte, 1<<18)
		_, _ = random.Read(value) // It never fails.
		n.machines[0].shard.Put(2, strconv.Itoa(i), value)
	}
}

func TestAReplicaFromASnapshotKeepsOneForTheMemberThatLags(t *testing.T) {
	w := newWorld(t, 1, 4, 3, 1)
	lagging, added := w.nodes[2], w.nodes[3]
	w.write(0, 1, 10)
	w.checkpoint()
	lagging.kill()
	w.write(0, 5, 10)
	require.NoError(t, w.leader(0).host.AddLearner(0, added.id))
	w.until("the snapshot", 10*time.Second, added.keepsSnapshot)
	require.False(t, w.nodes[0].keepsSnapshot(), "its log reaches back")
}
