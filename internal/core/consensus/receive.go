package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Receive takes what another Host sent, without the headroom, and keeps it. The
// caller has checked that it is from this cluster and for this NodeID, and from the sender's
// latest start.
func (h *Host) Receive(from NodeID, msg []byte) {
	h.Heard(from)
	d := openPacket(msg)
	for m := d.next(); m != nil && h.err == nil; m = d.next() {
		h.receive(from, m)
	}
	if d.bad {
		h.stats.BadMessages++
		if count := h.stats.BadMessages; count&(count-1) == 0 {
			h.config.Log.Warn("dropped a packet that cannot be decoded", "node", from, "bytes", len(msg), "so_far", count)
		}
	}
}

func (h *Host) receive(from NodeID, m *message) {
	var p past
	tellsPast := m.kind == msgAsk || m.kind == msgAnswer
	if tellsPast {
		p = decodePast(m.past)
		h.checkLineage(from, m, p)
	}
	if h.Shuns(from) {
		return
	}
	// A replica that has mended before its node's others answers with one start. That must not
	// end the proof that the disk is older, which the groups of those others still need.
	if m.kind == msgAsk || m.kind == msgAnswer && len(p.ancestry) != 1 {
		h.witnessIfDescended(from, p.ancestry)
	}
	switch m.kind {
	case msgPing:
		h.send(from, m.reply(msgPong))
		return
	case msgPong:
		if m.token == 0 {
			h.ponged(from)
		} else {
			h.receivePong(from, m)
		}
		return
	case msgStarts:
		h.receiveStarts(m)
		return
	case msgChunk:
		h.receiveChunk(from, m)
		return
	case msgChunkAck:
		h.receiveChunkAck(m)
		return
	case msgOffer:
		h.offered[m.group] = true
	}
	r := h.awake(m.group)
	switch {
	case r != nil && r.id < m.to && (r.vouching != nil || r.leader != 0) && !m.isFromLeader():
		// The sender may be a used clone, so the replica stays until a leader says the same.
		if m.kind == msgAsk {
			h.answerEmpty(from, m)
		}
	case r != nil && r.id < m.to:
		// The group has given this node a newer replica, so it has removed this one.
		if !r.suspectsLostTime(m) {
			r.remove()
		}
	case r != nil && r.disprovedBy(m):
		h.config.Log.Warn("a replica is of the time that an accepted loss gave up; it is replaced", "group", r.group)
		r.remove()
	case r != nil && r.id == m.to:
		r.receive(from, m, p)
	case r == nil && m.kind == msgOffer:
		h.receiveOffer(from, m)
	case h.storeBusy[m.group]:
	case m.kind == msgAsk && r == nil && !h.wasRemoved(m.group, m.to):
		h.answerEmpty(from, m)
		h.answerIfLost(from, m)
	case m.kind == pb.MsgHeartbeat || m.kind == pb.MsgApp || m.kind == msgHello,
		h.lost[m.group] && (m.kind == pb.MsgPreVote || m.kind == pb.MsgVote):
		missing := m.reply(msgMissing)
		missing.term = m.term
		h.send(from, missing)
	}
}

// receive takes a message for this replica. p is the past that came with it, if any.
func (r *replica) receive(from NodeID, m *message, p past) {
	if m.kind == msgRemoved {
		if m.logTerm == 0 || !LossBetween(m.logTerm, r.state.Term) {
			r.remove()
		}
		return
	}
	if r.removed || r.raft == nil && r.vouching == nil {
		return
	}
	if _, ok := r.members.byID(m.from); !ok {
		if m.from <= r.applied.index && !LossBetween(r.applied.term, m.term) {
			// The entry that added it has been applied here, and so has its removal.
			if r.mayTellRemoved(from) {
				r.tellRemovedOnceConfirmed(from, m.from)
			}
			return
		}
		r.meet(Member{ID: m.from, Node: from}, m)
	}
	if (m.kind == msgAsk || m.kind == msgHello) && m.from == r.leader && r.leadership == nil {
		// A leader sends neither, so it has restarted.
		r.loseLeader()
	}
	switch {
	case m.kind == msgAsk:
		r.answer(from, m)
	case m.kind == msgAnswer && r.rejoining != nil && r.rejoining.asked(m):
		r.rejoining.receive(from, m, p)
	case m.kind == msgAnswer && r.vouching != nil && r.vouching.heeds(m):
		r.vouching.receive(from, m, p)
	case m.kind == msgAnswer && r.recheck != nil && r.recheck.heeds(m):
		r.recheck.receive(from, m, p)
	case m.kind == msgLostAnswer:
		r.receiveLostAnswer(from, m)
	case r.raft != nil && !r.ignores(m.from):
		r.receiveRaft(from, m)
	}
}

// meet notes where to answer a leader or candidate that was added by an entry
// that this replica has yet to apply.
func (r *replica) meet(stranger Member, m *message) {
	leads := m.isFromLeader()
	runs := m.kind == pb.MsgVote || m.kind == pb.MsgPreVote
	// One in an earlier term may be the only one that can lead, and nobody else may be left to tell it the term.
	// So it is ignored only if a later leader is known. A replica that awaits vouching cannot tell
	// anyone of its higher term, so it asks them all the same.
	superseded := r.leader != 0 || m.term < r.log.last().term
	stale := m.term < r.state.Term && superseded && r.vouching == nil
	if r.stranger == stranger || stale || !leads && !runs {
		return
	}
	if runs && r.leader != 0 && r.leader == r.stranger.ID {
		return
	}
	r.stranger = stranger
	r.host.peers, r.membersChanged = nil, true
	r.touch()
}

func (r *replica) receiveRaft(from NodeID, m *message) {
	if m.term == 0 {
		r.host.stats.BadMessages++
		return
	}
	switch m.kind {
	case pb.MsgApp:
		r.noteGoal(m)
		if r.predatesLoss(m.term) {
			r.raiseTerm(m.term)
		}
		if r.endsBeforeCommit(m) {
			r.afterSync(func() { r.send(message{kind: pb.MsgAppResp, to: m.from, term: m.term, index: m.lastEntry().index}) })
		} else if len(m.entries) == 0 || !r.host.diskIsBehind() {
			r.stepFromLeader(m)
		}
	case pb.MsgHeartbeat:
		r.receiveHeartbeat(m)
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		l := r.leadership
		current := l != nil && l.term == m.term
		if !current || !l.repeatsTooSoon(m) {
			r.step(m.toRaft())
		}
		if current {
			l.heard(m)
		}
	case pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgTimeoutNow:
		r.advance()
		r.countStandIn(m)
		if r.admitElectionMessage(from, m) {
			r.step(m.toRaft())
		}
	case msgOffer:
		r.host.receiveOffer(from, m)
	case msgWant:
		r.host.receiveWant(from, m)
	case msgSupply:
		r.host.receiveSupply(m)
	case msgGoal:
		r.noteGoal(m)
	case msgHello, msgResigned, msgMissing, msgLost:
		r.advance()
		r.receiveNotice(from, m)
	}
}

func (r *replica) stepFromLeader(m *message) {
	if m.term >= r.state.Term {
		r.allHave = m.token
	}
	r.step(m.toRaft())
}

// receiveHeartbeat checks the leader's idea of this replica's log before Raft acts
// on it. After a disk has gone back in time, the entries that the heartbeat would
// commit may be missing, or may be others that were overwritten since.
func (r *replica) receiveHeartbeat(m *message) {
	intact := m.index <= r.state.Commit || m.index <= r.log.lastIndex() && (m.logTerm == 0 || m.logTerm == r.log.term(m.index))
	if !intact && m.term >= r.state.Term {
		r.send(message{kind: msgLost, to: m.from, term: m.term})
		return
	}
	r.stepFromLeader(m)
}

func (r *replica) receiveNotice(from NodeID, m *message) {
	l := r.leadership
	switch {
	case l != nil && m.kind == msgHello:
		if f := l.follower(m.from); f != nil {
			f.hasGoal = false
		}
		l.beatSoon()
	case l != nil && m.kind == msgMissing && m.term == l.term:
		l.heardMissing(m.from)
	case l != nil && m.kind == msgLost && m.term == l.term:
		// Raft never lowers its record of what a follower has, but a new term starts without one.
		r.host.config.Log.Warn("a replica has lost entries that it had acknowledged; it gets them again", "group", r.group, "node", from)
		r.resign()
	case m.kind == msgMissing && (r.role == raft.StatePreCandidate || r.role == raft.StateCandidate):
		r.runWithout(m)
	case l == nil && m.kind == msgHello && m.flag:
		r.host.send(from, message{kind: msgResigned, group: r.group, from: r.id, to: m.from, term: r.state.Term})
	case l == nil && m.from == r.leader && m.term >= r.state.Term && (m.kind == msgResigned || m.kind == msgMissing):
		r.loseLeader()
	}
}
