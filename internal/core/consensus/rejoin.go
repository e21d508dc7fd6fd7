package consensus

import (
	"maps"
	"slices"
)

// A clone of a running machine keeps its memory, so it is never in doubt. If it is suspended on its way from a rehearsal
// to the originals, it does not even miss a heartbeat. But it cannot keep a connection. So a replica exchanges no Raft
// messages over a new connection until it has shown that it brings no other history (models/rejoin.pml).
//
// A connection is trusted once most voters have confirmed the replica since it was made. Over a trusted connection, a voter
// does so by answering a ping, which shows that the replica has not been moved. Over another, it must hold what the replica has
// committed. The ask for that shows up a fork (forks.go), and if most voters lack those entries, there is a dispute (disputes.go).
//
// A bare majority may be unable to confirm anything until it has a leader. So a replica without one also heeds
// single voters, on their answers. All of this only drops messages, which is always safe.

// rejoining lasts while a replica has connections that it does not trust.
type rejoining struct {
	// Each new connection raises the token by one.
	poll
	untrusted []*connection
	// pongs are the tokens of the voters' last ones.
	pongs map[uint64]uint64
	// since is the tick of the last news of a peer.
	since int
}

type connection struct {
	node NodeID
	// token and commit are the poll's and the replica's as of its making. No reply to an earlier token counts for it.
	token, commit uint64
	// heeded is set if it is used for an election, though it is not trusted yet.
	heeded bool
	// removed is a replica on that node which is to be told of its removal, or zero.
	removed uint64
}

// Disconnected says that a connection with a node broke or could not be made. It must
// be called before any message passes over the one that takes its place.
func (h *Host) Disconnected(node NodeID) { h.disconnected[node] = true }

// Heard says that a message has come from a node, as Receive does too.
func (h *Host) Heard(node NodeID) {
	if !h.disconnected[node] {
		return
	}
	delete(h.disconnected, node)
	for _, r := range h.inOrder() {
		if _, member := r.members.On(node); (member || r.untrusted(node) != nil) && r.mayBeClone() {
			r.distrust(node)
			r.rejoining.askAnew()
		}
	}
}

// mayBeClone reports whether the replica takes part in its group, with a history that others could lack.
func (r *replica) mayBeClone() bool {
	return r.raft != nil && r.state.Commit > firstIndex && r.members.voters() > 1
}

// rejoin is for a new process, all of whose connections are new.
func (r *replica) rejoin() {
	if !r.mayBeClone() {
		return
	}
	for _, node := range r.otherNodes() {
		r.distrust(node)
	}
	r.rejoining.askAnew()
}

func (r *replica) distrust(node NodeID) *connection {
	if r.rejoining == nil {
		p := poll{r: r, token: r.host.env.Random() >> 1, answers: map[uint64]answer{}}
		r.rejoining = &rejoining{poll: p, pongs: map[uint64]uint64{}, since: r.host.ticks}
		r.keepTicking()
	}
	j, c := r.rejoining, r.untrusted(node)
	if c == nil {
		c = new(connection)
		j.untrusted = append(j.untrusted, c)
	}
	j.token++
	*c = connection{node: node, token: j.token, commit: r.state.Commit}
	return c
}

// untrusted returns nil unless the replica has such a connection with the node.
func (r *replica) untrusted(node NodeID) *connection {
	if j := r.rejoining; j != nil {
		for _, c := range j.untrusted {
			if c.node == node {
				return c
			}
		}
	}
	return nil
}

// ignores reports whether no Raft message may pass between the replica and this member for now. Only
// a leader ignores learners, since another replica may have missed their promotion, and need them.
func (r *replica) ignores(id uint64) bool {
	m, member := r.members.byID(id)
	if c := r.untrusted(m.Node); !r.host.disconnected[m.Node] && (c == nil || c.heeded) {
		return false
	}
	return member && (!m.Learner || r.leadership != nil) && r.mayBeClone()
}

// withholds reports whether m is a Raft message to a member that its replica ignores.
func (h *Host) withholds(m *message) bool {
	r := h.replicas[m.group]
	return m.kind < msgHello && r != nil && r.ignores(m.to)
}

// tellRemovedOnceConfirmed is for a former member that still speaks. Its removal may be only a rehearsal's.
func (r *replica) tellRemovedOnceConfirmed(node NodeID, id uint64) {
	switch c := r.untrusted(node); {
	case !r.mayBeClone():
		r.tellRemoved(node, id)
	case c != nil:
		c.removed = id
	default:
		r.distrust(node).removed = id
		r.rejoining.askAnew()
	}
}

func (j *rejoining) askAnew() {
	j.tries = 0
	j.ask()
}

// ask tries pings alone at first, if they can be enough. They are small, and wait for no disk.
func (j *rejoining) ask() {
	r := j.r
	needsAnswers := j.tries > 0 || !r.majorityReachable()
	if needsAnswers && r.leader != 0 {
		r.speakUp() // The leader's replica may be gone from a node that is still there.
	}
	j.backOff()
	for _, m := range r.members.Members {
		switch {
		case m.ID == r.id || m.Learner:
		case r.untrusted(m.Node) == nil:
			r.send(message{kind: msgPing, to: m.ID, token: j.token})
		case needsAnswers:
			j.sendAsk(m, 0)
		}
	}
}

func (j *rejoining) tick() {
	if r := j.r; j.due() {
		if r.ignores(r.leader) {
			r.loseLeader() // It would not hear that this one has gone.
		}
		j.ask()
	}
	j.decide()
}

// asked reports whether a reply counts for some connection.
func (j *rejoining) asked(m *message) bool {
	return m.token <= j.token && slices.ContainsFunc(j.untrusted, func(c *connection) bool { return c.token <= m.token })
}

func (j *rejoining) receive(from NodeID, m *message, p past) {
	j.answers[m.from] = readAnswer(from, m, p)
	j.decide()
}

func (h *Host) receivePong(from NodeID, m *message) {
	if r := h.replicas[m.group]; r != nil && r.rejoining != nil && r.rejoining.asked(m) && r.untrusted(from) == nil {
		r.rejoining.pongs[m.from] = m.token
		r.rejoining.decide()
	}
}

// confirms reports whether a voter has confirmed the replica since c was made.
func (j *rejoining) confirms(m Member, c *connection) bool {
	a := j.answers[m.ID]
	return m.ID == j.r.id || j.pongs[m.ID] >= c.token || a.token >= c.token && a.sound && a.last.index >= c.commit
}

func (j *rejoining) answerOver(c *connection) answer {
	voter, _ := j.r.members.On(c.node)
	return j.answers[voter.ID]
}

// mayHeed takes a voter that lags only if it needs this replica to have a leader at all, and no other reply is to be expected.
func (j *rejoining) mayHeed(c *connection) bool {
	r, a := j.r, j.answerOver(c)
	if r.leader != 0 || a.token < c.token {
		return false
	}
	awaited := r.members.countVoters(func(m Member) bool { return j.awaits(m, c) && (a.electing || !r.host.unreachable[m.Node]) })
	return !r.outruns(a, c.commit) || !a.led && awaited == 0
}

// awaits reports whether a voter has yet to reply for c, and still has time for that.
func (j *rejoining) awaits(m Member, c *connection) bool {
	return m.ID != j.r.id && max(j.answers[m.ID].token, j.pongs[m.ID]) < c.token && j.r.host.ticks < j.since+fenceTicks
}

func (j *rejoining) decide() {
	r, couldRun := j.r, j.r.majorityReachable()
	heedsMore := j.trust(func(c *connection) bool {
		return r.members.majority(func(m Member) bool { return j.confirms(m, c) })
	})
	for _, c := range j.untrusted {
		if j.disputeOn(c) != nil && r.outruns(j.answerOver(c), c.commit) {
			c.heeded = false
		} else if !c.heeded && j.mayHeed(c) {
			c.heeded, heedsMore = true, true
		}
	}
	if heedsMore {
		r.speakUp()
	}
	if !couldRun && r.leader == 0 && r.majorityReachable() {
		r.runSoon()
	}
}

// foundLeader trusts the connections over which the group may have elected it.
func (j *rejoining) foundLeader() { j.trust(func(c *connection) bool { return c.heeded }) }

// trust reports whether it has picked any connection. The rejoining ends with the last.
func (j *rejoining) trust(picks func(*connection) bool) bool {
	before := len(j.untrusted)
	j.untrusted = slices.DeleteFunc(j.untrusted, func(c *connection) bool {
		picked := picks(c)
		if picked && c.removed != 0 {
			j.r.tellRemoved(c.node, c.removed)
		}
		return picked
	})
	if len(j.untrusted) == 0 {
		j.r.rejoining = nil
	}
	return len(j.untrusted) < before
}

func (j *rejoining) disputeOn(c *connection) *Dispute {
	r := j.r
	answers := slices.DeleteFunc(slices.Collect(maps.Values(j.answers)), func(a answer) bool { return a.token < c.token || r.host.unreachable[a.node] })
	return r.lackedByMost(r.knownMemberships()[0], answers, c.commit)
}

func (j *rejoining) dispute() *Dispute {
	for _, c := range j.untrusted {
		if d := j.disputeOn(c); d != nil {
			return d
		}
	}
	return nil
}
