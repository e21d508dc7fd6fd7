package consensus

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/sys/durable"
)

// The member that lags may come to have its group's only sound store, and the log that would bring it up to date
// has a bound. So once half of that bound is used, each replica writes its checkpoint into the log's folder, and
// again whenever the log after that one has grown as long. A stateless leader sends this kept snapshot in
// place of the entries that it has released. If room is short, it is partial; see kept_base.go. Nothing waits for any of this, and the log's bounds do not change.

const keptSuffix, keptDraftName = ".snapshot", "snapshot.tmp"

type keptSnapshots struct {
	byGroup map[uint32]keptSnapshot
	// draft is the one being written, or nil.
	draft *keptDraft
	// removing is set while a file is deleted, whose name a draft must not take meanwhile.
	removing bool
	// failedAt is the log's last segment at the last failure.
	failedAt uint32
	// toMeasure are the groups that compete for room, and groupBytes what they took in the store when last measured.
	toMeasure  []uint32
	groupBytes map[uint32]int64
}

type keptSnapshot struct {
	header
	encoded []byte
	bytes   int64
	// base is the entry whose tuples a partial snapshot leaves out, and is zero for a whole one.
	base entryID
}

type keptDraft struct {
	keptSnapshot
	r        *replica
	exporter *store.Exporter
	file     vfs.File
}

func (h *Host) keptPath(group uint32) string {
	return h.env.Disk().PathJoin(h.config.Dir, fmt.Sprint(group, keptSuffix))
}

func (h *Host) draftPath() string { return h.env.Disk().PathJoin(h.config.Dir, keptDraftName) }

// keptGroup returns the group whose snapshot has this file name.
func keptGroup(name string) (group uint32, ok bool) {
	digits, ok := strings.CutSuffix(name, keptSuffix)
	number, err := strconv.ParseUint(digits, 10, 32)
	return uint32(number), ok && err == nil
}

// openKept finds the kept snapshots, and completes the logs that begin just after one.
func (h *Host) openKept(found foundLogs) error {
	disk := h.env.Disk()
	names, err := disk.List(h.config.Dir)
	if slices.Contains(names, keptDraftName) {
		_ = disk.Remove(h.draftPath()) // If it stays, it only takes room.
	}
	h.kept.byGroup = map[uint32]keptSnapshot{}
	slices.Sort(names)
	for _, name := range names {
		group, isKept := keptGroup(name)
		if !isKept {
			continue
		}
		kept := h.readKept(group)
		h.kept.byGroup[group] = kept
		if l := found[group]; l != nil && l.base == (entryID{index: kept.Applied}) {
			l.base.term = kept.Term
		}
	}
	return err
}

// readKept returns a zero header for a file that cannot be read, which is then deleted as one that nobody needs.
func (h *Host) readKept(group uint32) (kept keptSnapshot) {
	reader := keptReader{disk: h.env.Disk(), path: h.keptPath(group)}
	defer reader.Close()
	if info, err := reader.disk.Stat(reader.path); err == nil {
		kept.bytes = info.Size()
	}
	kept.encoded, kept.base, _ = reader.open()
	kept.header, _ = parseHeader(kept.encoded)
	return kept
}

func (h *Host) keptBytes() (bytes int64) {
	for _, kept := range h.kept.byGroup {
		bytes += kept.bytes
	}
	return bytes
}

// renewKept starts the next snapshot that is due, given the bytes of log that may be kept.
func (h *Host) renewKept(logBound int64) {
	k := &h.kept
	stale := h.log.FirstWithin(logBound / 2)
	if k.draft != nil || k.removing || stale <= k.failedAt {
		return
	}
	var due *replica
	replicas, allWhole := h.affordable(logBound)
	for _, r := range replicas {
		covered := max(r.allHave, k.byGroup[r.group].Applied)
		segment, ok := r.log.segmentAfter(covered)
		if covered < r.log.base.index {
			segment, _ = h.log.Segments()
			ok = true
		}
		if r.strandsMember() {
			segment = 0
		}
		// Without a leader, it is not known who lags.
		if ok && segment < stale && r.saved.Applied > covered && r.leader != 0 && !r.stateless() && !r.installing {
			due, stale = r, segment
		}
	}
	if due == nil {
		return
	}
	exporter, err := due.shard.Export()
	if err != nil {
		h.fail(fmt.Errorf("export group %d: %w", due.group, err))
		return
	}
	at, _ := parseHeader(exporter.Header()) // This process has written or read it.
	k.draft = &keptDraft{keptSnapshot: keptSnapshot{header: at, encoded: exporter.Header()}, r: due, exporter: exporter}
	if base := due.bases.shared; base.Base != nil && (!allWhole || threshold.Small) {
		exporter.LeaveOut(base.Base)
		k.draft.base = base.entryID
	}
	h.writeDraft(k.draft)
}

// strandsMember reports whether a member is known to lag behind both the log and the kept snapshot, as after this
// replica was itself installed from a snapshot. The next one is then due however short the log is.
func (r *replica) strandsMember() bool {
	return r.allHave > 0 && max(r.allHave, r.host.kept.byGroup[r.group].Applied) < r.log.base.index
}

// writeDraft writes one chunk at a time, for as long as the snapshot is wanted.
func (h *Host) writeDraft(d *keptDraft) {
	disk, draft, path := h.env.Disk(), h.draftPath(), h.keptPath(d.r.group)
	var (
		whole bool
		err   error
	)
	h.env.Go(func() {
		if whole, err = d.writeChunk(disk, draft); whole && err == nil {
			if err = disk.Rename(draft, path); err == nil {
				err = durable.SyncDir(disk, h.config.Dir)
			}
		}
	}, func() {
		switch {
		case err != nil:
		case whole:
			h.kept.byGroup[d.r.group] = d.keptSnapshot
		case !h.hasRoomToKeep(h.keptBytes() - h.kept.byGroup[d.r.group].bytes + d.bytes):
			err = syscall.ENOSPC
		case !d.r.retired && d.r.allHave < d.Applied && h.err == nil:
			h.writeDraft(d)
			return
		}
		if err != nil {
			if d.base.index > 0 && durable.IsNoRoom(err) {
				d.r.bases.shared = keptBase{} // Too much is new, and each further try would be written in vain.
			} else {
				_, h.kept.failedAt = h.log.Segments()
			}
			h.config.Log.Warn("cannot keep a snapshot for a replica that lags", "group", d.r.group, "error", err)
		}
		h.env.Go(func() {
			d.close()
			_ = disk.Remove(draft) // It may have been renamed.
		}, func() {
			h.kept.draft = nil
			h.releaseLog()
		})
	})
}

func (d *keptDraft) writeChunk(disk vfs.FS, path string) (last bool, err error) {
	if d.file == nil {
		file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return false, err
		}
		d.file = file
		if d.bytes, err = writeHead(file, d.encoded, d.base); err != nil {
			return false, err
		}
	}
	chunk, last, err := d.exporter.Next(chunkBytes)
	if err != nil {
		return false, err
	}
	bytes, err := writeFrame(d.file, chunk, last)
	d.bytes += bytes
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

// dropKept deletes the snapshots that nobody needs, or that have no room. That of a stateless replica may be its group's only hope.
func (h *Host) dropKept() {
	k := &h.kept
	if k.removing || len(k.byGroup) == 0 {
		return
	}
	var paths []string
	crowded := !h.hasRoomToKeep(h.keptBytes())
	for _, group := range slices.Sorted(maps.Keys(k.byGroup)) {
		r := h.replicas[group]
		unwanted := r == nil || r.allHave >= k.byGroup[group].Applied || crowded && !r.stateless()
		if unwanted && (k.draft == nil || k.draft.r.group != group) {
			paths = append(paths, h.keptPath(group))
			delete(k.byGroup, group)
		}
	}
	if len(paths) == 0 {
		return
	}
	if crowded {
		_, k.failedAt = h.log.Segments()
	}
	k.removing = true
	disk := h.env.Disk()
	var err error
	h.env.Go(func() {
		for _, path := range paths {
			err = errors.Join(err, disk.Remove(path))
		}
	}, func() {
		if k.removing = false; err != nil {
			h.config.Log.Warn("cannot delete a snapshot that was kept for a replica", "error", err)
		}
	})
}

// keptFor reports whether the kept snapshot would take a follower to where this log begins.
func (r *replica) keptFor(f *follower) bool {
	kept := r.host.kept.byGroup[r.group]
	_, listed := kept.byID(f.ID)
	return listed && !f.stateless && !f.lacksBase && kept.Applied > f.match && r.log.term(kept.Applied) == kept.Term
}

// snapshot returns the newest one that the replica has, its index, and its base if it is partial.
func (r *replica) snapshot() (source snapshotSource, index uint64, base entryID, err error) {
	if h := r.host; r.stateless() {
		kept := h.kept.byGroup[r.group]
		return &keptReader{disk: h.env.Disk(), path: h.keptPath(r.group), header: kept.encoded}, kept.Applied, kept.base, nil
	}
	source, err = r.shard.Export()
	return source, r.saved.Applied, entryID{}, err
}

// keptFailed gives up a snapshot that cannot be read. Another replica may have a sound one.
func (h *Host) keptFailed(s *snapshotSend, err error) {
	h.config.Log.Warn("cannot read the snapshot that was kept for a replica", "group", s.r.group, "error", err)
	delete(h.kept.byGroup, s.r.group) // The file stays, so a restart tries it again.
	s.to.snapshotIndex = 0
	h.endSend(s)
}
