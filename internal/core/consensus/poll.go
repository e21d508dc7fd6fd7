package consensus

import "math"

// leaderToCome stands for the leader's ID in the answer of a replica that is electing.
const leaderToCome = math.MaxUint64

// askTicks doubles with each repeat, up to maxBackoff times.
const askTicks = 4

// poll is a question that a replica repeats until its peers' answers are enough, for vouch.go and rejoin.go.
type poll struct {
	r *replica
	// token goes with each ask, and tells its answers from earlier ones.
	token uint64
	// answers are by the ID of their replica.
	answers     map[uint64]answer
	wait, tries int
}

type answer struct {
	node        NodeID
	token, term uint64
	// sound is set if the sender has its replica and is not in doubt.
	sound bool
	// led is set if it has a leader, and electing if it has none but reaches a majority without the asker.
	led, electing bool
	// last is a voter's last entry, or a learner's last committed one.
	last        entryID
	memberships []Membership
	past
}

func readAnswer(from NodeID, m *message, p past) answer {
	return answer{
		node: from, token: m.token, term: m.term, sound: m.flag, last: entryID{m.logTerm, m.index}, past: p,
		led: m.commit != 0 && m.commit != leaderToCome, electing: m.commit == leaderToCome,
	}
}

// backOff sets the wait before the next try.
func (p *poll) backOff() {
	p.wait = askTicks << min(p.tries, maxBackoff)
	p.tries++
}

// due counts a tick, and reports whether it is time for the next try.
func (p *poll) due() bool {
	p.wait--
	return p.wait <= 0
}

// sendAsk also has the member move to the term fence, unless that is zero.
func (p *poll) sendAsk(m Member, fence uint64) {
	r := p.r
	r.host.send(m.Node, message{
		kind: msgAsk, group: r.group, from: r.id, to: m.ID, term: fence, token: p.token,
		index: r.state.Commit, logTerm: r.log.term(r.state.Commit), commit: uint64(r.sumAt(r.state.Commit)),
		body: r.committedLineage().encode(), past: r.host.barePast(),
	})
}
