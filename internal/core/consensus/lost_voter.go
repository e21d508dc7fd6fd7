package consensus

import (
	"cmp"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/core/wal"
)

// A lost replica does not vote, and gets its snapshot from a leader. One of two voters could
// so never be elected. But where there is no majority without a replica, nothing was committed and nobody
// can be elected without it, and the other's vote proves nothing. So such a candidate takes its
// peer's word that it has no replica for a vote. It commits nothing until the peer has its snapshot.
//
// That rests on the candidate's disk alone. Like any candidate, it has been vouched for, and an
// answer without a replica does not vouch for a disk that is known to be older. But a lost replica
// remembers where its log ended, and a log that is as up to date has all that the two committed.
//
// If its log ends with a promotion, the lost replica and the promoted one may have gone on without it.
// It then needs the promoted one's vote, which it counts in place of the lost one's.

// standIn is a learner whose vote counts for a lost voter's.
type standIn struct{ learner, voter uint64 }

// needsOneOf reports whether every majority, of the members and of those that the log may yet bring, has one of these replicas.
func (r *replica) needsOneOf(ids ...uint64) bool {
	return !slices.ContainsFunc(append(r.knownMemberships(), r.members), func(m Membership) bool {
		return m.majority(func(member Member) bool { return !slices.Contains(ids, member.ID) })
	})
}

// runWithout is given a voter's msgMissing, which may answer a request for its vote.
func (r *replica) runWithout(m *message) {
	ask, grant, term := pb.MsgVote, pb.MsgVoteResp, r.state.Term
	if r.role == raft.StatePreCandidate {
		ask, grant, term = pb.MsgPreVote, pb.MsgPreVoteResp, term+1
	}
	if m.term != term || r.stateless() || r.election.yielded || !r.members.votes(m.from) {
		return
	}
	if r.needsOneOf(r.id) {
		r.step((&message{kind: grant, from: m.from, to: r.id, term: term}).toRaft())
		return
	}
	learner, ok := r.members.find(func(member Member) bool { return member.Learner && r.needsOneOf(r.id, member.ID) })
	if last := r.log.last(); ok && !r.members.majority(func(member Member) bool { return member.ID != r.id }) {
		r.election.standIn = standIn{learner.ID, m.from}
		r.afterSync(func() { r.send(message{kind: ask, to: learner.ID, term: term, logTerm: last.term, index: last.index}) })
	}
}

// countStandIn makes a stand-in's answer that of the voter for which it stands.
func (r *replica) countStandIn(m *message) {
	s := r.election.standIn
	if m.from == s.learner && (m.kind == pb.MsgVoteResp || m.kind == pb.MsgPreVoteResp) && !r.members.votes(s.learner) && r.needsOneOf(r.id, s.learner) {
		m.from = s.voter
	}
}

// outlastsMissing reports whether a leader stays although this follower has no replica. No other
// could send the snapshot, which may take longer than quorumTicks.
func (l *leadership) outlastsMissing(f *follower) bool {
	return !l.r.members.majority(func(m Member) bool { return m.ID != f.ID })
}

// heeds reports whether an answer counts. Of two voters, one that has no replica must not vouch
// for one that is known to be older, since both may have lost the same entry. A msgLostAnswer may rule that out.
func (v *vouching) heeds(answer *message) bool {
	hasReplica := len(answer.body) > 0
	return hasReplica || v.r.state.Doubt != doubtOlder || !slices.ContainsFunc(v.memberships, func(m Membership) bool {
		return m.voters() == 2 && m.votes(v.r.id) && m.votes(answer.from)
	})
}

// lastAtMost returns the last entry of a damaged log with this latest State, or a later one. l may be nil.
func (l *foundLog) lastAtMost(state wal.State) entryID {
	bound := entryID{state.Term, state.Last}
	if l != nil && (l.lastIndex() == state.Last && !l.beforeGap || l.last().compare(bound) > 0) {
		return l.last()
	}
	return bound
}

// answerIfLost tells a replica in doubt where the log of the one that it asks for ended, if that is lost.
func (h *Host) answerIfLost(to NodeID, ask *message) {
	state, _ := h.log.State(ask.group)
	if !h.lost[ask.group] || state.Replica != ask.to || state.Last == math.MaxUint64 {
		return
	}
	reply := ask.reply(msgLostAnswer)
	reply.term, reply.logTerm, reply.index = state.Term, state.Commit, state.Last-lostLog
	h.whenDurable(h.starts.written, func() { h.send(to, reply) })
}

// receiveLostAnswer counts it only if this log is as up to date, since nobody may have the entries that it lacks.
func (r *replica) receiveLostAnswer(from NodeID, m *message) {
	if v := cmp.Or(r.vouching, r.recheck); v != nil && r.log.last().compare(entryID{m.logTerm, m.index}) >= 0 {
		v.receive(from, m, past{})
	}
}
