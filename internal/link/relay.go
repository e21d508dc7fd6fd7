package link

import (
	"time"

	"github.com/shardline/shardline/internal/cluster"
)

// A leader can keep its majority and still be out of this node's reach. Clients could
// move, but an outbox cannot. So a stream that stays silent takes turns between the
// direct way and a way through another replica, until one of them answers. Answers
// come back the way that the calls came.

const (
	rerouteAfter = 300 * time.Millisecond
	// echoEvery is how often a relayed stream tries whether the direct way has healed.
	echoEvery = time.Second
)

// route is a node, and the node through which it is reached, if any.
type route struct{ node, via cluster.NodeID }

func (l *Links) tickRoute(s *stream) {
	now := l.env.Now()
	switch {
	case s.waiting && now-max(s.silentSince, s.routedAt) >= rerouteAfter:
		if s.routedAt = now; s.leader.via != 0 || s.leader.node == l.router.Self() {
			s.leader.via = 0
		} else {
			s.leader.via = l.router.Relay(s.shard, s.leader.node)
		}
		s.pingAt = now
	case s.leader.via != 0 && now >= s.echoAt:
		s.echoAt = now + echoEvery
		l.send(route{node: s.leader.node}, header{Flags: isEcho, Shard: s.shard}, nil)
	}
}

// forward passes on a batch for h.Far.
func (l *Links) forward(from cluster.NodeID, h header, batch []byte) {
	to := h.Far
	h.Flags, h.Far = h.Flags&^isForRelay, from
	h.put(batch)
	l.router.Send(to, batch)
}

func (l *Links) receiveEcho(from cluster.NodeID, h *header) {
	if h.Flags&isAnswer == 0 {
		l.send(route{node: from}, header{Flags: isEcho | isAnswer, Shard: h.Shard}, nil)
	} else if s := l.stream(h.Shard); s.leader.node == from {
		s.leader.via = 0
	}
}
