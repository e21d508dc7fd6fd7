package consensus

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
)

// Vouching brings an old disk up to date from its peers. Beside a used clone, that would overwrite an original which
// has no committed entry of its own to show (forks.go). So answers also tell of their sender's past, and nobody is vouched
// for in a group whose accounts show one of these (models/clones.pml):
//
//   - Most voters are proved older (ancestry.go). The clone has witnessed the starts of the other clones.
//   - Most voters are in no doubt, and yet lack an entry that the asker has committed. The clones were of running machines.
//   - Most voters hold an entry in its own term, which commits it though none has saved that, and another has committed something else there.
//   - A disk is proved older, and most voters have neither that proof nor the prover's log. The rehearsal left a node out.
//
// Only an operator knows which side is real. Nothing of a dispute is saved, so it ends when the clone's node has its own disk.
// The last kind also comes of one restored disk beside a node that was down, so the operator may end it with CatchUp.

// past is the body of a msgPast.
type past struct {
	ancestry ancestry
	// witnessed has the last start that the sender has witnessed of the asker, and of the group's other members.
	witnessed map[NodeID]Start
	// lineage goes up to the last entry.
	lineage lineage
}

func (r *replica) past(asker NodeID) past {
	s := &r.host.starts
	p := past{ancestry: s.ancestry, witnessed: map[NodeID]Start{}, lineage: r.lineage(r.log.lastIndex())}
	if s.mending && r.state.Doubt == trusted {
		p.ancestry = ancestry{s.own} // This replica has mended before the node's others.
	}
	for _, node := range append(r.otherNodes(), asker) {
		p.witnessed[node] = s.latest[node].witnessed
	}
	return p
}

// barePast is for asks, and for answers without a replica.
func (h *Host) barePast() []byte { return past{ancestry: h.starts.ancestry}.encode() }

func (p past) encode() []byte {
	b := binary.AppendUvarint(appendBytes(nil, p.lineage.encode()), uint64(len(p.ancestry)))
	for _, start := range p.ancestry {
		b = binary.AppendUvarint(b, uint64(start))
	}
	for _, node := range slices.Sorted(maps.Keys(p.witnessed)) {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(node)), uint64(p.witnessed[node]))
	}
	return b
}

func decodePast(b []byte) past {
	d := decoder{rest: b}
	p := past{lineage: decodeLineage(d.bytes()), witnessed: map[NodeID]Start{}}
	for range min(d.number(), mostAncestors) {
		p.ancestry = append(p.ancestry, Start(d.number()))
	}
	for len(d.rest) > 0 {
		p.witnessed[NodeID(d.number())] = Start(d.number())
	}
	if d.bad {
		return past{}
	}
	return p
}

// Dispute names the nodes of a group in which nobody is vouched for.
type Dispute struct {
	// Behind are most of its voters. They would be overwritten from Ahead, which is the clone if there is one.
	Behind []NodeID
	Ahead  NodeID
	// Older is the node whose disk is proved older, if its restoring would explain the dispute. Otherwise it is zero.
	Older NodeID
}

// rank is highest for the dispute that the operator of this node must hear of first.
func (d *Dispute) rank(self NodeID) int {
	switch {
	case d == nil:
		return 0
	case d.Older == 0:
		return 3
	case d.Older == self:
		return 2
	default:
		return 1
	}
}

// graver returns the one that ranks higher. Either may be nil.
func (h *Host) graver(a, b *Dispute) *Dispute {
	if b.rank(h.config.Self) > a.rank(h.config.Self) {
		return b
	}
	return a
}

// provesOlder reports whether this account shows that another's disk has gone back in time.
func (a answer) provesOlder(other answer) bool { return other.ancestry.lacks(a.witnessed[other.node]) }

// holds reports whether the sender's last entry is at or past this one, in the term that it is still in. A damaged log may only seem so.
func (a answer) holds(e entryID) bool {
	return len(a.ancestry) > 0 && a.term == e.term && a.last.term == e.term && a.last.index >= e.index
}

// disputeAmong returns a dispute if most voters are behind, and the node that is ahead is not one of them.
func disputeAmong(voters Membership, accounts []answer, ahead NodeID, isBehind func(answer) bool) *Dispute {
	var behind []NodeID
	for _, a := range accounts {
		if isBehind(a) {
			behind = append(behind, a.node)
		}
	}
	if slices.Contains(behind, ahead) || !voters.majority(func(m Member) bool { return slices.Contains(behind, m.Node) }) {
		return nil
	}
	return &Dispute{Behind: behind, Ahead: ahead}
}

// findDispute returns nil if there is none among these voters.
func findDispute(voters Membership, accounts []answer) *Dispute {
	var found *Dispute
	check := func(ahead answer, isBehind func(answer) bool) {
		found = cmp.Or(disputeAmong(voters, accounts, ahead.node, isBehind), found)
	}
	for _, ahead := range accounts {
		check(ahead, ahead.provesOlder)
		for _, a := range accounts {
			whole := a.lineage
			if whole.commit = a.last.index; whole.contradicts(ahead.lineage) {
				check(ahead, func(b answer) bool { return b.node != ahead.node && b.holds(a.last) })
			}
		}
	}
	return found
}

// disputeOver returns a dispute if another account proves this one older, and only a minority has that one's history.
func disputeOver(older answer, voters Membership, accounts []answer) *Dispute {
	for _, ahead := range accounts {
		if !ahead.provesOlder(older) {
			continue
		}
		lacksHistory := func(a answer) bool { return a.last.compare(ahead.last) < 0 && !a.provesOlder(older) }
		if d := disputeAmong(voters, accounts, ahead.node, lacksHistory); d != nil {
			d.Older = older.node
			return d
		}
	}
	return nil
}

// outruns reports whether a sound replica lacks the entry at commit, which this one had committed before it asked.
func (r *replica) outruns(a answer, commit uint64) bool {
	return a.sound && a.last.index < commit && !r.predatesLoss(a.term)
}

// lackedByMost returns a dispute if the replica outruns most of these voters.
func (r *replica) lackedByMost(voters Membership, answers []answer, commit uint64) *Dispute {
	return disputeAmong(voters, answers, r.host.config.Self, func(a answer) bool { return r.outruns(a, commit) })
}

// Dispute returns one among the nodes that are reachable now, or nil.
func (h *Host) Dispute() (found *Dispute) {
	for _, r := range h.inOrder() {
		if j := r.rejoining; j != nil {
			found = h.graver(found, j.dispute())
		}
		if v := r.vouching; v != nil && v.disputed {
			found = h.graver(found, v.dispute(slices.DeleteFunc(v.accounts(), func(a answer) bool { return h.unreachable[a.node] })))
		}
	}
	return found
}

func (v *vouching) dispute(accounts []answer) (found *Dispute) {
	h := v.r.host
	for _, voters := range v.memberships {
		found = h.graver(found, cmp.Or(findDispute(voters, accounts), v.r.lackedByMost(voters, accounts, v.r.state.Commit)))
		for _, older := range accounts {
			found = h.graver(found, disputeOver(older, voters, accounts))
		}
	}
	return found
}

// CatchUp is the operator's word that this node's disk was put back to an earlier state, and that what its peers have
// is real. Its ancestry begins anew, so nobody can prove it older any more. Its replicas still wait to be vouched for.
func (h *Host) CatchUp() {
	if s := &h.starts; s.stopAt == 0 {
		s.mending, s.ancestry = true, ancestry{s.own}
		h.recordStart(h.config.Self, s.own, trusted)
	}
}

// MayDispute reports whether a node may yet turn out to be behind this one in a dispute. Either a replica does not heed it
// yet (rejoin.go). Or it is in doubt, and so are most voters of a group here in which some disk may be older.
func (h *Host) MayDispute(node NodeID) bool {
	isInDoubt := func(node NodeID) bool { return h.unwitnessed(node) || h.starts.latest[node].isAsking }
	mayBeOlder := func(m Member) bool {
		return m.Node != h.config.Self && (h.unwitnessed(m.Node) || h.unreachable[m.Node])
	}
	return slices.ContainsFunc(h.inOrder(), func(r *replica) bool {
		member, _ := r.members.On(node)
		return r.ignores(member.ID) || isInDoubt(node) && r.members.countVoters(mayBeOlder) > 0 &&
			r.members.majority(func(m Member) bool { return mayBeOlder(m) || m.Node != h.config.Self && isInDoubt(m.Node) })
	})
}

// A rehearsal may have moved the group's replicas, and its clone would then have the originals delete theirs one
// by one. So a disk that is proved older keeps a removed replica until the group shows that it runs without it.

func (r *replica) mayTellRemoved(node NodeID) bool { return r.leader != 0 || !r.host.unwitnessed(node) }

// believesRemoval is for a replica that the newest membership lacks.
func (v *vouching) believesRemoval() bool {
	accounts := v.accounts()
	return slices.ContainsFunc(accounts, func(a answer) bool {
		return len(a.memberships) > 0 && v.r.removedIn(a.memberships[0]) && (a.sound || !a.provesOlder(accounts[0]))
	})
}
