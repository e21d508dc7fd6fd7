package cluster_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// secondDisk is mounted within a node's folder.
type secondDisk struct {
	vfs.FS
	at   string
	free *uint64
}

func (d secondDisk) has(path string) bool { return strings.HasPrefix(path+"/", d.at+"/") }

func (d secondDisk) Rename(from, to string) error {
	if from == d.at {
		return syscall.EBUSY
	}
	if d.has(from) != d.has(to) {
		return syscall.EXDEV
	}
	return d.FS.Rename(from, to)
}

func (d secondDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	const total = 100 << 30
	if d.has(path) {
		return vfs.DiskUsage{AvailBytes: *d.free, TotalBytes: total, UsedBytes: total - *d.free}, nil
	}
	return d.FS.GetDiskUsage(path)
}

type envWithDisk struct {
	env.Env
	disk vfs.FS
}

func (e envWithDisk) Disk() vfs.FS { return e.disk }

// mount takes effect at the node's next start. It returns the disk's free bytes.
func (n *testNode) mount(at string) (free *uint64) {
	open, free := n.Open, new(uint64(50<<30))
	n.Open = func(e env.Env) (world.Process, error) { return open(envWithDisk{e, secondDisk{e.Disk(), at, free}}) }
	return free
}

func TestANodeRepairsDataThatIsOnADiskOfItsOwn(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *testNode){
		"the store": func(t *testing.T, n *testNode) { n.plant(t, "/node/data/store/DAMAGED") },
		"the log":   func(_ *testing.T, n *testNode) { n.Disk.Delete(logDir) },
	} {
		t.Run(name, func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 1})
			r.requireCounts(1)
			n := r.nodes[1]
			n.mount("/node/data")
			r.restartAfter(func() { damage(t, n) }, n)
			require.True(t, r.RunUntil(5*time.Second, n.hasSetAside))
			r.whole(10 * time.Second)
			r.within(time.Minute, "the damaged data is deleted", func() bool { return !n.hasSetAside() })
			r.kill(r.nodes[0])
			r.requireCounts(2)
		})
	}
}

func TestANodeThatStartsAfreshKeepsItsLogOnItsOwnDisk(t *testing.T) {
	for name, mounts := range map[string][]string{"the log": {logDir}, "the data too": {"/node/data", logDir}} {
		t.Run(name, func(t *testing.T) {
			const usersFile = logDir + "/notes.txt"
			r := found(t, 3, cluster.Config{Shards: 1})
			r.requireCounts(1)
			n := r.nodes[1]
			for _, at := range mounts {
				n.mount(at)
			}
			r.restartAfter(func() {
				n.plant(t, usersFile)
				n.Disk.Delete("/node/data/catalog")
				n.Disk.Delete("/node/data/catalog.copy")
			}, n)
			require.True(t, r.RunUntil(5*time.Second, n.hasSetAside))
			require.Contains(t, strings.Join(n.Disk.Files("/node"), " "), logDir+"/set-aside-")
			r.whole(10 * time.Second)
			r.within(time.Minute, "the damaged data is deleted", func() bool { return !n.hasSetAside() })
			require.Contains(t, n.Disk.Files("/node"), usersFile)
			r.kill(r.nodes[0])
			r.requireCounts(2)
		})
	}
}

func TestEachOfANodesDisksHasAReserve(t *testing.T) {
	for _, at := range []string{"/node/data", logDir} {
		t.Run(at, func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 1})
			n := r.nodes[1]
			free := n.mount(at)
			r.restartAfter(func() {}, n)
			r.whole(5 * time.Second)
			*free = 100 << 20
			r.within(2*time.Second, "the disk counts as full", func() bool { return n.DiskFull(0) })
			*free = 50 << 30
			r.within(5*time.Second, "it has room again", func() bool { return !n.DiskFull(0) })
		})
	}
}

func TestANodeWhoseLogHasLittleRoomTakesReplicas(t *testing.T) {
	r := foundAndSpread(t, 4)
	full, spare := r.nodes[0], r.nodes[3]
	free := spare.mount(logDir)
	r.restartAfter(func() {}, spare)
	r.whole(5 * time.Second)
	*free -= uint64(store.SpareBytes(vfs.DiskUsage{AvailBytes: *free, TotalBytes: 100 << 30})) - 1<<20
	r.Run(2 * time.Second)
	full.Disk.NearlyFull++
	r.within(20*time.Second, "the replicas have left the full disk", func() bool { return full.Stats().Replicas == 0 })
}
