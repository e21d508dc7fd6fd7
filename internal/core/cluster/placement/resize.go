package placement

import (
	"slices"

	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// resize returns the voters with which a group has the wanted number, or nil if it should stay as it is for now.
func (l *layout) resize(group *catalog.Group, shard Shard, wanted int) []uint64 {
	switch {
	case len(group.Voters) < wanted:
		return l.grow(group, shard, wanted)
	case len(group.Voters) > wanted:
		return l.shrink(group, shard.Leader, wanted)
	}
	return nil
}

// grow leaves a group to its repair first, and waits until there are nodes with room for all its new voters.
func (l *layout) grow(group *catalog.Group, shard Shard, wanted int) []uint64 {
	voters, places := l.lookUp(group.Voters), len(group.Voters)
	for _, n := range l.nodes {
		if n.takes && n.mayHold(shard) && !slices.Contains(voters, n) {
			places++
		}
	}
	isBusy := func(n *node) bool { return !n.up || !n.keeps || n.arriving >= maxArriving }
	if group.Moving() || places < wanted || slices.ContainsFunc(voters, isBusy) {
		return nil
	}
	ids := l.complete(group.Voters, wanted, shard, l.bestWithRoom)
	for _, n := range l.lookUp(ids) {
		n.arriving++
	}
	return ids
}

// shrink waits unless all the voters that stay are up.
func (l *layout) shrink(group *catalog.Group, leader uint64, wanted int) []uint64 {
	voters := l.lookUp(group.Voters)
	// Of two voters, the one with the higher rank goes first.
	rank := func(place int) []int {
		n := voters[place]
		return []int{
			oneIf(!n.up), oneIf(!n.keeps), oneIf(n.damaged), oneIf(n.lacksRoom), oneIf(!group.SettledOn(n.id)),
			n.crowding(without(voters, place)), oneIf(n.id != leader), n.replicas,
		}
	}
	var leaving []*node
	for len(voters) > wanted {
		first := 0
		for place := range voters {
			if slices.Compare(rank(place), rank(first)) > 0 {
				first = place
			}
		}
		leaving, voters = append(leaving, voters[first]), without(voters, first)
	}
	if slices.ContainsFunc(voters, func(n *node) bool { return !n.up }) {
		return nil
	}
	for _, n := range leaving {
		n.replicas--
	}
	return slices.DeleteFunc(slices.Clone(group.Voters), func(id uint64) bool { return slices.Contains(leaving, l.byID[id]) })
}

// keepSound is for a group that is losing voters. If one that was to stay has become sick, a sound one stays in its place.
func (l *layout) keepSound(group *catalog.Group, _ Shard, voters []*node) (place int, to *node) {
	place = slices.IndexFunc(voters, (*node).isSick)
	if place < 0 || len(group.Settled.Replicas) <= len(voters) {
		return 0, nil
	}
	return place, l.leavingVoter(group, func(n *node) bool { return !n.isSick() })
}

func (n *node) isSick() bool { return n.damaged || n.lacksRoom }

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
