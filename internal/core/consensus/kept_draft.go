package consensus

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/minlz"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/sys/durable"
)

// smallKeptShare is the part of its chain below which the last snapshot is written again with the next. That keeps chains short.
const smallKeptShare = 16

// keptDraft is a kept snapshot that is being written.
type keptDraft struct {
	keptSnapshot
	r        *replica
	exporter *store.Exporter
	file     vfs.File
	// follows is the snapshot before this one, or nil if this one starts the chain anew.
	follows *keptReader
	// written is what bytes will be, once the loop hears of it.
	written    int64
	crowdedOut bool
}

// renewKept starts the next snapshot that is due, given the bytes of log that may be kept.
func (h *Host) renewKept(logBound int64) {
	k := &h.kept
	if k.draft != nil || len(k.unwanted) > 0 {
		return
	}
	due := h.dueToKeep(h.log.FirstWithin(logBound / 2))
	if due == nil {
		return
	}
	exporter, err := due.shard.Export()
	if err != nil {
		h.fail(fmt.Errorf("export group %d: %w", due.group, err))
		return
	}
	at, _ := parseHeader(exporter.Header()) // This process has written or read it.
	d := &keptDraft{keptSnapshot: keptSnapshot{header: at, encoded: exporter.Header()}, r: due, exporter: exporter}
	k.draft = d
	var whole, blocks, repeated int64
	h.env.Go(func() {
		whole = h.engine.GroupBytes(due.group)
		blocks, repeated = exporter.Measure(at.Base.Tuples)
	}, func() {
		if threshold.Small || !h.isCheapToKeep(whole, logBound) {
			h.chooseBase(d, blocks, repeated)
		}
		d.path = h.keptPath(due.group, d.keptSnapshot)
		h.writeDraft(d)
	})
}

// dueToKeep returns the replica whose chain ends earliest before the segment fresh, or nil.
func (h *Host) dueToKeep(fresh uint32) (due *replica) {
	k, earliest := &h.kept, fresh
	for _, r := range h.inOrder() {
		covered := max(r.allHave, k.byGroup[r.group].end())
		segment, ok := r.log.segmentAfter(covered)
		if covered < r.log.base.index {
			segment, _ = h.log.Segments()
			ok = true
		}
		if r.strandsMember() {
			segment = 0
		}
		// Without a leader, it is not known who lags.
		if ok && segment < earliest && fresh > k.failedAt[r.group] && r.saved.Applied > covered && r.leader != 0 && !r.stateless() && !r.installing {
			due, earliest = r, segment
		}
	}
	return due
}

// strandsMember reports whether a member is known to lag behind both the log and the kept snapshots, as after this
// replica was itself installed from a snapshot. The next one is then due however short the log is.
func (r *replica) strandsMember() bool {
	return r.allHave > 0 && max(r.allHave, r.host.kept.byGroup[r.group].end()) < r.log.base.index
}

// chooseBase has a draft follow its chain, given what store.Exporter.Measure says of starting anew. That is better if it
// fits, and if a third of the chain is outdated or following would save little. A chain that has lost its start gets it back
// only if a third of the room stays free. Otherwise it would soon drop all that at once, which is more than the other replica keeps.
func (h *Host) chooseBase(d *keptDraft, blocks, repeated int64) {
	chain, anew := h.kept.byGroup[d.r.group], blocks+repeated
	d.base = entryID{d.Base.Term, d.Base.Index}
	if len(chain) == 0 {
		_, largest := h.largestKept()
		d.crowdedOut = anew > max(h.spareToKeep(), largest)
		return
	}
	room, hasLostStart := h.spareToKeep()+chain.bytes(), chain[0].base.index > max(d.base.index, d.r.allHave)
	isBetter := anew+anew/2 <= chain.bytes() || blocks < repeated || hasLostStart && anew+anew/2 <= room
	if threshold.Small { // The estimates depend on Pebble's timing, which no seed replays.
		isBetter = len(chain) > 2
	}
	if isBetter && anew <= room {
		return
	}
	last := len(chain) - 1
	if last > 0 && chain[last].bytes < chain.bytes()/smallKeptShare {
		last--
	}
	d.base, d.follows = entryID{chain[last].Term, chain[last].Applied}, chain[last].reader(h.env.Disk())
}

// writeDraft writes one chunk at a time, for as long as the snapshot is wanted.
func (h *Host) writeDraft(d *keptDraft) {
	if h.dropKept(); d.crowdedOut {
		h.endDraft(d, syscall.ENOSPC)
		return
	}
	if d.r.retired || d.r.allHave >= d.Applied || h.err != nil {
		h.endDraft(d, nil)
		return
	}
	disk, draft := h.env.Disk(), h.draftPath()
	var (
		last bool
		err  error
	)
	h.env.Go(func() { last, err = d.writeChunk(disk, draft) }, func() {
		switch d.bytes = d.written; {
		case err != nil:
			h.endDraft(d, err)
		case last:
			h.afterRemovals(func() { h.publishDraft(d) })
		default:
			h.writeDraft(d)
		}
	})
}

func (h *Host) publishDraft(d *keptDraft) {
	k, disk, draft := &h.kept, h.env.Disk(), h.draftPath()
	var err error
	k.removing = true // The rename may replace a file.
	h.env.Go(func() {
		if err = disk.Rename(draft, d.path); err == nil {
			err = durable.SyncDir(disk, h.config.Dir)
		}
	}, func() {
		if k.removing = false; err == nil {
			k.add(d.r.group, d.keptSnapshot)
			d.bytes = 0
		}
		h.endDraft(d, err)
	})
}

func (h *Host) endDraft(d *keptDraft, err error) {
	k, group, disk, draft := &h.kept, d.r.group, h.env.Disk(), h.draftPath()
	if err != nil {
		_, k.failedAt[group] = h.log.Segments()
		h.config.Log.Warn("cannot keep a snapshot for a replica that lags", "group", group, "error", err)
	}
	if errors.Is(err, ErrDamaged) && d.follows != nil {
		k.trim(group, 0, k.byGroup[group].upTo(d.base.index-1))
	}
	h.env.Go(func() {
		d.close()
		_ = disk.Remove(draft) // It may have been renamed.
	}, func() {
		k.draft = nil
		h.afterRemovals(h.releaseLog)
	})
}

// start blocks.
func (d *keptDraft) start(disk vfs.FS, path string) (err error) {
	if d.follows != nil {
		defer d.follows.Close()
		if err := d.exporter.Follow(d.follows.Next); err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	} else if d.base.index > 0 {
		d.exporter.LeaveOut(d.Base.Tuples)
	}
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		d.file = file
		d.written, err = writeHead(file, d.encoded, d.base)
	}
	return err
}

// writeChunk syncs often, so that the log's own syncs never queue behind a large one.
func (d *keptDraft) writeChunk(disk vfs.FS, path string) (last bool, err error) {
	if d.file == nil {
		if err := d.start(disk, path); err != nil {
			return false, err
		}
	}
	chunk, last, err := d.exporter.Next(chunkBytes)
	if err == nil && d.base.index > 0 {
		chunk, err = minlz.Encode(nil, chunk, minlz.LevelFastest)
	}
	if err != nil {
		return false, err
	}
	bytes, err := writeFrame(d.file, chunk, last)
	if d.written += bytes; err == nil && (last || d.written%chunkBytes < bytes) {
		err = d.file.SyncData()
	}
	return last, err
}

// close may be repeated.
func (d *keptDraft) close() {
	if d.exporter != nil {
		d.exporter.Close()
	}
	if d.file != nil {
		_ = d.file.Close() // Everything that counts in it is synced.
	}
	d.exporter, d.file = nil, nil
}
