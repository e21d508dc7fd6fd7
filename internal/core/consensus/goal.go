package consensus

// A voter that has missed entries holds up every commit that needs it, until it has them all. A
// heartbeat does not tell it so, since it has no commit index past the follower's log. So the
// leader's heartbeats to a follower that may be behind come after a goal, until it answers one: any of them
// may be the first to reach it after a restart. Only readiness depends on it.

func (l *leadership) tellGoal(f *follower) {
	if r := l.r; !f.hasGoal && f.match < r.state.Commit {
		r.send(message{kind: msgGoal, to: f.ID, term: l.term, commit: r.state.Commit})
	}
}

// noteGoal takes the first commit index that a leader tells of, or a later one that it sends as a goal.
func (r *replica) noteGoal(m *message) {
	if m.term > r.goal.term || m.term == r.goal.term && m.kind == msgGoal {
		r.goal = entryID{m.term, m.commit}
	}
}

// Behind reports whether the group has a voter here that has heard from no leader, or
// has yet to apply entries that were committed when its leader found it. Until then it cannot take over, and
// replaying fills its node's loop. Having them is enough while the store can take no more.
func (h *Host) Behind(group uint32) bool {
	r := h.replicas[group]
	if r == nil || !r.members.votes(r.id) {
		return false
	}
	reached := r.applied.index
	if h.checkpoints.failing {
		reached = r.log.lastIndex()
	}
	return r.leader == 0 || r.goal.term >= r.state.Term && reached < r.goal.index
}
