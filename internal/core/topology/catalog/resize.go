package catalog

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// fewestToResize is the smallest group that outlives a node. A smaller one would stop if a new voter failed.
const fewestToResize = 3

// WantedReplicas is how many replicas each group is to have. Replicas is lower until all have got them.
func (s *State) WantedReplicas() int { return cmp.Or(s.GrowingTo, s.Replicas) }

// Resizing counts the groups that have yet to settle with the wanted number of replicas.
func (s *State) Resizing() (count int) {
	for i := range s.Groups {
		if g := &s.Groups[i]; len(g.Voters) != s.WantedReplicas() || len(g.Settled.Replicas) != s.WantedReplicas() {
			count++
		}
	}
	return count
}

func (s *State) setReplicas(wanted int) *errcode.Error {
	switch nodes := s.StorageNodes(); {
	case wanted == s.WantedReplicas():
	case wanted < fewestToResize || wanted > limits.Replicas:
		return errcode.New(errcode.Invalid, "a running cluster can change to between %d and %d replicas, not %d", fewestToResize, limits.Replicas, wanted)
	case s.Replicas < fewestToResize:
		return errcode.New(errcode.Invalid, "a cluster with fewer than %d replicas cannot change their number; take a backup, and restore it with --replicas", fewestToResize)
	case wanted <= s.Replicas:
		s.Replicas, s.GrowingTo = wanted, 0
	case nodes < wanted:
		return errcode.New(errcode.Invalid, "%d replicas need as many nodes, and only %d may hold any; add nodes first", wanted, nodes)
	default:
		s.GrowingTo = wanted
	}
	return nil
}

// endGrowth raises Replicas once every group has that many.
func (s *State) endGrowth() {
	isShort := func(g Group) bool { return min(len(g.Voters), len(g.Settled.Replicas)) < s.GrowingTo }
	if s.GrowingTo != 0 && !slices.ContainsFunc(s.Groups, isShort) {
		s.Replicas, s.GrowingTo = s.GrowingTo, 0
	}
}
