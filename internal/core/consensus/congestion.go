package consensus

// A congested link delivers, but too late for heartbeats. A group that has a majority without such links treats
// them as broken, so that one slow node does not set its pace. Any other group waits. An election would only have the
// next leader send the same large entry again, and lose its majority in the same way.

const (
	// A link counts as congested for congestedTicks after the last report, and as slow for slowLinkTicks.
	congestedTicks = 25
	slowLinkTicks  = 3000
	// Each report adds slowTicksPerReport to that, up to mostSlowTicks, so that it outlasts the same message's next few hops.
	slowTicksPerReport, mostSlowTicks = 4, 10 * slowLinkTicks
)

// congestion has the ticks until which the link to a node counts as congested, and as slow.
type congestion struct{ until, slowUntil int }

// Congested says that a node's heartbeats are overdue, while messages to or from it are still moving. Call it at each tick
// while that lasts. It reports whether some group must wait for the node, which the caller should then leave reachable.
func (h *Host) Congested(node NodeID) (isNeeded bool) {
	slowUntil := max(h.congestion[node].slowUntil+slowTicksPerReport, h.ticks+slowLinkTicks)
	h.congestion[node] = congestion{h.ticks + congestedTicks, min(slowUntil, h.ticks+mostSlowTicks)}
	for _, r := range h.inOrder() {
		if m, ok := r.members.On(node); ok && !m.Learner && !r.hasPromptMajority() {
			isNeeded = true
		} else if r.leaderNode() == node {
			r.keepTicking()
		}
	}
	return isNeeded
}

// BulkCongested says that the Bulk lane to or from a node is slow but moving, so that no chunk counts as lost yet.
func (h *Host) BulkCongested(node NodeID) {
	for _, s := range h.sending {
		if s.to.Node == node {
			s.silent, s.stalled = 0, 0
		}
	}
	for _, s := range h.receiving {
		if s.from == node {
			s.silent = 0
		}
	}
}

func (h *Host) isCongested(node NodeID) bool { return h.ticks < h.congestion[node].until }

// isCutOff reports whether not even a snapshot, which has its own lane, can reach a node.
func (h *Host) isCutOff(node NodeID) bool { return h.unreachable[node] && !h.isCongested(node) }

func (r *replica) hasPromptMajority() bool {
	return r.members.majority(func(m Member) bool {
		return !r.host.unreachable[m.Node] && r.host.ticks >= r.host.congestion[m.Node].slowUntil
	})
}

// leaderIsOutOfReach reports whether a follower should look for another leader.
func (r *replica) leaderIsOutOfReach() bool {
	node := r.leaderNode()
	return r.host.unreachable[node] || r.host.isCongested(node) && r.hasPromptMajority()
}

// trimRepeat turns an append whose entries may still be on a congested link into the question whether they have arrived.
func (l *leadership) trimRepeat(f *follower, m *message) {
	if len(m.entries) == 0 {
		return
	}
	if last := m.lastEntry(); last.index > f.sent {
		f.sent = last.index
	} else if l.r.host.isCongested(f.Node) {
		m.logTerm, m.index, m.entries = last.term, last.index, nil
	}
}
