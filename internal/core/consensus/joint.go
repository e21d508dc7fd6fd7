package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// One vote at a time, the way from three voters to three others leads through four or two, and the way
// from one to three through two. In each of those, a loss that three voters survive stops the group for good.
// So two votes change in one entry, which makes the membership joint: a majority is then one of the old voters
// and one of the new. The voters that stay are such a majority, whatever becomes of the one that comes and
// the one that goes (models/vouch_members.pml).
//
// The next change ends the joint membership, and no other is made before it. After a Swap it removes either
// of the two, so the old voter keeps its copy until its successor has proved itself.

// Joint reports whether a majority must be one of the old voters and one of the new.
func (m Membership) Joint() bool {
	return slices.ContainsFunc(m.Members, func(member Member) bool { return member.Incoming })
}

// Swap proposes to give a vote to successor's learner, which must have caught up, in place of
// old's. Remove of either of the two ends the joint membership.
func (h *Host) Swap(group uint32, successor, old NodeID) error {
	return h.proposeChange(group, change{kind: pb.ConfChangeAddNode, node: successor, partner: old})
}

// PromoteBoth proposes to give votes to two learners, which must have caught up. KeepBoth ends the joint membership.
func (h *Host) PromoteBoth(group uint32, first, second NodeID) error {
	return h.proposeChange(group, change{kind: pb.ConfChangeAddNode, node: first, partner: second})
}

// KeepBoth proposes to end the joint membership that PromoteBoth began.
func (h *Host) KeepBoth(group uint32) error {
	return h.proposeChange(group, change{kind: pb.ConfChangeUpdateNode, node: h.config.Self})
}

// entering is Membership.with for a promotion that has a partner.
func (m Membership) entering(c change) (next Membership, id uint64) {
	promoted, _ := m.On(c.node)
	partner, ok := m.On(c.partner)
	if !promoted.Learner || !ok || partner == promoted {
		return m, 0
	}
	next = Membership{Index: c.index, Members: slices.Clone(m.Members)}
	for i, member := range next.Members {
		if member == promoted || member == partner {
			next.Members[i] = Member{ID: member.ID, Node: member.Node, Incoming: member.Learner, Outgoing: !member.Learner}
		}
	}
	return next, promoted.ID
}

// ending is Membership.with for a joint membership.
func (m Membership) ending(c change) (next Membership, id uint64) {
	named, _ := m.On(c.node)
	_, swaps := m.find(func(member Member) bool { return member.Outgoing })
	removes := swaps && c.kind == pb.ConfChangeRemoveNode && (named.Incoming || named.Outgoing)
	if !removes && (swaps || c.kind != pb.ConfChangeUpdateNode || named.ID == 0) {
		return m, 0
	}
	next = Membership{Index: c.index}
	for _, member := range m.Members {
		if member != named || !removes {
			next.Members = append(next.Members, Member{ID: member.ID, Node: member.Node, Learner: member.Learner})
		}
	}
	return next, named.ID
}

// enterJoint tells Raft of the joint membership that the replica has just applied.
func (r *replica) enterJoint() {
	enter := &pb.ConfChangeV2{Transition: pb.ConfChangeTransitionJointExplicit.Enum()}
	for _, m := range r.members.Members {
		if m.Incoming {
			enter.Changes = append(enter.Changes, &pb.ConfChangeSingle{Type: pb.ConfChangeAddNode.Enum(), NodeId: &m.ID})
		} else if m.Outgoing {
			enter.Changes = append(enter.Changes, &pb.ConfChangeSingle{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: &m.ID})
		}
	}
	r.raft.ApplyConfChange(enter)
}

// leaveJoint tells Raft that the replica has just applied the end of joint. Raft leaves only for the new
// voters, so the way back to the old ones leads through those. A leader would commit with them on that way.
func (r *replica) leaveJoint(joint Membership) {
	old, swapped := joint.find(func(m Member) bool { return m.Outgoing })
	if !swapped || !r.members.votes(old.ID) {
		r.raft.ApplyConfChange(&pb.ConfChangeV2{})
		return
	}
	r.advance()
	if r.leadership != nil {
		r.resign()
	}
	successor, _ := joint.find(func(m Member) bool { return m.Incoming })
	r.raft.ApplyConfChange(&pb.ConfChangeV2{})
	r.raft.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeAddNode.Enum(), NodeId: &old.ID})
	r.raft.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: &successor.ID})
}
