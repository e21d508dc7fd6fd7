package take

import (
	"encoding/json"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A caller whose try has timed out repeats its named take at another gateway, while the first runs on (kernel/runon.go).
// The repeat would have to ask the name's home, and then the attempt's shard or the move's sources, which may again take
// longer than a try. So a take that runs on leaves a trail at the other gateways, and a repeat needs only one read.
//
// A trail says what has been true, and so may be late or lost. An attempt is one that the home has entered, as in any late
// answer of that shard (models/take_named.pml). The repeat's one read shows that the space has not been emptied since.

const (
	// A gateway keeps the latest mostTrails for trailTime, and sends up to trailsAtOnce in a tick.
	mostTrails, trailsAtOnce = 4096, 256
	trailTime                = 30 * time.Second
	// A cluster with more gateways than this would spend more on trails than they save.
	mostTrailedGateways = 64
)

// trail is how far a named take has come.
type trail struct {
	Space  uint64 `json:"s"`
	Name   []byte `json:"n"`
	Digest uint64 `json:"d"`
	// Attempt has been entered for Shard, unless it is 0.
	Attempt uint32 `json:"a,omitempty"`
	Shard   uint32 `json:"h,omitempty"`
	// HasArrived says that a move has ended without a match, and that the batches which had left by then have arrived.
	HasArrived bool `json:"e,omitempty"`
	// until is when this gateway stops following it.
	until time.Duration
}

type trailKey struct {
	space, digest uint64
	name          string
}

type trails struct {
	known map[trailKey]*trail
	// order has the keys of those, the oldest first.
	order  []trailKey
	unsent []trail
}

// trailOf returns the zero trail if there is none. Before version 7, a leader repeats some outcomes without a read barrier.
func (g *Room) trailOf(r *kernel.Request) trail {
	id := r.NamedIdentity()
	known := g.trails.known[trailKey{id.Space, id.Digest, id.Name}]
	if known != nil && g.Env.Now() < known.until && g.ClusterVersion() >= wire.Version7 {
		return *known
	}
	return trail{}
}

// leaveTrail does nothing for a request that is within its time.
func (g *Room) leaveTrail(r *kernel.Request, t trail) {
	if !r.RunsOn() {
		return
	}
	id := r.NamedIdentity()
	t.Space, t.Name, t.Digest = id.Space, []byte(id.Name), id.Digest
	if !g.learnTrail(t) || len(g.trails.unsent) == trailsAtOnce {
		return
	}
	if g.trails.unsent = append(g.trails.unsent, t); len(g.trails.unsent) == 1 {
		g.Later(0, g.sendTrails)
	}
}

// learnTrail reports whether a trail is news.
func (g *Room) learnTrail(t trail) bool {
	s, key, now := &g.trails, trailKey{t.Space, t.Digest, string(t.Name)}, g.Env.Now()
	for len(s.order) >= mostTrails || len(s.order) > 0 && s.known[s.order[0]].until <= now {
		delete(s.known, s.order[0])
		s.order = s.order[1:]
	}
	t.until = now + trailTime
	switch known := s.known[key]; {
	case known == nil:
		s.known[key], s.order = &t, append(s.order, key)
	case now < known.until && (known.HasArrived || !t.HasArrived && t.Attempt <= known.Attempt):
		return false
	default:
		*known = t
	}
	return true
}

func (g *Room) sendTrails() {
	memo, _ := json.Marshal(g.trails.unsent) // plain data
	g.trails.unsent = nil
	if nodes, _ := g.Cluster.View().ClientNodes(); len(nodes) <= mostTrailedGateways {
		for _, node := range nodes {
			if node != g.Cluster.Self() {
				g.Links.SendMemo(node, memo)
			}
		}
	}
}

func (g *Room) receiveTrails(memo []byte) {
	var sent []trail
	if json.Unmarshal(memo, &sent) != nil {
		return
	}
	for _, t := range sent {
		g.learnTrail(t)
	}
}
