package consensus

import (
	"maps"
	"slices"
)

// A clone of a running machine keeps its memory, so it is never in doubt and would never ask. But on its way from a
// rehearsal to the original it loses its majority. So a replica that has lost its majority, or whose process is new, asks
// the other voters before it heeds their Raft messages (models/rejoin.pml). The ask shows up a fork (forks.go), and
// the answers show whether most voters lack what it has committed (disputes.go). It only drops messages, which is always safe.

type rejoining struct {
	r       *replica
	token   uint64
	answers map[uint64]answer
	heeded  map[uint64]bool
	// since is the tick of the last news of a peer.
	since, wait, tries int
}

func (r *replica) rejoin() {
	if r.raft != nil && r.leader == 0 && r.members.voters() > 1 && r.state.Commit > firstIndex {
		r.rejoining = &rejoining{r: r, token: r.host.env.Random(), answers: map[uint64]answer{}, heeded: map[uint64]bool{r.id: true}}
		r.rejoining.askAnew()
	}
}

// ignores reports whether the replica must drop this one's Raft messages for now.
func (r *replica) ignores(id uint64) bool {
	return r.rejoining != nil && !r.rejoining.heeded[id] && r.members.votes(id)
}

func (j *rejoining) askAnew() {
	j.since, j.tries = j.r.host.ticks, 0
	j.ask()
}

func (j *rejoining) ask() {
	j.wait = askTicks << min(j.tries, maxBackoff)
	j.tries++
	for _, m := range j.r.members.Members {
		if j.r.ignores(m.ID) {
			j.r.ask(m, j.token, 0)
		}
	}
}

func (j *rejoining) tick() {
	if j.wait--; j.wait <= 0 {
		j.ask()
	}
	j.decide()
}

func (j *rejoining) receive(from NodeID, m *message) {
	j.answers[m.from] = readAnswer(from, m)
	j.decide()
}

// awaits reports whether a voter's answer is still to be expected.
func (j *rejoining) awaits(m Member) bool {
	_, answered := j.answers[m.ID]
	return !answered && j.r.ignores(m.ID) && !j.r.host.unreachable[m.Node] && j.r.host.ticks < j.since+fenceTicks
}

// decide heeds a voter that lags only if it needs this replica to have a leader at all, and most others do not lag too.
func (j *rejoining) decide() {
	r, before, couldRun := j.r, len(j.heeded), j.r.majorityReachable()
	mayLag := r.members.countVoters(j.awaits) == 0 && j.dispute() == nil
	for id, a := range j.answers {
		if !r.outruns(a) || mayLag && !a.led {
			j.heeded[id] = true
		}
	}
	if len(j.heeded) > before {
		r.speakUp()
	}
	if !couldRun && r.majorityReachable() {
		r.runSoon()
	}
}

func (j *rejoining) dispute() *Dispute {
	answers := slices.DeleteFunc(slices.Collect(maps.Values(j.answers)), func(a answer) bool { return j.r.host.unreachable[a.node] })
	return j.r.lackedByMost(j.r.knownMemberships()[0], answers)
}

// suspects reports whether a node may yet turn out to lack what this replica has committed, with most others.
func (j *rejoining) suspects(node NodeID) bool {
	m, _ := j.r.members.On(node)
	_, answered := j.answers[m.ID]
	return j.r.ignores(m.ID) && (answered || j.awaits(m) || j.r.host.unreachable[node])
}
