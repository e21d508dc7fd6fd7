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

// affordable returns the replicas that may keep a snapshot. If there is no room or time for
// the whole store, those are as many as fit of the ones with a member that lags, smallest first.
func (h *Host) affordable(logBound int64) (replicas []*replica) {
	k := &h.kept
	fits := func(bytes int64) bool { return bytes/mostKeptPerLogByte <= logBound/2 && h.hasRoomToKeep(bytes) }
	if k.toMeasure = nil; fits(h.retention.savedBytes) {
		return h.inOrder()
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
	var bytes int64
	for i, r := range replicas {
		if bytes += k.groupBytes[r.group]; !fits(bytes) {
			return replicas[:i]
		}
	}
	return replicas
}
