package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Elections start on news, not on a timer: the leader's node became unreachable or
// restarted, or the leader resigned. Every survivor then asks for pre-votes at once.
// One that still has a leader ignores the request, so a lone mistake deposes nobody.
// When two requests cross, the replica with the lesser log, or of equal logs the
// lower rank, yields, so the first round rarely splits. Timers only repeat what got lost.
// None of this bears on safety, except the two rules marked as vouching's.
const (
	// The waits before another try, each doubled per try up to maxBackoff times and
	// lengthened at random by up to as much again.
	preVoteTicks = 4
	voteTicks    = 15
	maxBackoff   = 3
	// ballotTicks is the wait, never doubled, of a candidate and its voters while nothing has gone
	// wrong. Votes wait for disks, and trying again too soon would depose the winner.
	ballotTicks = 75
	// firstLeaderTicks is the head start of a new group's first member.
	firstLeaderTicks = 75
	// contestedTries is how often a replica insists on its rank. After that it may
	// be the one that cannot reach a majority.
	contestedTries = 5
)

type election struct {
	// wait is the ticks until the next try.
	wait, tries int
	// yielded is set while the replica backs another's campaign.
	yielded bool
	// invited is set while it campaigns because its leader has asked it to take over.
	invited bool
	standIn standIn
}

func (r *replica) backOff(ticks int) {
	ticks <<= min(max(r.election.tries-2, 0), maxBackoff)
	r.election.wait = ticks + int(r.host.env.Random()%uint64(ticks))
	r.keepTicking()
}

// awaitBallot gives a round of votes its time.
func (r *replica) awaitBallot() {
	r.election.wait = ballotTicks + int(r.host.env.Random()%voteTicks)
	r.keepTicking()
}

// doubtBallot shortens that time, because votes are split or may have been lost.
func (r *replica) doubtBallot() {
	if wait := r.election.wait; r.role == raft.StateCandidate {
		r.backOff(voteTicks)
		r.election.wait = min(r.election.wait, wait)
	}
}

// awaitFirstLeader is called when Raft starts. A leader, if there is one, answers the hello.
func (r *replica) awaitFirstLeader() {
	r.election = election{}
	r.speakUp()
	switch unused := r.log.lastIndex() == firstIndex; {
	case r.members.voters() == 1 || unused && r.id == 1:
		r.campaign()
	case unused:
		r.backOff(firstLeaderTicks)
	default:
		r.backOff(preVoteTicks)
	}
}

// speakUp makes a quiet group correct this replica's beliefs.
func (r *replica) speakUp() {
	switch {
	case r.raft == nil:
	case r.leadership != nil:
		r.leadership.beatSoon()
	case r.leader != 0:
		r.send(message{kind: msgHello, to: r.leader, term: r.state.Term, flag: true})
	default:
		r.tellOthers(message{kind: msgHello, term: r.state.Term})
	}
}

func (r *replica) tellOthers(m message) {
	for _, member := range r.members.Members {
		m.to = member.ID
		if m.to != r.id {
			r.send(m)
		}
	}
}

// roleChanged follows a change of Raft's role, term or leader.
func (r *replica) roleChanged() {
	if r.leader != 0 && r.rejoining != nil {
		r.rejoining.foundLeader()
	}
	if l := r.leadership; l != nil && (r.role != raft.StateLeader || l.term != r.state.Term) {
		r.endLeadership()
		if !r.election.yielded {
			r.backOff(voteTicks)
		}
	}
	switch {
	case r.role == raft.StateLeader:
		if r.leadership == nil && !r.election.invited && r.hadLeader() {
			r.host.stats.UnplannedElections++
		}
		r.election = election{}
		if r.leadership == nil {
			r.beginLeadership()
		}
	case r.role == raft.StateCandidate:
		r.awaitBallot()
	case r.leader != 0 && !r.leaderIsOutOfReach():
		r.election = election{}
	case r.election.wait == 0:
		r.backOff(voteTicks)
	}
	r.keepTicking()
}

// hadLeader reports whether the log shows a leader of an earlier term.
func (r *replica) hadLeader() bool {
	return r.log.lastIndex() > firstIndex && r.log.term(firstIndex+1) != r.state.Term
}

func (r *replica) tickElection() bool {
	if r.leader != 0 && !r.leaderIsOutOfReach() {
		return false
	}
	// A round does not time out while it waits for this node's own disk.
	if r.election.wait > 0 && r.written <= r.host.delivered {
		r.election.wait--
	}
	if r.election.wait == 0 {
		r.loseLeader()
	}
	return true
}

func (r *replica) loseLeader() {
	r.forgetLeader()
	r.campaign()
}

func (r *replica) forgetLeader() {
	_ = r.raft.ForgetLeader() // It fails only on a message that cannot be stepped.
	r.touch()
	r.advance()
}

func (r *replica) campaign() {
	r.election.tries++
	r.election.yielded, r.election.invited = false, false
	r.backOff(preVoteTicks)
	if r.mayCampaign() {
		_ = r.raft.Campaign()
		r.touch()
	} else if r.election.tries > 1 {
		r.speakUp()
		r.recheckFloor()
	}
}

func (r *replica) mayCampaign() bool {
	self, _ := r.members.byID(r.id)
	return !self.Learner && !r.leaving && r.log.last().compare(r.floor) >= 0 && r.majorityReachable() &&
		r.host.log.WaitedTicks() < stuckTicks && (!r.stateless() || r.election.tries > r.roundsToLeave())
}

func (r *replica) majorityReachable() bool {
	return r.members.majority(func(m Member) bool { return !r.host.unreachable[m.Node] && !r.ignores(m.ID) })
}

// peerChanged reacts to news of a member's node: lost if it is unreachable or has
// restarted, and otherwise it is reachable again.
func (r *replica) peerChanged(node NodeID, id uint64, lost bool) {
	r.advance()
	switch {
	case r.vouching != nil:
		r.vouching.ask()
	case r.raft == nil:
	case r.leadership != nil:
		r.leadership.peerChanged(id)
	case lost && r.leaderNode() == node:
		r.loseLeader()
	case r.role == raft.StateCandidate:
		r.doubtBallot()
	case r.leader == 0 && r.log.lastIndex() > firstIndex:
		r.runSoon()
	case r.leader == 0 && r.id == 1:
		r.election.tries = 0
		r.backOff(preVoteTicks)
	}
	if j := r.rejoining; j != nil {
		j.since = r.host.ticks
		j.askAnew()
	}
}

func (r *replica) runSoon() {
	r.election.tries = 0
	r.backOff(1)
}

// resign ends a leadership, and starts an election in which this replica may run.
func (r *replica) resign() {
	r.tellOthers(message{kind: msgResigned, term: r.state.Term})
	r.raiseTerm(r.state.Term + 1)
	r.campaign()
}

// admitElectionMessage reports whether Raft should see m.
func (r *replica) admitElectionMessage(from NodeID, m *message) bool {
	switch m.kind {
	case pb.MsgTimeoutNow:
		r.election.invited = r.mayCampaign()
		return r.election.invited
	case pb.MsgPreVoteResp:
		// Vouching's rule: a grant counts only for the term that it was given for.
		return m.flag || !r.election.yielded && m.term == r.state.Term+1
	case pb.MsgVoteResp:
		if m.flag && m.term == r.state.Term {
			r.doubtBallot()
		}
		return true
	}
	if r.leadership != nil && m.kind == pb.MsgPreVote {
		r.leadership.beatSoon()
		return false
	}
	if r.leadership == nil && r.leader != 0 && m.term > r.state.Term &&
		(r.leader == m.from || r.leaderIsOutOfReach()) {
		r.forgetLeader()
	}
	theirs := entryID{m.logTerm, m.index}
	if m.kind == pb.MsgPreVote {
		return r.admitPreVote(from, m, theirs)
	}
	if theirs.compare(r.floor) < 0 {
		return false
	}
	if m.term >= r.state.Term && theirs.compare(r.log.last()) >= 0 && r.role != raft.StateCandidate {
		r.election.yielded = true
		r.awaitBallot()
	}
	return true
}

func (r *replica) admitPreVote(from NodeID, m *message, theirs entryID) bool {
	if m.term <= r.state.Term {
		return true // Raft's refusal tells the sender the term.
	}
	if r.leader != 0 {
		r.speakUp() // The leader's replica may be gone from a node that is still there.
		return false
	}
	if _, member := r.members.On(from); member && r.host.unreachable[from] {
		return false
	}
	// Vouching's rule: nobody runs for a term until a majority has reached the one before.
	r.raiseTerm(m.term - 1)
	order := theirs.compare(r.log.last())
	if order == 0 && r.role == raft.StatePreCandidate && r.rank(r.id) > r.rank(m.from) {
		order = -1
	}
	switch e := &r.election; {
	case e.yielded || r.role == raft.StateCandidate:
	case order < 0 && e.tries < contestedTries && r.mayCampaign():
		// The sender may have ignored this replica's request while it still had a leader.
		r.campaign()
		return false
	case theirs.compare(r.log.last()) >= 0:
		e.yielded = true
		r.backOff(preVoteTicks)
	}
	return theirs.compare(r.floor) >= 0
}

// rank breaks ties differently in each group, which spreads the new leaders.
func (r *replica) rank(id uint64) uint64 {
	x := (id + uint64(r.group)<<32) * 0x9e3779b97f4a7c15
	return (x ^ x>>32) * 0x9e3779b97f4a7c15
}
