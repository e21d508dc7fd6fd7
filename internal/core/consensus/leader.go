package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A leader sends heartbeats only until every reachable follower has applied its whole
// log and no read is open. Each heartbeat makes Raft repeat whatever was lost, so a
// group never falls quiet with work undone.
const (
	beatTicks = 5
	// answerTicks is how long a follower may be silent and still count as caught up.
	answerTicks = 15
	// quorumTicks is how long a leader lasts when a majority's nodes are reachable
	// but their replicas do not answer.
	quorumTicks = 100
	// maxUnappliedBytes bounds a group's proposals in progress.
	maxUnappliedBytes = 64 << 20
)

// leadership is a replica's state for one term as leader.
type leadership struct {
	r         *replica
	term      uint64
	followers []*follower
	sinceBeat int
	// commits is the commit index at the last few heartbeats, oldest first.
	commits [3]uint64
	// lasts is the log's last index at the last two.
	lasts          [2]uint64
	unappliedBytes int
	reads          reads
	transfer       transfer
}

// follower is what a leader knows of another member.
type follower struct {
	Member
	match, applied uint64
	// sent is the last entry that has gone to it since its last refusal.
	sent uint64
	// silent counts ticks without an answer, while the group is not quiet.
	silent int
	// owed is set until the last heartbeat is answered.
	owed bool
	// hasGoal is cleared when it may have restarted; see goal.go.
	hasGoal bool
	// doubtful is set while a restart would have it vouched for, or forget its members. It must not become a voter
	// then: with a dead voter beside it, too few sound ones would be left to do that.
	doubtful bool
	// stateless is set while it needs a snapshot although it has the log; see repair.go.
	stateless bool
	// lacksBase is set once it has refused a partial snapshot for good; see kept_base.go.
	lacksBase bool
	// stuckUntil is the tick until which its disk counts as stuck.
	stuckUntil int
	// held is an append without entries. The next append makes it needless, so it
	// waits for a tick, which halves the messages of a lone proposal.
	held *message
	// queued counts appends in catchup.go's queue, the last of which follows queuedIndex.
	queued      int
	queuedIndex uint64
	// probed is set while Raft looks for the end of the follower's log. See repeatsTooSoon.
	probed   bool
	repeatAt int
	// missing counts the node's answers that it has no such replica.
	missing  int
	snapshot *snapshotSend
	// snapshotIndex is of the last snapshot sent, until the follower has caught up.
	snapshotIndex uint64
}

func (r *replica) beginLeadership() {
	commit := r.state.Commit
	r.leadership = &leadership{r: r, term: r.state.Term, commits: [3]uint64{commit, commit, commit}}
	r.leadership.followMembers()
	r.host.stats.Elections++
	r.host.config.Log.Debug("elected", "group", r.group, "term", r.state.Term)
}

func (r *replica) endLeadership() {
	if l := r.leadership; l != nil {
		r.leadership = nil
		for _, f := range l.followers {
			r.host.endSend(f.snapshot)
		}
	}
}

// followMembers brings followers into line with the membership.
func (l *leadership) followMembers() {
	r := l.r
	var followers []*follower
	for _, m := range r.members.Members {
		if m.ID == r.id {
			continue
		}
		f := l.follower(m.ID)
		if f == nil {
			f = &follower{}
		}
		f.Member = m
		followers = append(followers, f)
	}
	for _, f := range l.followers {
		if !slices.Contains(followers, f) {
			r.host.endSend(f.snapshot)
			r.tellRemoved(f.Node, f.ID)
		}
	}
	l.followers = followers
	l.beatSoon()
}

func (l *leadership) follower(id uint64) *follower {
	for _, f := range l.followers {
		if f.ID == id {
			return f
		}
	}
	return nil
}

// Propose implements Group.
func (r *replica) Propose(data []byte) bool {
	// Raft copies data but does not promise to, so the tests overwrite all that they propose.
	if len(data) > MaxEntryBytes {
		panic("consensus: a proposal is larger than MaxEntryBytes")
	}
	return r.leads() && r.leadership.unappliedBytes <= maxUnappliedBytes && !r.host.diskIsBehind() && r.proposeAtAnyLoad(data)
}

func (r *replica) proposeAtAnyLoad(data []byte) bool {
	if !r.leads() || r.host.stopped() || r.votersChanging() || r.raft.Propose(data) != nil {
		return false
	}
	r.leadership.unappliedBytes += len(data)
	r.host.stats.Proposals++
	r.touch()
	r.keepTicking()
	return true
}

// replicate sends one of Raft's appends or heartbeats.
func (l *leadership) replicate(m message) {
	r, f := l.r, l.follower(m.to)
	if f == nil {
		return
	}
	m.token = r.allHave
	l.trimRepeat(f, &m)
	switch {
	case m.kind == pb.MsgHeartbeat:
		l.tellGoal(f)
		m.flag = true
		m.index, m.logTerm = f.match, r.log.term(f.match)
		if m.logTerm == 0 {
			m.commit = 0 // The follower could not check it.
		}
		r.host.send(f.Node, m)
	case len(m.entries) == 0 && len(r.log.changes) == 0 && l.transfer.to == 0:
		held := m
		f.held = &held
		r.keepTicking()
	case f.queued > 0 || len(m.entries) > 0 && slices.ContainsFunc(m.entries, onDisk):
		f.held = nil
		r.host.queueCatchup(r, f, m)
	default:
		f.held = nil
		r.host.send(f.Node, m)
	}
}

// laggingEntries is more than a follower that keeps up is ever behind the commit index.
const laggingEntries = 32

// repeatsTooSoon picks out the heartbeat responses that Raft must not see. Raft answers each
// one from a follower that is behind by building its next append again, and a follower that
// thaws answers thousands of reads' heartbeats at once. One a tick is enough.
func (l *leadership) repeatsTooSoon(m *message) bool {
	f := l.follower(m.from)
	if m.kind != pb.MsgHeartbeatResp || f == nil || !f.probed && f.match+laggingEntries >= l.r.state.Commit {
		return false
	}
	tooSoon := f.repeatAt > l.r.host.ticks
	f.repeatAt = l.r.host.ticks + 1
	return tooSoon
}

// heard notes a follower's response.
func (l *leadership) heard(m *message) {
	r, f := l.r, l.follower(m.from)
	if f == nil {
		return
	}
	f.silent, f.missing = 0, 0
	if m.kind == pb.MsgAppResp {
		f.probed = m.flag
		if m.flag {
			f.sent = 0
		} else {
			f.match = max(f.match, m.index)
		}
		return
	}
	f.doubtful, f.stateless = m.token == inDoubt || m.token == lacksState, m.token == lacksState
	f.applied, f.owed, f.stuckUntil, f.hasGoal = m.index, false, 0, true
	if l.appliedLostTime(m) {
		f.applied = 0
	}
	if m.flag {
		f.stuckUntil = r.host.ticks + recoveryTicks
	}
	if f.applied > f.match && f.applied <= r.log.lastIndex() {
		// What a replica has applied is committed and on its disk. This is how the
		// leader learns of an installed snapshot.
		f.match = f.applied
		// Raft would go on from there, and no longer find out that the follower's log reaches this one's.
		if f.match >= r.log.base.index {
			r.step((&message{kind: pb.MsgAppResp, from: f.ID, to: r.id, term: l.term, index: f.match}).toRaft())
		}
	}
	l.checkSnapshotNeed(f)
}

func (l *leadership) peerChanged(id uint64) {
	if f := l.follower(id); f != nil {
		f.applied, f.silent, f.probed, f.hasGoal = 0, 0, true, false
		if !l.r.host.isCongested(f.Node) {
			l.r.host.endSend(f.snapshot)
		}
		l.r.raft.ReportUnreachable(id)
		l.r.touch()
	}
	if !l.r.majorityReachable() {
		l.r.resign()
		return
	}
	l.beatSoon()
}

// beatSoon has the next tick send a heartbeat.
func (l *leadership) beatSoon() {
	l.sinceBeat = beatTicks
	l.r.keepTicking()
}

func (l *leadership) tick() (active bool) {
	r := l.r
	for _, f := range l.followers {
		f.silent++
		if f.held != nil && f.queued == 0 {
			r.host.send(f.Node, *f.held)
			f.held = nil
		}
	}
	l.tickTransfer()
	if l.handOverIfStateless(); r.leadership != l {
		return true
	}
	if !r.members.majority(func(m Member) bool {
		return m.ID == r.id || !r.host.unreachable[m.Node] && (l.follower(m.ID).silent < quorumTicks || r.host.isCongested(m.Node))
	}) {
		r.resign()
		return true
	}
	if l.sinceBeat < beatTicks && l.quiet() {
		for _, f := range l.followers {
			f.silent = 0
		}
		l.commits = [3]uint64{r.state.Commit, r.state.Commit, r.state.Commit}
		r.evictApplied()
		return false
	}
	l.sinceBeat++
	if l.sinceBeat >= beatTicks {
		l.sinceBeat = 0
		l.commits = [3]uint64{l.commits[1], l.commits[2], r.state.Commit}
		l.lasts = [2]uint64{l.lasts[1], r.log.lastIndex()}
		r.allHave = l.allHave()
		r.stepLocal(pb.MsgBeat, 0)
		for _, f := range l.followers {
			f.owed = true
		}
	}
	return true
}

func (l *leadership) quiet() bool {
	r := l.r
	last := r.log.lastIndex()
	return r.applied.index == last && l.reads.idle() && l.transfer.to == 0 && r.allHave == l.allHave() &&
		!slices.ContainsFunc(l.followers, func(f *follower) bool {
			return !r.host.unreachable[f.Node] && (f.applied < last || f.owed || f.doubtful)
		})
}

// allHave is the index after which some member may still need the log.
func (l *leadership) allHave() uint64 {
	index := l.r.stable
	for _, f := range l.followers {
		known := f.match
		if f.Learner { // A voter's old store counts until its snapshot has arrived; see kept.go.
			known = max(known, f.snapshotIndex)
		}
		if known > 0 {
			index = min(index, known)
		} else {
			index = min(index, l.r.allHave)
		}
	}
	return index
}

func (l *leadership) answers(f *follower) bool {
	return !l.r.host.unreachable[f.Node] && f.silent < answerTicks && f.missing == 0
}

func (l *leadership) caughtUp(f *follower) bool {
	return l.answers(f) && !f.doubtful && l.r.host.ticks >= f.stuckUntil && f.match > 0 && f.applied >= l.commits[0]
}

func (l *leadership) busy() bool { return l.transfer.to != 0 || len(l.r.log.changes) > 0 }

func (l *leadership) progress() []Progress {
	progress := make([]Progress, len(l.r.members.Members))
	for i, m := range l.r.members.Members {
		progress[i] = Progress{Member: m, Match: l.r.stable, CaughtUp: true}
		if f := l.follower(m.ID); f != nil {
			progress[i] = Progress{Member: m, Match: f.match, CaughtUp: l.caughtUp(f), Snapshot: f.snapshot != nil || f.missing > 0 || f.stateless}
		}
	}
	return progress
}
