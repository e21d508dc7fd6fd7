package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/topology"
)

// A leader can keep its majority and still be out of this node's reach. Clients could
// move, but an outbox cannot. So a stream that stays silent sends echoes by another way,
// directly or through another node, and takes that way if it is much quicker than the
// silence has been long. A leader that is merely far or busy is as slow either way, so its
// streams stay put. Answers come back the way that the calls came.

const (
	rerouteAfter = 300 * time.Millisecond
	// echoEvery is how often a relayed stream tries whether the direct way has healed.
	echoEvery = time.Second
	// A route is kept for at most longestTrial, and for as long as its calls need at slowestRate bytes a second.
	longestTrial, slowestRate = 3 * time.Second, 32 << 10
)

// routeTrials are changes of route with no answer between them. A large call silences any slow route that it takes, and
// starts again on the next. So each route is kept for twice as long as all before it.
type routeTrials struct{ began, keptUntil time.Duration }

func (t *routeTrials) add(now time.Duration, bytes int) {
	t.began = cmp.Or(t.began, now)
	t.keptUntil = now + min(2*(now-t.began), longestTrial+time.Duration(bytes/slowestRate)*time.Second)
}

// party is a node's gateway, or its shard leaders.
type party struct {
	node    topology.NodeID
	gateway bool
}

// route is a party, and the node through which it is reached, if any.
type route struct {
	party
	via topology.NodeID
}

// LastLeader returns the node to which a shard's calls last went, or zero.
func (l *Links) LastLeader(shard uint32) topology.NodeID {
	if int(shard) >= len(l.streams) || l.streams[shard] == nil {
		return 0
	}
	return l.streams[shard].leader.node
}

// relaysFor returns the nodes to try as relays: the shard's other replicas, a neighbour and a few more.
func (l *Links) relaysFor(s *stream) []topology.NodeID {
	view, self := l.router.View(), l.router.Self()
	relays := view.Replicas(s.shard)
	for _, node := range append(view.Detours(self, l.env.Random()), l.router.Neighbour()) {
		if node != 0 && !slices.Contains(relays, node) {
			relays = append(relays, node)
		}
	}
	return slices.DeleteFunc(relays, func(node topology.NodeID) bool { return node == s.leader.node || node == self })
}

// routeSilence is how long the stream's route has carried nothing that was asked for.
func (l *Links) routeSilence(s *stream) time.Duration {
	if !s.waiting {
		return 0
	}
	return l.env.Now() - max(s.silentSince, s.routedAt)
}

func (l *Links) tickRoute(s *stream) {
	now := l.env.Now()
	if now < s.echoAt || s.leader.node == l.router.Self() {
		return
	}
	echo := header{Flags: isEcho, Shard: s.shard, Seq: uint64(now)}
	if s.leader.via != 0 {
		s.echoAt = now + echoEvery
		l.send(route{party: s.leader.party}, echo, nil)
	}
	if after := rerouteAfter * l.timeoutScale(); l.routeSilence(s) >= after {
		s.echoAt = now + after
		for _, via := range l.relaysFor(s) {
			l.send(route{s.leader.party, via}, echo, nil)
		}
		l.echoThroughTunnels(s, echo)
	}
}

// forward passes on a batch for h.Far.
func (l *Links) forward(from topology.NodeID, h header, batch []byte) {
	to := h.Far
	h.Flags, h.Far = h.Flags&^isForRelay, from
	h.put(batch)
	if h.Flags&isTunnel == isTunnel { // Tunnels within tunnels could go round in circles.
		l.router.Send(to, batch, nil)
	} else {
		l.sendRelayed(to, batch, nil)
	}
}

func (l *Links) receiveEcho(from route, h *header) {
	if h.Flags&isAnswer == 0 {
		l.send(from, header{Flags: isEcho | isAnswer, Shard: h.Shard, Seq: h.Seq}, nil)
		return
	}
	s, now := l.stream(h.Shard), l.env.Now()
	if now < s.trials.keptUntil {
		return
	}
	took := now - time.Duration(h.Seq)
	healed := from.via == 0 && took < rerouteAfter
	if s.leader.node == from.node && s.leader.via != from.via && (healed || l.routeSilence(s) >= rerouteAfter+2*took) {
		s.leader.via, s.routedAt, s.pingAt = from.via, now, now
		s.trials.add(now, s.bytes)
	}
}
