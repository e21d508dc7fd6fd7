package placement

import (
	"slices"

	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// replicate gives groups the voters that a restore or a recovery has left them without. A restore waits until there
// are enough nodes for all, and a recovery uses those that there are. lacking reports whether other moves must wait.
func (l *layout) replicate(s *catalog.State, shards []Shard) (changes []catalog.Change, lacking bool) {
	for g, group := range s.Groups {
		switch ids := l.complete(group.Voters, s.Replicas, shards[g], l.bestOfAll); {
		case len(ids) < s.Replicas && s.BaseOf(uint32(g)) == 0:
			return changes, true
		case len(ids) > len(group.Voters):
			changes = append(changes, catalog.Change{Kind: catalog.Retarget, Group: uint32(g), Epoch: group.Epoch, Voters: ids})
		}
	}
	return changes, len(changes) > 0
}

// complete returns the voters with as many more as choose finds, up to this number in all.
func (l *layout) complete(voters []uint64, replicas int, shard Shard, choose func(others []*node, except *node, shard Shard) *node) []uint64 {
	for len(voters) < replicas {
		to := choose(l.lookUp(voters), nil, shard)
		if to == nil {
			break
		}
		to.replicas++
		to.expect(shard.Bytes)
		voters = append(slices.Clip(voters), to.id)
	}
	return voters
}

// Replicate returns only those changes of MoveReplicas that add missing voters.
func Replicate(s *catalog.State, health func(id uint64) Health) []catalog.Change {
	l := newLayout(s.Members, health)
	for g := range s.Groups {
		l.count(&s.Groups[g], Shard{Silent: true})
	}
	changes, _ := l.replicate(s, make([]Shard, len(s.Groups)))
	return changes
}
