package consensus

// A read is safe once a majority has been in the leader's term at some time after the
// read began, because no later leader can have been elected before it began. Confirm
// learns that from a round of heartbeats. But a read that comes from a follower's node
// can bring that follower's word with it, and of three voters that is all the leader needs.

// TermAttestation says that a replica had not gone past Term at some moment. The zero value says nothing.
type TermAttestation struct{ Replica, Term uint64 }

// AttestTerm speaks for the local replica of a group, as of now.
func (h *Host) AttestTerm(group uint32) TermAttestation {
	r := h.replicas[group]
	if r == nil || r.raft == nil || r.removed || r.state.Doubt != trusted {
		return TermAttestation{}
	}
	// Raft may be in a later term, but nothing of that leaves before state has it.
	return TermAttestation{r.id, r.state.Term}
}

// ConfirmedBy implements Group.
func (r *replica) ConfirmedBy(a TermAttestation) bool {
	return r.leads() && a.Term == r.leadership.term && len(r.log.changes) == 0 &&
		r.members.majority(func(m Member) bool { return m.ID == r.id || m.ID == a.Replica })
}
