package consensus

import "github.com/shardline/shardline/internal/core/threshold"

// Callers wait for the entries of the groups that this node leads, and nobody waits for the others.
// So each kind has a queue, and a busy node sends its leaders' answers before it applies as a follower.
//
// One Flush applies a slice of each queue, so that neither a busy group nor a replica that catches up
// holds back the next turn for long. A turn can take in far more than the least slice, so a queue's
// slice doubles at each tick that finds it was never empty since the last.
const (
	leastLedSlice      = 64 << 10
	leastFollowedSlice = 8 << 10
	mostApplySlice     = 2 << 20
	// applyEntryCost is counted for each entry besides its data.
	applyEntryCost = 128
)

// Applying longApplyBytes takes longer than sending a turn's messages twice.
var longApplyBytes = threshold.Of(4<<10, 256)

// applyQueue is replicas that have committed entries to apply.
type applyQueue struct {
	replicas []*replica
	// sliceBytes is what the slice has grown to, and emptied says that the queue was empty since the last tick.
	sliceBytes int
	emptied    bool
}

func (q *applyQueue) tick(leastSlice int) {
	if q.emptied {
		q.sliceBytes /= 2
	} else {
		q.sliceBytes *= 2
	}
	q.sliceBytes, q.emptied = min(max(q.sliceBytes, leastSlice), mostApplySlice), false
}

// isLong reports whether messages should leave before the queue's entries are applied.
func (q *applyQueue) isLong() bool {
	size := 0
	for _, r := range q.replicas {
		for _, batch := range r.toApply {
			for _, e := range batch.entries {
				size += len(e.Data) + applyEntryCost
				if size >= longApplyBytes {
					return true
				}
			}
		}
	}
	return false
}

// applySlice gives a queue's replicas their turns in order.
func (h *Host) applySlice(q *applyQueue, leastSlice int) {
	budget := max(q.sliceBytes, leastSlice)
	for len(q.replicas) > 0 && budget > 0 && h.err == nil && !h.engine.Backlogged() {
		r := q.replicas[0]
		q.replicas[0] = nil
		q.replicas = q.replicas[1:]
		r.applyNext(&budget)
		r.isApplying = false
		r.wantApply()
	}
	q.emptied = q.emptied || len(q.replicas) == 0
}

func (h *Host) applyCommitted() {
	h.applySlice(&h.led, leastLedSlice)
	if !h.followersHeld {
		h.applySlice(&h.followed, leastFollowedSlice)
	}
}

// canApply reports whether the next Flush would apply something.
func (h *Host) canApply() bool {
	return (len(h.led.replicas) > 0 || len(h.followed.replicas) > 0 && !h.followersHeld) && !h.engine.Backlogged()
}

// HoldFollowers says whether Flush leaves the entries of followers unapplied. A Flush without that must follow.
func (h *Host) HoldFollowers(held bool) { h.followersHeld = held }

// FollowersHaveEntries reports whether it would make a difference to hold the followers.
func (h *Host) FollowersHaveEntries() bool { return len(h.followed.replicas) > 0 }
