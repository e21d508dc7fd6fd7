package link

import (
	"slices"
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

// party is a node's gateway, or its shard leaders.
type party struct {
	node    cluster.NodeID
	gateway bool
}

// route is a party, and the node through which it is reached, if any.
type route struct {
	party
	via cluster.NodeID
}

// relayFor returns a random other replica of the stream's shard, or zero.
func (l *Links) relayFor(s *stream) cluster.NodeID {
	relays := slices.DeleteFunc(l.router.View().Replicas(s.shard), func(node cluster.NodeID) bool {
		return node == s.leader.node || node == l.router.Self()
	})
	if len(relays) == 0 {
		return 0
	}
	return relays[l.env.Random()%uint64(len(relays))]
}

func (l *Links) tickRoute(s *stream) {
	now := l.env.Now()
	switch {
	case s.waiting && now-max(s.silentSince, s.routedAt) >= rerouteAfter:
		if s.routedAt = now; s.leader.via != 0 || s.leader.node == l.router.Self() {
			s.leader.via = 0
		} else {
			s.leader.via = l.relayFor(s)
		}
		s.pingAt = now
	case s.leader.via != 0 && now >= s.echoAt:
		s.echoAt = now + echoEvery
		l.send(route{party: s.leader.party}, header{Flags: isEcho, Shard: s.shard}, nil)
	}
}

// forward passes on a batch for h.Far.
func (l *Links) forward(from cluster.NodeID, h header, batch []byte) {
	to := h.Far
	h.Flags, h.Far = h.Flags&^isForRelay, from
	h.put(batch)
	l.router.Send(to, batch)
}

func (l *Links) receiveEcho(from route, h *header) {
	if h.Flags&isAnswer == 0 {
		l.send(from, header{Flags: isEcho | isAnswer, Shard: h.Shard}, nil)
	} else if s := l.stream(h.Shard); s.leader.node == from.node {
		s.leader.via = 0
	}
}
