package cluster_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
)

func TestTheLastBytesOfAFollowersDiskAreSeenByEveryLeader(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 4})
	allSay := func(out bool) func() bool {
		return func() bool {
			return r.nodes[0].OutOfRoom(0) == out && r.nodes[1].OutOfRoom(0) == out && r.nodes[2].OutOfRoom(0) == out
		}
	}
	disk := r.nodes[2].Disk
	disk.NearlyFull++
	r.within(time.Second, "a full disk", func() bool { return r.nodes[0].DiskFull(0) })
	require.True(t, allSay(false)())
	disk.LastBytes = true
	r.within(5*time.Second, "all hear of it", allSay(true))
	disk.LastBytes = false
	r.within(5*time.Second, "all hear that it is over", allSay(false))
	require.True(t, r.nodes[0].DiskFull(0))
}

func TestAShardLacksRoomOnlyIfNoMajorityHasAny(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 4})
	fill := func(n *testNode) { n.Disk.LastBytes = true }
	fill(r.nodes[2])
	r.within(5*time.Second, "all hear of it", func() bool { return r.nodes[0].OutOfRoom(0) && r.nodes[1].OutOfRoom(0) && r.nodes[2].OutOfRoom(0) })
	for _, n := range r.nodes {
		require.False(t, n.MajorityOutOfRoom(0))
	}
	fill(r.nodes[1])
	r.within(5*time.Second, "two are full", func() bool { return r.nodes[0].MajorityOutOfRoom(0) && r.nodes[2].MajorityOutOfRoom(0) })
	r.nodes[1].Disk.LastBytes = false
	r.within(5*time.Second, "one has room again", func() bool { return !r.nodes[0].MajorityOutOfRoom(0) })
	r.nodes[1].Kill()
	r.within(5*time.Second, "the full one is needed", func() bool { return r.nodes[0].MajorityOutOfRoom(0) })
}

// writeLog logs batches of 64 KiB on a cluster of one node, and returns the sizes of the log's files.
func (r *rig) writeLog(batches int) (sizes []int64) {
	n := r.nodes[0]
	for range batches {
		r.count(0)
		n.Life().Post(func() { n.counters[0].group.Propose(make([]byte, 64<<10)) })
	}
	r.count(0)
	const dir = "/node/data/log/"
	names, err := n.Disk.FS().List(dir)
	require.NoError(r.t, err)
	for _, name := range names {
		info, err := n.Disk.FS().Stat(dir + name)
		require.NoError(r.t, err)
		sizes = append(sizes, info.Size())
	}
	return sizes
}

func TestTheLogsFilesAreASmallPartOfASmallDisk(t *testing.T) {
	const diskBytes = 16 << 20
	r := found(t, 1, cluster.Config{Shards: 1, Replicas: 1})
	n := r.nodes[0]
	n.Kill()
	n.Disk.TotalBytes = diskBytes
	n.Start()
	r.whole(5 * time.Second)
	require.Less(t, slices.Max(r.writeLog(100)), int64(diskBytes/16))
}

func TestAFillingDiskGetsTheLogsSparesBack(t *testing.T) {
	r := found(t, 1, cluster.Config{Shards: 1, Replicas: 1})
	disk := r.nodes[0].Disk
	spares := func() int {
		names, err := disk.FS().List("/node/data/log")
		require.NoError(t, err)
		return len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".spare") }))
	}
	r.nodes[0].Kill()
	for _, name := range []string{"901.spare", "902.spare", "903.spare", "904.spare"} {
		file, err := disk.FS().Create("/node/data/log/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	r.nodes[0].Start()
	r.whole(5 * time.Second)
	require.Greater(t, spares(), 1)
	disk.NearlyFull++
	r.within(2*time.Second, "one spare is left", func() bool { return spares() == 1 })
}
