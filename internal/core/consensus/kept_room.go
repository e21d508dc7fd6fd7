package consensus

import (
	"errors"
	"maps"
	"math"
	"slices"
)

// Kept snapshots may take all the room that the store can spare, and give it back as the store grows. The largest chain
// then loses snapshots. One replica keeps its oldest and the others their newest, so together they may still have them all.

// mostKeptPerLogByte bounds the whole snapshots that are written for the log that they replace.
const mostKeptPerLogByte = 8

// isCheapToKeep reports whether there is ample room and time for whole snapshots, judging by a group of this size.
func (h *Host) isCheapToKeep(groupBytes, logBound int64) bool {
	t := &h.retention
	var bytes int64
	for _, r := range h.inOrder() {
		if r.allHave < r.saved.Applied {
			bytes += groupBytes
		}
	}
	bytes = min(bytes, t.savedBytes)
	return bytes/mostKeptPerLogByte <= logBound/2 && max(bytes, groupBytes) <= h.roomToKeep()/retainedShare
}

func (h *Host) roomToKeep() int64 {
	switch {
	case h.engine.OutOfRoom():
		return 0
	case h.retention.freeKnown:
		return h.kept.room
	}
	return math.MaxInt64 / 2
}

func (k *keptSnapshots) bytesOnDisk() int64 {
	bytes := k.unwanted.bytes()
	for _, chain := range k.byGroup {
		bytes += chain.bytes()
	}
	if k.draft != nil {
		bytes += k.draft.bytes
	}
	return bytes
}

// spareToKeep is the room for more, once all that has been given up is deleted. It may be negative.
func (h *Host) spareToKeep() int64 {
	k := &h.kept
	spare := h.roomToKeep() - k.bytesOnDisk() + k.unwanted.bytes()
	if k.draft != nil && k.draft.crowdedOut {
		spare += k.draft.bytes
	}
	return spare
}

// YieldingBytes is the room that kept snapshots give back as it is needed. No write should be refused for lack of it.
func (h *Host) YieldingBytes() uint64 {
	bytes := h.kept.bytesOnDisk()
	for group, chain := range h.kept.byGroup {
		if r := h.replicas[group]; r != nil && r.stateless() {
			bytes -= chain.bytes()
		}
	}
	return uint64(bytes)
}

// draftOf returns the draft that is being written for a replica, or nil.
func (k *keptSnapshots) draftOf(r *replica) *keptDraft {
	if d := k.draft; d != nil && d.r == r && !d.crowdedOut {
		return d
	}
	return nil
}

// largestKept returns the replica with the most to give up, or nil. What a stateless one has may be its group's only hope.
func (h *Host) largestKept() (largest *replica, most int64) {
	for _, r := range h.inOrder() {
		bytes := h.kept.byGroup[r.group].bytes()
		if d := h.kept.draftOf(r); d != nil {
			bytes += d.bytes
		}
		if bytes > most && !r.stateless() {
			largest, most = r, bytes
		}
	}
	return largest, most
}

// keepsOldest reports whether this is the first of the members that are up.
func (r *replica) keepsOldest() bool {
	return !slices.ContainsFunc(r.members.Members, func(m Member) bool { return m.ID < r.id && !r.host.unreachable[m.Node] })
}

// shedKept gives up one snapshot, or the draft.
func (r *replica) shedKept() {
	k := &r.host.kept
	count, d := len(k.byGroup[r.group]), k.draftOf(r)
	switch {
	case count == 0, d != nil && d.follows != nil && r.keepsOldest():
		d.crowdedOut = true
	case r.keepsOldest():
		k.trim(r.group, 0, count-1)
		_, k.failedAt[r.group] = r.host.log.Segments()
	default:
		k.trim(r.group, 1, count)
	}
}

// dropKept deletes the snapshots that nobody needs, or that have no room.
func (h *Host) dropKept() {
	k := &h.kept
	for _, group := range slices.Sorted(maps.Keys(k.byGroup)) {
		chain, needless := k.byGroup[group], uint64(math.MaxUint64)
		if r := h.replicas[group]; r != nil {
			needless = r.allHave
		}
		k.trim(group, chain.upTo(needless), len(chain))
	}
	for h.spareToKeep() < 0 {
		r, _ := h.largestKept()
		if r == nil {
			break
		}
		r.shedKept()
	}
	h.removeUnwanted()
}

// afterRemovals calls then once no file awaits deletion.
func (h *Host) afterRemovals(then func()) {
	h.kept.onceRemoved = then
	h.removeUnwanted()
}

func (h *Host) removeUnwanted() {
	k := &h.kept
	if k.removing {
		return
	}
	if len(k.unwanted) == 0 {
		if then := k.onceRemoved; then != nil {
			k.onceRemoved = nil
			then()
		}
		return
	}
	k.removing = true
	disk, files := h.env.Disk(), slices.Clone(k.unwanted)
	var err error
	h.env.Go(func() {
		for _, kept := range files {
			err = errors.Join(err, disk.Remove(kept.path))
		}
	}, func() {
		if k.removing, k.unwanted = false, k.unwanted[len(files):]; err != nil {
			h.config.Log.Warn("cannot delete a snapshot that was kept for a replica", "error", err)
		}
		h.removeUnwanted()
	})
}

// Unbridged counts the replicas whose log and kept snapshots no longer reach back to a member that is away.
// Those of another replica may have the rest, but only for a while.
func (h *Host) Unbridged() (count int) {
	isAway := func(m Member) bool { return h.unreachable[m.Node] }
	for _, r := range h.inOrder() {
		chain := h.kept.byGroup[r.group]
		hasLostStart := len(chain) > 0 && r.allHave > 0 && r.allHave < min(r.log.base.index, chain[0].base.index)
		if (hasLostStart || r.strandsMember()) && slices.ContainsFunc(r.members.Members, isAway) {
			count++
		}
	}
	return count
}
