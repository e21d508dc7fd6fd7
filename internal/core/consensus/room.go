package consensus

import "github.com/shardline/shardline/internal/sys/durable"

// A snapshot is stored beside the state that it replaces. If the disk cannot hold both, the replica gives up
// its old state, and is stateless until the snapshot is installed; see repair.go. That state is of no use by
// then: no log goes on from it, and the snapshot's sender has all that it holds. The log and the vote stay.

// freeingTicks is the longest that a snapshot waits for the old state's files to go.
const freeingTicks = 250

// makeRoomFor gives up the state that crowds a snapshot, as soon as nothing else uses it.
func (h *Host) makeRoomFor(s *snapshotReceive) {
	if !s.crowded || s.aborted {
		return
	}
	r := h.replicas[s.group]
	hasCopies := h.config.Repair || s.header.voters() > 2 // Repair is not set in a node's first run.
	if !hasCopies || !h.needsSnapshot(s.offer, s.header) || r != nil && r.leadership != nil {
		s.crowded = false
		return
	}
	if r != nil && !r.stateless() {
		if h.checkpoints.running || r.loading || r.frozen || r.written > h.delivered {
			return
		}
		r.dropState()
	}
	h.config.Log.Warn("the disk cannot hold a replica's outdated state beside its new copy, so that state is deleted first", "group", s.group)
	s.crowded, s.pausedUntil = false, h.ticks+freeingTicks
	h.engine.Destroy(s.group, func(err error) {
		if err != nil {
			h.config.Log.Warn("cannot delete a replica's outdated state", "group", s.group, "error", err)
		}
	})
}

// awaitsRoom reports whether the next chunk must wait.
func (h *Host) awaitsRoom(s *snapshotReceive) bool {
	return s.crowded || h.ticks < s.pausedUntil && h.engine.ShortOfRoom()
}

// dropState makes a follower stateless.
func (r *replica) dropState() {
	r.stopRaft()
	r.followIfDeposed()
	r.machine.Close()
	r.shard, r.machine = nil, noMachine{}
	r.saved = newHeader(r.applied, r.members)
	r.host.headerCopies.outdated = true
	r.begin()
}

// unstored holds the groups whose last snapshot did not fit on the disk, with the tick of that or of a later offer.
// A failed snapshot is deleted, so the free space does not show it.
type unstored map[uint32]int

// unstoredTicks is how long after the last offer a group is taken to need no snapshot any more.
const unstoredTicks = 3000

func (h *Host) noteUnstored(group uint32, err error) {
	if durable.IsNoRoom(err) {
		if h.unstored == nil {
			h.unstored = unstored{}
		}
		h.unstored[group] = h.ticks
	}
}

func (h *Host) renewUnstored(group uint32) {
	if h.isUnstored(group) {
		h.unstored[group] = h.ticks
	}
}

func (h *Host) isUnstored(group uint32) bool {
	at, failed := h.unstored[group]
	return failed && (h.ticks-at < unstoredTicks || h.receiveOf(group) != nil)
}

// Unstored counts the replicas that cannot catch up, because the disk has no room for their copies.
func (h *Host) Unstored() (count int) {
	for group := range h.unstored {
		if h.isUnstored(group) {
			count++
		}
	}
	return count
}
