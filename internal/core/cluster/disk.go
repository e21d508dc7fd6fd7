package cluster

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/cluster/placement"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

const (
	diskCheckGap = 500 * time.Millisecond
	// replacedGrace is how long tables that a compaction has replaced may be all that keeps a disk from counting as full.
	replacedGrace = 5 * time.Second
)

// diskWatch notices a filling disk early enough for takes to go on being logged.
type diskWatch struct {
	// dirs has one folder on each disk. The first disk has the store, and the last has the log.
	dirs      []string
	full      bool
	freeBytes uint64
	checking  bool
	nextCheck time.Duration
	// roomAt is when the disk last had its reserve without any replaced tables.
	roomAt time.Duration
	// room is zero until the disk has been measured.
	room placement.Room
	// lack is how many bytes a full disk must gain before it has room again.
	lack uint64
	// tidied is set once data that was set aside has been removed.
	tidied bool
	// yielded is set once the older copies are being given up for their room. No other is begun then.
	yielded bool
}

func (c *Cluster) findDisks() {
	c.disk.dirs = []string{c.folder.Path(folder.DataName)}
	if c.folder.IsOnOwnDisk(folder.DataName, folder.LogName) {
		c.disk.dirs = append(c.disk.dirs, c.folder.Path(folder.DataName, folder.LogName))
	}
}

func (c *Cluster) watchDisk() {
	if c.disk.checking || c.awake < c.disk.nextCheck {
		return
	}
	c.disk.checking, c.disk.nextCheck = true, c.awake+diskCheckGap
	if c.state != nil {
		c.pruneDamaged()
	}
	tidy := !c.disk.tidied && c.setAsideIsSpare()
	disks := make([]vfs.DiskUsage, len(c.disk.dirs))
	yield := !c.disk.yielded && (c.disk.full || c.engine.ShortOfRoom() || c.host.Unstored() > 0)
	c.disk.yielded = c.disk.yielded || yield
	var yielded []string
	var usageErr, tidyErr, yieldErr error
	var borrowed store.Borrowed
	wasFull, sizes := c.disk.full, c.dueSizes()
	c.env.Go(func() {
		c.measureSizes(sizes)
		if yield {
			yielded, yieldErr = c.yieldOlderCopies()
		}
		if tidy {
			tidyErr = c.folder.RemoveSetAside()
		}
		for i := 0; i < len(disks) && usageErr == nil; i++ {
			disks[i], usageErr = c.folder.FS.GetDiskUsage(c.disk.dirs[i])
		}
		if usageErr == nil && !wasFull && disks[0].AvailBytes < store.DiskReserve(disks[0].TotalBytes) {
			borrowed = c.engine.Borrowed()
			disks[0], usageErr = c.folder.FS.GetDiskUsage(c.disk.dirs[0]) // The store may just have given some back.
		}
	}, func() {
		c.disk.checking, c.disk.tidied = false, c.disk.tidied || tidy
		c.noteSizes(sizes)
		if len(yielded) > 0 || yieldErr != nil {
			c.log.Warn("the disk is short of room, so the copies of this node's older data are deleted", "dirs", yielded, "error", yieldErr)
		}
		if tidyErr != nil {
			c.log.Warn("cannot remove data that was set aside", "error", tidyErr)
		}
		if usageErr == nil {
			c.noteDiskUsage(disks, borrowed)
		}
	})
}

// setAsideIsSpare reports whether the cluster can do without what this node set aside. That is
// so once it has its replicas again, or once leaders have offered copies of them if those need the room.
func (c *Cluster) setAsideIsSpare() bool {
	if !c.Ready() || c.awake-c.copy.freshAt >= diskCheckGap {
		return false
	}
	arriving := func(group catalog.Group) bool { return group.Moving() }
	return c.disk.full && c.host.CanBeRepaired() || len(c.host.Damaged()) == 0 && !slices.ContainsFunc(c.state.Groups, arriving)
}

// returningBytes is the borrowed room for which no write is refused. It is none in a deeper dip than compactions make.
func (d *diskWatch) returningBytes(usage vfs.DiskUsage, borrowed store.Borrowed, now time.Duration) uint64 {
	reserve := store.DiskReserve(usage.TotalBytes)
	if usage.AvailBytes < reserve/8 {
		return 0
	}
	if usage.AvailBytes+borrowed.Compacting >= reserve {
		d.roomAt = now
	}
	if now-d.roomAt > replacedGrace {
		borrowed.Replaced = 0
	}
	if bytes := borrowed.Compacting + borrowed.Replaced; usage.AvailBytes+bytes >= reserve {
		return bytes
	}
	return 0
}

// noteDiskUsage goes by the disk that is nearest to its reserve.
func (c *Cluster) noteDiskUsage(disks []vfs.DiskUsage, borrowed store.Borrowed) {
	c.engine.NoteDiskUsage(disks[0])
	if c.host.RefusedRoom() { // as by a quota that the file system does not report
		c.engine.NoteRefusedRoom()
	}
	disks[0].AvailBytes = c.engine.FreeBytes()
	if logs := &disks[len(disks)-1]; logs.AvailBytes > 0 {
		logs.AvailBytes += c.host.YieldingBytes()
	}
	disks[0].AvailBytes += c.disk.returningBytes(disks[0], borrowed, c.awake)
	reserves := func(u vfs.DiskUsage) float64 { return float64(u.AvailBytes) / float64(store.DiskReserve(u.TotalBytes)) }
	usage := disks[0]
	if logs := disks[len(disks)-1]; reserves(logs) < reserves(usage) {
		usage = logs
	}
	c.disk.freeBytes = usage.AvailBytes
	reserve := store.DiskReserve(usage.TotalBytes)
	enough := reserve + reserve/4
	// A replica fills the disk of the tuples, so the log's counts only once it is short of room itself.
	if c.disk.room = roomOf(usage); !c.disk.room.Short() {
		c.disk.room = roomOf(disks[0])
	}
	switch {
	case !c.disk.full && usage.AvailBytes < reserve:
		c.disk.full = true
		c.log.Warn("the disk is nearly full: new tuples are refused, and takes go on", "free_bytes", usage.AvailBytes)
	case c.disk.full && usage.AvailBytes >= enough:
		c.disk.full = false
		c.log.Info("the disk has room again", "free_bytes", usage.AvailBytes)
	}
	if c.disk.lack = 0; c.disk.full {
		c.disk.lack = enough - usage.AvailBytes
	}
}

func roomOf(usage vfs.DiskUsage) placement.Room {
	return placement.Room{Spare: store.SpareBytes(usage), Reserve: int64(store.DiskReserve(usage.TotalBytes))}
}

// DiskLack is how many bytes this node's disk must gain before it takes writes again, or 0 if it takes them.
func (c *Cluster) DiskLack() uint64 { return c.disk.lack }

// WarnOfJobsTakenBack logs that so many jobs must give up their values for this node's disk.
func (c *Cluster) WarnOfJobsTakenBack(jobs int) {
	c.log.Warn("the disk is full of unfinished jobs' values, so the youngest jobs are taken back; run fewer at once, or add room", "jobs", jobs)
}

// tellIfOutOfRoom follows each heartbeat.
func (c *Cluster) tellIfOutOfRoom(to NodeID) {
	if c.engine.OutOfRoom() {
		c.transmit(to, env.Fast, c.gate.Seal(envelope.OutOfRoom, to, 0))
	}
}
