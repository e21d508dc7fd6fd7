package consensus

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
)

// Vouching brings an old disk up to date from its peers. Beside a used clone, that would overwrite an original which
// has no committed entry of its own to show (forks.go). So answers also tell of their sender's past, and nobody is vouched
// for in a group whose accounts cannot come from one history with a minority of old disks (models/clones.pml):
//
//   - Most voters are proved older (ancestry.go). The clone has witnessed the starts of the other clones.
//   - Most voters are in no doubt, and yet lack an entry that the asker has committed. The clones were of running machines.
//   - Most voters hold an entry in its own term, which commits it though none has saved that, and another has committed something else there.
//
// Only an operator knows which side is real. Nothing of a dispute is saved, so it ends when the clone's node has its own disk.

// past is the body of a msgPast. An answer of release 0.3 has none, and so proves nothing.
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
	return &Dispute{behind, ahead}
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

// outruns reports whether a sound replica lacks the entry at commit, which this one had committed before it asked.
func (r *replica) outruns(a answer, commit uint64) bool {
	return a.sound && a.last.index < commit && !r.predatesLoss(a.term)
}

// lackedByMost returns a dispute if the replica outruns most of these voters.
func (r *replica) lackedByMost(voters Membership, answers []answer, commit uint64) *Dispute {
	return disputeAmong(voters, answers, r.host.config.Self, func(a answer) bool { return r.outruns(a, commit) })
}

// Dispute returns one among the nodes that are reachable now, or nil.
func (h *Host) Dispute() *Dispute {
	for _, r := range h.inOrder() {
		if j := r.rejoining; j != nil {
			if d := j.dispute(); d != nil {
				return d
			}
		}
		if v := r.vouching; v != nil && v.disputed {
			if d := v.dispute(slices.DeleteFunc(v.accounts(), func(a answer) bool { return h.unreachable[a.node] })); d != nil {
				return d
			}
		}
	}
	return nil
}

func (v *vouching) dispute(accounts []answer) *Dispute {
	for _, voters := range v.memberships {
		if d := cmp.Or(findDispute(voters, accounts), v.r.lackedByMost(voters, accounts, v.r.state.Commit)); d != nil {
			return d
		}
	}
	return nil
}

// MayDispute reports whether a node may yet turn out to be behind this one in a dispute. Its disk
// is not known to descend from what was witnessed here, and most voters of one of the groups here are like that, or silent.
// Or a replica does not heed it yet (rejoin.go).
func (h *Host) MayDispute(node NodeID) bool {
	for _, r := range h.inOrder() {
		if m, _ := r.members.On(node); r.ignores(m.ID) {
			return true
		}
	}
	return h.unwitnessed(node) && slices.ContainsFunc(h.inOrder(), func(r *replica) bool {
		return r.members.majority(func(m Member) bool {
			return m.Node != h.config.Self && (h.unwitnessed(m.Node) || h.unreachable[m.Node])
		})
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
