package consensus

import (
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/core/store"
)

const (
	releaseTicks = 25
	// retainedShare is the part of the free disk that the log may take for members that lag.
	retainedShare = 4
	// staleCheckpoints is how many checkpoints' worth of log may pass an entry that is
	// still not applied, before it is copied forward.
	staleCheckpoints = 4
	// mostRelocatedBytes bounds one replica's entries that are copied forward. They must share a batch,
	// since each discards those after it, and a batch must end within 4 GiB.
	mostRelocatedBytes = 1 << 30
)

// retention bounds the log on disk and in memory.
type retention struct {
	// freeBytes is the disk's free space, if freeKnown, and savedBytes what the store takes.
	freeBytes, savedBytes int64
	freeKnown, measuring  bool
	cacheGrew             bool
	halvings              uint // see HalveBuffers
	// openedBytes is the size of the log at Open.
	openedBytes int64
	// relocatingBytes are being read, to be copied forward.
	relocatingBytes int64
	// safeFrom is the first segment in the newest quarter of what the log may hold.
	safeFrom uint32
	// undestroyed are removed groups that the store could not delete yet.
	undestroyed []uint32
}

func (h *Host) tickRetention() {
	t := &h.retention
	if t.cacheGrew && h.ticks%2 == 0 {
		t.cacheGrew = !h.boundCache()
	}
	if h.engine.ShortOfRoom() {
		h.log.ShedSpare()
	}
	if len(h.kept.byGroup) > 0 { // They must go as fast as a checkpoint or a compaction takes room.
		h.measureDisk()
	}
	if h.ticks%releaseTicks != 0 {
		return
	}
	for _, group := range t.undestroyed {
		h.destroy(group)
	}
	t.undestroyed = nil
	for _, r := range h.inOrder() {
		r.advanceBases()
	}
	h.dropKept()
	if first, last := h.log.Segments(); first < last || len(h.kept.byGroup) > 0 || slices.ContainsFunc(h.inOrder(), (*replica).strandsMember) {
		h.measureDisk()
		h.releaseLog()
	}
}

func (h *Host) measureDisk() {
	t := &h.retention
	if t.measuring {
		return
	}
	t.measuring = true
	disk, dir := h.env.Disk(), h.config.Dir
	kept := h.kept.bytesOnDisk()
	var (
		usage vfs.DiskUsage
		err   error
		saved int64
	)
	h.env.Go(func() {
		usage, err = disk.GetDiskUsage(dir)
		saved = h.engine.SavedBytes()
	}, func() {
		t.freeBytes, t.freeKnown, t.savedBytes, t.measuring = int64(usage.AvailBytes), err == nil, saved, false
		h.kept.room = kept + store.SpareBytes(usage)
		h.dropKept()
	})
}

// releaseLog gives up the segments that neither a restart nor, within bounds, a
// lagging member needs.
func (h *Host) releaseLog() {
	_, last := h.log.Segments()
	keepFrom, replayFrom := last, last
	// Up to the store's size, the log is quicker to send than snapshots. That matters most
	// when the member that lags is needed for a majority.
	limit, entries := max(h.config.RetainBytes, h.retention.savedBytes), 0
	stale, usual := h.firstFreshSegment(), limit
	for _, r := range h.inOrder() {
		if segment, ok := r.log.segmentAfter(r.replayAfter()); ok {
			replayFrom = min(replayFrom, segment)
		}
		if segment, ok := r.log.segmentAfter(min(r.saved.Applied, r.raftApplied())); ok && segment < stale {
			r.relocate()
		}
		wanted := r.allHave
		if index, ok := r.snapshotInUse(); ok {
			wanted, limit = min(wanted, index), math.MaxInt64
		}
		if r.stateless() { // The store that set the limit is gone, and the log is needed more than ever.
			limit = max(limit, h.retention.openedBytes)
		}
		if segment, ok := r.log.segmentAfter(wanted); ok {
			keepFrom = min(keepFrom, segment)
		}
		if wanted < r.log.base.index && h.log.HasUnread() {
			keepFrom = 0
		}
		entries += len(r.log.refs)
	}
	if t := &h.retention; t.freeKnown {
		limit = min(limit, (t.freeBytes+h.log.Bytes())/retainedShare)
	}
	if entries > h.config.RetainEntries {
		limit = min(limit, h.log.Bytes()/4*3)
	}
	reach := limit
	if entries > h.config.RetainEntries/4 {
		reach = min(reach, h.log.Bytes()/int64(entries)*int64(h.config.RetainEntries))
	}
	if entries > h.config.RetainEntries/2 {
		usual = min(usual, reach)
	}
	h.renewKept(min(usual, limit))
	h.retention.safeFrom = h.log.FirstWithin(reach / 4)
	keepFrom = min(max(keepFrom, h.log.FirstWithin(limit)), replayFrom)
	for _, r := range h.inOrder() {
		r.log.compact(r.log.lastBelow(keepFrom))
	}
	h.log.Release(keepFrom, replayFrom)
}

// firstFreshSegment returns the segment before which unapplied entries are copied forward. It allows
// for those that wait, or each copy would make the others stale.
func (h *Host) firstFreshSegment() uint32 {
	bytes := staleCheckpoints*h.config.CheckpointBytes + 2*h.config.SegmentBytes
	for _, r := range h.inOrder() {
		if r.cannotApply() {
			bytes += 2 * r.tailBytes()
		}
	}
	return h.log.FirstWithin(bytes)
}

// cannotApply reports whether even the replica's committed entries wait for something that may never come.
func (r *replica) cannotApply() bool {
	return r.vouching != nil || r.stateless() || r.leaving || r.dormant()
}

// tailBytes is the size in the log of the entries after the checkpoint.
func (r *replica) tailBytes() (bytes int64) {
	for index := max(r.saved.Applied, r.log.base.index) + 1; index <= r.log.lastIndex(); index++ {
		bytes += int64(r.log.position(index).Size)
	}
	return bytes
}

// tailRests reports whether no checkpoint is coming that would cover some of those entries.
func (r *replica) tailRests() bool {
	return !r.installing && !r.retired && r.saved.Applied == r.applied.index && (r.applied.index == r.state.Commit || r.cannotApply())
}

// relocate copies the entries after the checkpoint to the end of the log. A group without a majority,
// or a replica that cannot apply, would otherwise keep every later segment from being released.
func (r *replica) relocate() {
	h, t := r.host, &r.host.retention
	_, current := h.log.Segments()
	growing := r.cannotApply() && r.log.position(r.log.lastIndex()).Segment == current
	if r.relocating || !r.tailRests() || growing || t.relocatingBytes+h.log.PendingBytes() > h.unwrittenLimit()/2 {
		return
	}
	bytes := r.tailBytes()
	if bytes > mostRelocatedBytes {
		return
	}
	var tail []*pb.Entry
	for index := r.saved.Applied + 1; index <= r.log.lastIndex(); index++ {
		tail = append(tail, r.log.entry(index))
	}
	last := r.log.last()
	positions, _ := r.log.locate(tail)
	r.relocating, t.relocatingBytes = true, t.relocatingBytes+bytes
	h.log.Read(positions, func(data [][]byte, err error) {
		r.relocating, t.relocatingBytes = false, t.relocatingBytes-bytes
		r.advance()
		switch {
		case !r.tailRests() || r.log.last() != last || r.saved.Applied+1 != tail[0].GetIndex():
		case err == nil:
			tail, _ = fill(tail, data)
			r.writeEntries(tail)
			r.saveState()
			r.respondOnceStable(nil)
		default:
			h.readFailed(err)
		}
	})
}

// MeasureSpaces is store.Engine.MeasureSpaces.
func (h *Host) MeasureSpaces(done func(bytes map[uint64]uint64)) { h.engine.MeasureSpaces(done) }
