package sim

import (
	"slices"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/consensus"
)

// copies follows every group's committed membership, to check after each event that no change
// of members costs a copy. It looks at the replicas themselves, and believes no status or catalog.
type copies struct {
	groups map[uint32]*groupCopies
	// released are the nodes that an operator was told may be wiped.
	released []cluster.NodeID
}

type groupCopies struct {
	// committed is the newest membership that any replica has applied.
	committed consensus.Membership
	// filled are the IDs of the replicas that have had a copy. One that a fault has since taken
	// away still counts, because no leader can know of that at once.
	filled map[uint64]bool
}

func (g *groupCopies) count(m consensus.Membership) (copies int) {
	for _, member := range m.Members {
		if g.filled[member.ID] {
			copies++
		}
	}
	return copies
}

func (s *simulation) checkCopies() {
	changed := false
	for _, v := range slices.Concat(s.servers, s.twins) {
		if v.node == nil {
			continue
		}
		if changes := v.node.Cluster().MembershipChanges(); v.node != v.checkedNode || changes != v.checkedChanges {
			v.checkedNode, v.checkedChanges, changed = v.node, changes, true
		}
	}
	for group := uint32(0); changed && int(group) <= s.shape.shards; group++ { // the last is the catalog's
		s.checkGroupCopies(group)
	}
}

func (s *simulation) checkGroupCopies(group uint32) {
	if s.copies.groups == nil {
		s.copies.groups = map[uint32]*groupCopies{}
	}
	g := s.copies.groups[group]
	if g == nil {
		g = &groupCopies{filled: map[uint64]bool{}}
		s.copies.groups[group] = g
	}
	before := g.committed
	for _, v := range slices.Concat(s.servers, s.twins) {
		if v.node == nil {
			continue
		}
		replica, _ := v.node.Cluster().Replica(group)
		if self, ok := replica.On(v.id); ok {
			g.filled[self.ID] = true
		}
		if replica.Index > g.committed.Index {
			g.committed = replica.Membership
		}
	}
	if recovered := consensus.LossBetween(before.Index, g.committed.Index); recovered || g.committed.Index == before.Index {
		return
	}
	s.counts["memberships checked"]++
	if had, has := g.count(before), g.count(g.committed); has < min(had, s.shape.replicas) {
		s.Failf("group %d went from %d copies to %d: %+v became %+v", group, had, has, before, g.committed)
	}
	s.checkReleased(group)
}

// release notes that an operator was told that no group needs a node, or ever will.
func (s *simulation) release(id cluster.NodeID) {
	s.copies.released = append(s.copies.released, id)
	for group := range uint32(s.shape.shards + 1) {
		s.checkReleased(group)
	}
}

func (s *simulation) checkReleased(group uint32) {
	committed := s.copies.groups[group].committed
	if slices.ContainsFunc(committed.Members, func(m consensus.Member) bool { return slices.Contains(s.copies.released, m.Node) }) {
		s.Failf("an operator was told that one of %v may be wiped, but group %d has %+v", s.copies.released, group, committed)
	}
}
