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

// mayShare reports whether a node may be given a replica for the sake of an even spread. Disks that all have
// little room, as on one machine, still share the replicas while none gets short.
func (n *node) mayShare(from *node, shard Shard) bool {
	return n.mayFit(shard) || from.room.isKnown() && !from.room.Fits(0) && n.room.Spare-shard.Bytes >= n.room.Reserve/4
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
		to, crowding := l.bestOf(others, func(n *node) bool { return n != from && n.room.Fits(shard.Bytes) })
		if to != nil && (from.full || crowding <= from.crowding(others)) {
			return place, to
		}
	}
	return 0, nil
}
