package consensus

import (
	"slices"

	"github.com/shardline/shardline/internal/core/wal"
)

// A disk's ancestry is the starts that it has had. A node witnesses a peer's start if that descends from the one which it
// witnessed before. If it does not, the disk is proved older, and no reboot of either node ends that proof (disputes.go uses it).
// It ends when the disk has mended, or at an operator's word: its ancestry then begins anew, and says nothing of earlier starts.

const (
	// mostAncestors bounds the ancestry. The log keeps one in each of the States before seamRecord, marked Removed.
	mostAncestors       = 16
	firstAncestorRecord = seamRecord - mostAncestors
)

// The record of a node's own start has one of these in Vote. Release 0.3 keeps no ancestry, and writes zero.
const (
	ancestryKept = 1 + iota
	ancestryMending
)

// ancestry is the latest starts of one disk, in order. If it is empty, it is unknown.
type ancestry []Start

// lacks reports whether the disk is proved not to have had a start.
func (a ancestry) lacks(start Start) bool {
	return len(a) > 0 && start > a[0] && !slices.Contains(a, start)
}

// with adds a new start.
func (a ancestry) with(start Start) ancestry {
	if len(a) == 0 {
		return nil
	}
	return append(a[max(len(a)-mostAncestors+1, 0):], start)
}

// readAncestry returns that of the process before this one, whose start has this record.
func (h *Host) readAncestry(own wal.State) (a ancestry, mending bool) {
	switch {
	case h.log.Salvaged():
		return nil, true // Damage may hide a start.
	case own.Vote == 0:
		return ancestry{Start(own.Term)}, false
	}
	for i := range uint32(mostAncestors) {
		if state, _ := h.log.State(firstAncestorRecord + i); state.Replica != 0 {
			a = append(a, Start(state.Term))
		}
	}
	return a, own.Vote == ancestryMending
}

// saveAncestry returns the Vote for the record of the node's own start, which must follow.
func (h *Host) saveAncestry() uint64 {
	for i := range mostAncestors {
		number, state := firstAncestorRecord+uint32(i), wal.State{Removed: true}
		if a := h.starts.ancestry; i < len(a) {
			state.Replica, state.Term = uint64(h.config.Self), uint64(a[i])
		}
		if saved, known := h.log.State(number); saved != state && (known || state.Replica != 0) {
			h.log.SetState(number, state)
		}
	}
	if h.starts.mending {
		return ancestryMending
	}
	return ancestryKept
}

// setMending says whether this disk is known to be an old one that has yet to catch up.
func (h *Host) setMending(mending bool) {
	s := &h.starts
	if s.mending == mending || s.stopAt != 0 {
		return
	}
	if s.mending = mending; !mending {
		s.ancestry = ancestry{s.own}
	}
	h.recordStart(h.config.Self, s.own, trusted)
}

// beginMending takes a proof that this disk is older, and reports whether the Host goes on.
func (h *Host) beginMending() bool {
	if s := &h.starts; !s.mending && s.stopAt == 0 && h.config.stopsIfOlder() {
		h.fail(ErrOlder)
	}
	if h.err == nil {
		h.setMending(true)
	}
	return h.err == nil
}

func (c *Config) stopsIfOlder() bool { return c.StopsIfOlder != nil && c.StopsIfOlder() }

// witnessIfDescended notes a node's latest start, unless that would drop the proof that its disk is older.
func (h *Host) witnessIfDescended(node NodeID, a ancestry) {
	if !a.lacks(h.starts.latest[node].witnessed) {
		h.witness(node)
	}
}

// HearVouched says that a node's latest start has been vouched for. Two nodes that doubt nothing hold nothing against each other.
func (h *Host) HearVouched(node NodeID) {
	h.setAsking(node, false)
	if h.unvouched == 0 {
		h.witness(node)
	}
}

// unwitnessed reports whether a node's latest start is not known to descend from what this one has witnessed.
func (h *Host) unwitnessed(node NodeID) bool {
	record := h.starts.latest[node]
	return record.witnessed != record.start
}

func (h *Host) witness(node NodeID) {
	if h.unwitnessed(node) {
		record := h.starts.latest[node]
		record.witnessed = record.start
		h.starts.latest[node] = record
		h.recordStart(node, record.start, trusted)
	}
}
