package peer

import (
	"time"

	"github.com/shardline/shardline/internal/core/env"
)

// An address can lead to the wrong node for a while, as when names lag behind reused IP addresses. The wrong node
// sends receipts like any other, so two checks keep such a link from lasting. The listener checks the address that was
// dialled, and the dialler checks that the member answers. The next connection begins with a new lookup, and at the
// name's next address. Envelopes keep a node from acting on another's messages meanwhile.

const (
	// visitTime is how long a node keeps a connection that was dialled to an address other than its own. It cannot refuse
	// one, since --join may give any name, and a node learns from stray messages that it has a lost member's place.
	visitTime = time.Second
	// trialTicks is how long a new connection has to bring an answer from its member.
	trialTicks = 3 * ticksPerSecond
)

func (m *Mesh) isVisit(in *inbound) bool { return in.dialled != m.config.Addr }

// noteAnswerer warns of an address that keeps leading to other nodes.
func (m *Mesh) noteAnswerer(l *link, addr string) {
	if addr == "" || addr == l.addr {
		l.strays = 0
		return
	}
	if isWorthAWarning(l.strays) {
		m.config.Log.Warn("an address leads to a node that advertises another; check the names, unless it is one of --join", "dialled", l.addr, "answered", addr)
	}
	l.strays++
}

// Doubt replaces the connections to addr that have had their time to bring an answer from the member there.
func (m *Mesh) Doubt(addr string) {
	for _, lane := range []env.Lane{env.Fast, env.Bulk} {
		if l := m.links[route{addr, lane}]; l != nil && m.tick-l.connectedTick > trialTicks*m.timeoutScale() {
			m.sayGoodbye(l)
		}
	}
}
