package identity

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// An earlier release's folder has no record by which to tell a copy, and an upgrade is what people rehearse. So such folders
// found a branch too, if they all start together. But nothing says that they are copies, so they
// do not keep a shard waiting for a dead node: after gatherPatience they stay in their branch.
//
// None may stay while the chair counts it as a founder. So each says whether it still may, and gives that up for good
// once any of them has seen all. A restart gives it up too, since the node may have said so before.

const gatherPatience = 5 * time.Second

// endsGathering reports whether one of this node's groups could have served for gatherPatience, and no more copies have come.
func (s *settler) endsGathering() bool {
	if !s.mayStay || s.g.node.Awake()-s.lastArrival < gatherPatience {
		return false
	}
	present, inDoubt := s.present(), s.g.node.Host().Unvouched() > 0
	return slices.ContainsFunc(s.state.Groups, func(group catalog.Group) bool {
		here := countVoters(group, present)
		return group.Holds(uint64(s.g.me.ID)) && (here == len(group.Voters) || 2*here > len(group.Voters) && !inDoubt)
	})
}

func (s *settler) noteComplete(complete bool) {
	if complete {
		s.mayStay, s.complete = false, true
	}
}
