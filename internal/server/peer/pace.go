package peer

import (
	"sync"
	"time"
)

// In a large cluster many nodes may need many new connections at once. If all were
// dialled together, the handshakes would starve each other past their deadline, be thrown
// away and start again, and the heartbeats between them would starve too. So a node's first
// links, which lead to the nodes that it shares shards with, are dialled at once, and the
// rest take turns. A node with very many connections is also slower to give one up.
const (
	promptLinks = 32
	pacedDials  = 4
	// A dial goes on, but gives up its turn, if the machine or the process does not
	// answer. Otherwise a few dead nodes would hold up all the rest.
	unansweredTurn, handshakeTurn = 100 * time.Millisecond, 500 * time.Millisecond

	manyConnections = 128
	crowdTimeout    = 6
	// maxPacedRetryTicks bounds a wait that doubles with each failure.
	maxPacedRetryTicks = 2 * ticksPerSecond
)

// timeoutScale multiplies the time-outs.
func (m *Mesh) timeoutScale() int {
	if len(m.links)+len(m.inbound) > manyConnections {
		return crowdTimeout
	}
	return 1
}

func (m *Mesh) retryTicks(l *link) int {
	if l.paced {
		return min(1<<min(l.failures, 16), maxPacedRetryTicks)
	}
	return min(l.failures, maxRetryTicks)
}

func (m *Mesh) redial(l *link) {
	if l.dialling || len(l.waiting) == 0 || m.tick < l.retryTick {
		return
	}
	l.dialling = true
	if !l.paced {
		go m.connect(l, m.timeoutScale(), func() {})
		return
	}
	m.queued = append(m.queued, l)
	m.giveTurns()
}

func (m *Mesh) giveTurns() {
	for m.turns < pacedDials && len(m.queued) > 0 {
		l := m.queued[0]
		m.queued, m.turns = m.queued[1:], m.turns+1
		go m.connect(l, m.timeoutScale(), sync.OnceFunc(func() {
			m.host.Post(func() {
				m.turns--
				m.giveTurns()
			})
		}))
	}
}
