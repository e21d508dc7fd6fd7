package link

import (
	"time"

	"github.com/shardline/shardline/internal/core/topology"
)

// Two leaders may be out of each other's reach through any one relay, while a gateway between them reaches both. That can carry
// an outbox, but not the rounds of a wide bag's updates. So a leader also tries relays that it reaches only through its
// neighbour. Its batches for such a relay are wrapped in others, and what the relay forwards to it comes back the same way.
// models/tunnels.pml checks this.

// isTunnel marks a batch whose body is another.
const isTunnel = isMemo | isEcho

const (
	// tunnelAfter is how long a stream is silent before it tries tunnels.
	tunnelAfter = 3 * rerouteAfter
	// tunnelLife is how long a tunnel is used after it has last brought something.
	tunnelLife = 2 * echoEvery
)

type tunnel struct {
	via   topology.NodeID
	until time.Duration
}

func (l *Links) echoThroughTunnels(s *stream, echo header) {
	first := l.router.Neighbour()
	if l.forGateway || first == 0 || first == s.leader.node || l.routeSilence(s) < tunnelAfter*l.timeoutScale() {
		return
	}
	echo.Flags, echo.Far = echo.Flags|isForRelay, s.leader.node
	batch := make([]byte, headerBytes)
	echo.put(batch)
	for _, relay := range l.router.View().Replicas(s.shard) {
		if relay != first && relay != s.leader.node && relay != l.router.Self() {
			l.sendWrapped(relay, first, batch, nil)
		}
	}
}

// sendRelayed sends a batch to a relay, or on from one.
func (l *Links) sendRelayed(to topology.NodeID, head, tail []byte) {
	if t := l.tunnels[to]; l.env.Now() < t.until && flags(head[0])&isGateways == 0 {
		l.sendWrapped(to, t.via, head, tail)
	} else {
		l.router.Send(to, head, tail)
	}
}

func (l *Links) sendWrapped(to, via topology.NodeID, head, tail []byte) {
	wrapped := make([]byte, headerBytes, headerBytes+len(head))
	(&header{Flags: isTunnel | isForRelay, Far: to}).put(wrapped)
	l.router.Send(via, append(wrapped, head...), tail)
}

func (l *Links) receiveWrapped(from route, batch []byte) {
	l.tunnels[from.node] = tunnel{from.via, l.env.Now() + tunnelLife}
	l.Receive(from.node, batch)
}
