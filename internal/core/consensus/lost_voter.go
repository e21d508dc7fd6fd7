package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A lost replica does not vote, and gets its snapshot from a leader. One of two voters could
// so never be elected. But where there is no majority without a replica, nothing was committed and nobody
// can be elected without it, and the other's vote proves nothing. So such a candidate takes its
// peer's word that it has no replica for a vote. It commits nothing until the peer has its snapshot.
//
// That rests on the candidate's disk alone. Like any candidate, it has been vouched for, and an
// answer without a replica does not vouch for a disk that is known to be older.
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
// for one that is known to be older, since both may have lost the same entry. That is left to the operator.
func (v *vouching) heeds(answer *message) bool {
	hasReplica := len(answer.body) > 0
	return hasReplica || v.r.state.Doubt != doubtOlder || !slices.ContainsFunc(v.memberships, func(m Membership) bool {
		return m.voters() == 2 && m.votes(v.r.id) && m.votes(answer.from)
	})
}
