package consensus

import (
	"cmp"
	"slices"
)

// mostKeptPerLogByte bounds what is written for the log that it replaces.
const mostKeptPerLogByte = 8

// hasRoomToKeep reports whether snapshots of this size stay within their share of the disk.
func (h *Host) hasRoomToKeep(bytes int64) bool {
	t := &h.retention
	return !h.engine.ShortOfRoom() && (!t.freeKnown || bytes <= (t.freeBytes+h.keptBytes())/retainedShare)
}

// affordable returns the replicas that may keep a snapshot, and whether all can be whole. If there is no
// room or time for the whole store, those are as many as fit of the ones with a member that lags, smallest first.
func (h *Host) affordable(logBound int64) (replicas []*replica, allWhole bool) {
	k := &h.kept
	fits := func(read, kept int64) bool { return read/mostKeptPerLogByte <= logBound/2 && h.hasRoomToKeep(kept) }
	if k.toMeasure = nil; fits(h.retention.savedBytes, h.retention.savedBytes) {
		return h.inOrder(), true
	}
	for _, r := range h.inOrder() {
		if r.allHave >= r.saved.Applied {
			continue
		}
		k.toMeasure = append(k.toMeasure, r.group)
		if _, measured := k.groupBytes[r.group]; measured {
			replicas = append(replicas, r)
		}
	}
	slices.SortStableFunc(replicas, func(a, b *replica) int { return cmp.Compare(k.groupBytes[a.group], k.groupBytes[b.group]) })
	var read, kept int64
	for i, r := range replicas {
		bytes := k.groupBytes[r.group]
		if read += bytes; r.bases.shared.Base != nil {
			bytes = min(bytes, k.byGroup[r.group].bytes) // Only writing it will tell more.
		}
		if kept += bytes; !fits(read, kept) {
			return replicas[:i], false
		}
	}
	return replicas, fits(read, read)
}
