package placement

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// A node whose disk is short of room gives up replicas, largest first, until it will have room again. That begins
// well before the disk refuses writes. A replica goes only where it fits, so a cluster that is full everywhere moves
// nothing, and one that has left does not come back to fill the same disk. See journal/storage/a-full-server.md.

// Room is what a member's disk can take. It is zero if the member has not said, as those of release 0.5 do not.
type Room struct {
	// Spare is the free space above the mark at which the disk is short of room, and is negative below that.
	Spare int64
	// Reserve is what the disk keeps for taking tuples out.
	Reserve int64
}

func (r Room) isKnown() bool { return r.Reserve > 0 }

// Short reports whether the disk is short of room.
func (r Room) Short() bool { return r.Spare < 0 }

// Fits reports whether a replica would leave the disk a reserve's worth of growth before it is short of room.
func (r Room) Fits(bytes int64) bool { return r.isKnown() && r.Spare-bytes >= r.Reserve }

// mayFit gives a member that has not said the benefit of the doubt.
func (n *node) mayFit(shard Shard) bool { return !n.room.isKnown() || n.room.Fits(shard.Bytes) }

// mayHold reports whether a replica would leave the disk any margin. No node gets one with less, unless the group lacks a copy.
func (n *node) mayHold(shard Shard) bool {
	return !n.lacksRoom && (!n.room.isKnown() || n.room.Spare-shard.Bytes >= n.room.Reserve/4)
}

// bestWithRoom returns the node to put beside others, or nil if none may hold the replica. Of equally crowded ones, it prefers those that it fits well.
func (l *layout) bestWithRoom(others []*node, except *node, shard Shard) *node {
	to, crowding := l.bestOf(others, func(n *node) bool { return n != except && n.mayHold(shard) })
	if roomy, c := l.bestOf(others, func(n *node) bool { return n != except && n.mayHold(shard) && n.mayFit(shard) }); roomy != nil && c <= crowding {
		return roomy
	}
	return to
}

// bestOfAll is bestWithRoom for a group that lacks a copy, for which any node that takes the replica is better than none.
func (l *layout) bestOfAll(others []*node, except *node, shard Shard) *node {
	to := l.bestWithRoom(others, except, shard)
	if to == nil {
		to, _ = l.bestOf(others, func(n *node) bool { return n != except })
	}
	return to
}

// mayShare reports whether a node may be given a replica for the sake of an even spread. Disks that all have
// little room, as on one machine, still share the replicas while none gets short.
func (n *node) mayShare(from *node, shard Shard) bool {
	return n.mayHold(shard) && (n.mayFit(shard) || from.room.isKnown() && !from.room.Fits(0))
}

// expectMove counts a move that is under way as if it had ended.
func (l *layout) expectMove(group *catalog.Group, bytes int64, underWay bool) {
	for _, n := range l.lookUp(group.Voters) {
		if group.Moving() && !group.SettledOn(n.id) {
			n.expect(bytes)
		}
	}
	for _, n := range l.lookUp(group.Leaving) {
		if underWay {
			n.expect(-bytes)
		}
	}
}

func (n *node) expect(bytes int64) {
	if n.room.isKnown() {
		n.room.Spare -= bytes
	}
}

func largestFirst(order []int, shards []Shard) []int {
	order = slices.Clone(order)
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(shards[b].Bytes, shards[a].Bytes) })
	return order
}

// makeRoom takes a replica off a disk that is short of room. It joins others in their zone or on their host only once that disk refuses writes.
func (l *layout) makeRoom(group *catalog.Group, shard Shard, voters []*node) (place int, to *node) {
	if shard.Bytes == 0 || !isAtRest(group, voters) {
		return 0, nil
	}
	for place, from := range voters {
		// While the disk still takes writes, there is time to move at the pace of a join.
		if !from.staysShort || !from.room.Short() || from.leaving >= maxLeaving || !from.full && !from.mayGiveUp(shard) {
			continue
		}
		others := without(voters, place)
		to, crowding := l.bestOf(others, func(n *node) bool { return n != from && n.mayHold(shard) && n.room.Fits(shard.Bytes) })
		if to != nil && (from.full || crowding <= from.crowding(others)) {
			return place, to
		}
	}
	return 0, nil
}

// giveUp ends a move whose target has run out of room, since the shard would refuse writes for as long as that holds a copy.
// The replica stays where it was if it can, and otherwise goes to a node with room.
func (l *layout) giveUp(group *catalog.Group, shard Shard, voters []*node) (place int, to *node) {
	place = slices.IndexFunc(voters, func(n *node) bool { return n.up && n.lacksRoom && !group.SettledOn(n.id) })
	if place < 0 {
		return 0, nil
	}
	source := l.leavingVoter(group, func(*node) bool { return true })
	if source != nil && !source.lacksRoom {
		return place, source
	}
	return place, cmp.Or(l.bestWithRoom(without(voters, place), voters[place], shard), source)
}

// leavingVoter returns an admitted node that has the group's data and could keep it, or nil.
func (l *layout) leavingVoter(group *catalog.Group, admits func(*node) bool) *node {
	for _, n := range l.lookUp(group.Leaving) {
		if n.up && n.keeps && group.SettledOn(n.id) && admits(n) {
			return n
		}
	}
	return nil
}
