package recovery

import (
	"slices"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// hasForgotten reports whether some node remembers a move or a leader of a group that none of these replicas knows of. That happens
// when most of its disks have gone back in time, and a former voter has vouched for them. The group then has
// a leader, but the nodes that remember never follow it.
func (s *Survey) hasForgotten(group uint32, replicas []consensus.Holding) bool {
	settled := s.Catalog.Groups[group].Settled
	wasRemoved := func(m consensus.Member) bool {
		r := s.Node(uint64(m.Node))
		return r != nil && m.ID <= r.Removed[group] ||
			m.ID <= settled.Index && !slices.Contains(settled.Replicas, catalog.Replica{ID: m.ID, Node: uint64(m.Node)})
	}
	var ledIn uint64
	for _, r := range s.Nodes {
		ledIn = max(ledIn, r.LeaderTerms[group])
	}
	knowsMoves := func(o consensus.Holding) bool {
		last := o.Memberships[len(o.Memberships)-1]
		return last.Index >= settled.Index && !slices.ContainsFunc(last.Members, wasRemoved)
	}
	knowsLeaders := func(o consensus.Holding) bool { return o.Term >= ledIn }
	return !slices.ContainsFunc(replicas, knowsMoves) || !slices.ContainsFunc(replicas, knowsLeaders)
}
