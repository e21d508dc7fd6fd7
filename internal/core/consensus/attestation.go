package consensus

// A read is safe once a majority has been in the leader's term at some time after the
// read began, because no later leader can have been elected before it began. Confirm
// learns that from a round of heartbeats. But a read that comes from a follower's node
// can bring that follower's word with it, and of three voters that is all the leader needs.

// TermAttestation says that a replica had not gone past Term at some moment. The zero value says nothing.
type TermAttestation struct {
	Replica, Term uint64
	// IsHearsay is set if the leader's node has not heard it from the replica's. A third node may not know
	// that the process has been superseded, so the leader then compares Start with the latest that it knows.
	IsHearsay bool
	Start     Start
}

// AttestTerm speaks for the local replica of a group, as of now.
func (h *Host) AttestTerm(group uint32) TermAttestation {
	r := h.replicas[group]
	if r == nil || r.raft == nil || r.removed || r.state.Doubt != trusted {
		return TermAttestation{}
	}
	// Raft may be in a later term, but nothing of that leaves before state has it.
	return TermAttestation{Replica: r.id, Term: r.state.Term, Start: h.starts.own}
}

// ConfirmedBy implements Group.
func (r *replica) ConfirmedBy(a TermAttestation) bool {
	attests := func(m Member) bool { return m.ID == a.Replica && (!a.IsHearsay || a.Start == r.host.StartOf(m.Node)) }
	return r.leads() && a.Term == r.leadership.term && len(r.log.changes) == 0 &&
		r.members.majority(func(m Member) bool { return m.ID == r.id || attests(m) })
}
