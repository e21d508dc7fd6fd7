package cluster

import (
	"net"
	"slices"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// promote gives a wanted learner its vote. Where that alone would leave the group an even number of voters,
// with less to spare than it has now, the same change takes away a second vote or gives one.
func (r *replica) promote(node NodeID, status *consensus.Status, m *move) error {
	c := r.c
	switch {
	case m.voters == 1 && !m.recovered && len(m.want.Voters) >= 3:
		for _, other := range status.Progress {
			if other.Learner && other.CaughtUp && other.Node != node && slices.Contains(m.want.Voters, uint64(other.Node)) {
				return c.host.PromoteBoth(r.group, node, other.Node)
			}
		}
		return consensus.ErrBehind
	case m.voters > 1 && m.voters%2 == 1 && len(m.extra) > 0:
		old := c.predecessor(node, m.extra)
		if c.answeringVoters(status, old) <= m.voters/2 { // The group would need the successor. See placement.relieve.
			return consensus.ErrUnsafe
		}
		return c.host.Swap(r.group, node, old)
	}
	return c.host.Promote(r.group, node)
}

func (c *Cluster) answeringVoters(status *consensus.Status, except NodeID) (count int) {
	for _, member := range status.Members {
		if member.Node != except && c.worth(member) >= useful {
			count++
		}
	}
	return count
}

// predecessor picks the unwanted voter whose place a node takes. Of those with the least worth, it
// prefers one that would fail together with that node. extra is sorted by worth.
func (c *Cluster) predecessor(node NodeID, extra []consensus.Progress) NodeID {
	for _, old := range extra {
		if c.worth(old.Member) == c.worth(extra[0].Member) && shareFate(c.state.Member(uint64(node)), c.state.Member(uint64(old.Node))) {
			return old.Node
		}
	}
	return extra[0].Node
}

func shareFate(a, b *catalog.Member) bool {
	if a == nil || b == nil {
		return false
	}
	hostOfA, _, _ := net.SplitHostPort(a.Addr) // an odd address counts as the unnamed host
	hostOfB, _, _ := net.SplitHostPort(b.Addr)
	return a.Zone != "" && a.Zone == b.Zone || hostOfA == hostOfB
}

// endJoint ends a joint membership. After a swap the old voter goes, unless the plan has since given up its successor.
func (r *replica) endJoint(status *consensus.Status, want *catalog.Group) {
	c := r.c
	var old, successor consensus.Progress
	for _, member := range status.Progress {
		if member.Outgoing {
			old = member
		} else if member.Incoming {
			successor = member
		}
	}
	wanted := func(member consensus.Progress) bool { return slices.Contains(want.Voters, uint64(member.Node)) }
	switch {
	case old.ID == 0:
		_ = c.host.KeepBoth(r.group)
	case !wanted(successor) && (wanted(old) || c.worth(successor.Member) <= c.worth(old.Member)):
		r.dismiss(successor.Node, want.Voters)
	case !wanted(successor), successor.CaughtUp, c.worth(old.Member) == abandoned:
		r.dismiss(old.Node, want.Voters)
	}
}
