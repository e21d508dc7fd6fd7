package consensus

import pb "go.etcd.io/raft/v3/raftpb"

// Release 0.3 accepted a loss in place, which took a group back in time. A folder that the group added in the lost time may still have its replica.
// That replica has committed entries which the group no longer has. And since an ID is an index, the group may give the node
// the same ID again, or a lower one. So across a loss, indexes and IDs prove nothing, and terms decide:
//
//   - A replica that has committed nothing since the loss acknowledges only what it has compared with the leader's log.
//   - It is deleted once the leader shows it another committed history, and the node then gets a snapshot.
//   - What it knows of the members deletes no other replica.

// commitTerm is the term of the last entry that is known to be committed.
func (r *replica) commitTerm() uint64 { return max(r.applied.term, r.log.term(r.state.Commit)) }

// predatesLoss reports whether a loss was accepted between the replica's last commit and this term.
func (r *replica) predatesLoss(term uint64) bool { return LossBetween(r.commitTerm(), term) }

// contradicts reports whether an entry of a leader's log cannot be in one history with those committed here.
func (r *replica) contradicts(e entryID) bool {
	if e.index > r.state.Commit || e.term == 0 {
		return false
	}
	own := r.log.term(e.index)
	return e.term > r.commitTerm() || own != 0 && own != e.term
}

// disprovedBy reports whether an append or an offer shows that the replica is of the lost time.
func (r *replica) disprovedBy(m *message) bool {
	if m.kind != pb.MsgApp && m.kind != msgOffer || m.term < r.state.Term || !r.predatesLoss(m.term) {
		return false
	}
	r.advance()
	if m.kind == pb.MsgApp {
		last := m.lastEntry()
		if first := m.index + 1; first <= r.state.Commit && r.state.Commit < last.index {
			last = entryID{m.entries[r.state.Commit-first].GetTerm(), r.state.Commit}
		}
		return m.to == r.id && (r.contradicts(entryID{m.logTerm, m.index}) || r.contradicts(last))
	}
	offered, err := parseHeader(m.body)
	if m.to < r.id {
		// If the group had kept the entry that added this replica, no later state would list an earlier one.
		return err == nil && r.predatesLoss(offered.Term)
	}
	return err == nil && r.contradicts(entryID{offered.Term, offered.Applied})
}

// suspectsLostTime reports whether the IDs in a message may be those of a time that this replica's group has lost.
// Only a leader's term rules that out, since any replica may learn of a term.
func (r *replica) suspectsLostTime(m *message) bool {
	var term uint64
	if m.isFromLeader() {
		term = m.term
	}
	return LossBetween(term, r.commitTerm())
}

func (m *message) isFromLeader() bool {
	return m.kind == pb.MsgApp || m.kind == pb.MsgHeartbeat || m.kind == msgOffer
}

// lastEntry is where an append ends.
func (m *message) lastEntry() entryID {
	if len(m.entries) == 0 {
		return entryID{m.logTerm, m.index}
	}
	last := m.entries[len(m.entries)-1]
	return entryID{last.GetTerm(), last.GetIndex()}
}

// endsBeforeCommit picks out the appends that Raft would answer with a commit index that they do not vouch for.
func (r *replica) endsBeforeCommit(m *message) bool {
	return m.term == r.state.Term && r.predatesLoss(m.term) && m.lastEntry().index < r.state.Commit
}

// removedBeforeLoss reports whether this node deleted its last replica of the group before a loss that this term follows.
func (h *Host) removedBeforeLoss(group uint32, term uint64) bool {
	state, _ := h.log.State(group)
	return LossBetween(state.Term, term)
}

// appliedLostTime reports whether a heartbeat's response tells of an applied entry that this log does not have.
func (l *leadership) appliedLostTime(m *message) bool {
	return m.logTerm != 0 && LossBetween(m.logTerm, l.term) && (m.index > l.r.log.lastIndex() || l.r.log.term(m.index) > m.logTerm)
}
