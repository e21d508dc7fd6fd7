package consensus

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// smallDisk reports the free space that a test sets, less the kept snapshots. It has a size that suits commands which are mostly zeros.
type smallDisk struct {
	vfs.FS
	node *node
}

func (d smallDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if free := d.node.freeBytes.Load(); free > 0 {
		names, _ := d.List("log") // Without the folder, nothing is kept.
		for _, name := range names {
			if info, err := d.Stat("log/" + name); err == nil && strings.Contains(name, "snapshot") {
				free -= min(free, uint64(info.Size()))
			}
		}
		return vfs.DiskUsage{AvailBytes: free, TotalBytes: 256 << 10}, nil
	}
	return d.FS.GetDiskUsage(path)
}

func TestAnOutdatedStateMakesRoomForItsSnapshot(t *testing.T) {
	for _, story := range []string{"plenty of room", "short of room", "power cut", "leader dies"} {
		t.Run(story, func(t *testing.T) {
			w := newWorld(t, 1, 3, 3, 1, func(c *Config) { c.Repair, c.RetainBytes = !c.Create, 128<<10 })
			leader, lagging := w.leader(0), w.follower(0)
			w.write(0, 60, 60000)
			lagging.kill()
			w.write(0, 20, 60000)
			w.run(time.Second)
			if story != "plenty of room" {
				lagging.freeBytes.Store(80 << 10)
			}
			lagging.syncTime = 10 * ms
			lagging.start()
			gaveUp := func() bool {
				groups, err := lagging.engine.Groups()
				require.NoError(t, err)
				return len(groups) == 0
			}
			w.until("room or a snapshot", 10*time.Second, func() bool { return gaveUp() || w.snapshots() > 0 })
			require.Equal(t, story != "plenty of room", gaveUp())

			switch story {
			case "power cut":
				lagging.cutPower()
				lagging.start()
			case "leader dies":
				leader.kill()
			}
			w.until("the follower to catch up", 60*time.Second, func() bool { return w.settled() && lagging.machines[0] != nil })
			require.Equal(t, 80, lagging.machines[0].count)
			leader.kill()
			w.until("a leader", 10*time.Second, w.settled)
			w.write(0, 1, 100)
		})
	}
}

func TestAReplicaWhoseCopyDoesNotFitIsReportedUntilItDoes(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1, func(c *Config) { c.RetainBytes = 128 << 10 })
	lagging := w.follower(0)
	lagging.kill()
	w.write(0, 20, 60000)
	w.run(time.Second)
	lagging.storeFull.Store(true)
	lagging.start()
	w.until("a failed snapshot", 10*time.Second, func() bool { return lagging.host.Unstored() == 1 })
	for range 90 {
		w.run(time.Second)
		require.Equal(t, 1, lagging.host.Unstored())
	}
	lagging.storeFull.Store(false)
	w.until("the snapshot", 60*time.Second, func() bool { return w.snapshots() > 0 })
	require.Zero(t, lagging.host.Unstored())
}
