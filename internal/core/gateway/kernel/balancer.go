package kernel

import (
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	// censusTicks is how often the clients are counted.
	censusTicks = 20
	// moveGap spreads out the handshakes that moving clients make. It goes by the clock, since an overloaded node seldom ticks.
	moveGap = 2 * time.Millisecond
	// newsPerTick spreads out other advice.
	newsPerTick = 100
)

// Balancer is a gateway's part in spreading clients over the cluster. It counts those that follow
// advice, tells them of new nodes, and asks some to move. It closes no connection: a client moves
// by itself, and brings its claims along. Its methods are called on the gateway's loop.
type Balancer struct {
	gateway  *Gateway
	ticks    int
	tickedAt time.Duration
	// addrs are the gateways that the clients know of, once the news has gone out.
	addrs []string
	news  []*Client
	moves []move
	// moved is set if a client has been asked to move since the last census.
	moved bool
	// evacuated counts the clients that Evacuate has sent away. At the usual pace, that would have taken until evacuationPaidAt.
	evacuated        int
	evacuationPaidAt time.Duration
}

type move struct {
	client *Client
	to     string
}

// roamer is how a client stands with the Balancer.
type roamer struct {
	// listens is set if the client follows advice. One that is still here after it was asked to move cannot.
	listens, asked bool
	machine        topology.Machine
}

func newRoamer(hello *wire.Hello) roamer {
	return roamer{listens: hello.Machine != "", machine: topology.Machine(xxhash.Sum64String(hello.Machine) % topology.Machines)}
}

// NewBalancer returns the gateway's balancer.
func (g *Gateway) NewBalancer() *Balancer { return &Balancer{gateway: g} }

func (b *Balancer) eachListener(visit func(*Client)) {
	for place := b.gateway.clients.Front(); place != nil; place = place.Next() {
		if c := place.Value.(*Client); c.roamer.listens {
			visit(c)
		}
	}
}

// Relocate replaces the moves that have yet to be asked for.
func (b *Balancer) Relocate(relocations []topology.Relocation) {
	// Clients that connected together do the same kind of work, and a node that got only loaders and collectors would run no job.
	crowds := map[topology.Machine][]*Client{}
	b.eachListener(func(c *Client) {
		if !c.roamer.asked {
			crowds[c.roamer.machine] = shuffleIn(crowds[c.roamer.machine], c, b.gateway.Env.Random())
		}
	})
	b.moves = nil
	for _, r := range relocations {
		for _, c := range takeSome(crowds, r.Crowd) {
			// In order, all gateways would send their first clients to the same one.
			b.moves = shuffleIn(b.moves, move{c, r.To}, b.gateway.Env.Random())
		}
	}
	b.gateway.noteRush(b.moves)
}

// shuffleIn adds an item to a list, and keeps that in random order.
func shuffleIn[T any](list []T, item T, random uint64) []T {
	list = append(list, item)
	at := random % uint64(len(list))
	list[len(list)-1], list[at] = list[at], item
	return list
}

func takeSome(crowds map[topology.Machine][]*Client, wanted topology.Crowd) []*Client {
	all := crowds[wanted.Machine]
	count := min(wanted.Clients, len(all))
	crowds[wanted.Machine] = all[count:]
	return all[:count]
}

// Tick gives the advice that is due, and now and then calls report.
func (b *Balancer) Tick(report func(topology.Census)) {
	view := b.gateway.Cluster.View()
	if view == nil {
		return
	}
	elapsed := max(b.gateway.Env.Now()-b.tickedAt, env.TickInterval)
	b.tickedAt = b.gateway.Env.Now()
	for range min(len(b.moves), int(elapsed/moveGap)) {
		m := b.moves[0]
		b.moves, b.moved, m.client.roamer.asked = b.moves[1:], true, true
		m.client.advise(&wire.Reply{Addrs: []string{m.to}, Redirect: true})
	}
	for range min(len(b.news), newsPerTick) {
		b.news[0].advise(&wire.Reply{Addrs: view.SomeGateways(b.gateway.Env.Random())})
		b.news = b.news[1:]
	}
	b.ticks++
	if b.ticks%censusTicks != 0 {
		return
	}
	if b.gateway.clients.Len() > 0 && len(b.news) == 0 && !slices.Equal(b.addrs, view.Gateways()) {
		b.addrs, b.news = view.Gateways(), nil
		b.eachListener(func(c *Client) { b.news = append(b.news, c) })
	}
	report(b.census())
}

func (b *Balancer) census() topology.Census {
	counts := map[topology.Machine]int{}
	b.eachListener(func(c *Client) {
		if !c.roamer.asked {
			counts[c.roamer.machine]++
		}
	})
	census := topology.Census{Changing: b.moved}
	b.moved = false
	for _, machine := range slices.Sorted(maps.Keys(counts)) {
		census.Crowds = append(census.Crowds, topology.Crowd{Machine: machine, Clients: counts[machine]})
	}
	return census
}

// advise sends a reply that answers no request.
func (c *Client) advise(reply *wire.Reply) {
	if reply.Redirect {
		c.ExpectMove()
	}
	if c.IsOpen() && len(reply.Addrs) > 0 {
		c.send(&wire.Request{}, reply)
	}
}

// ExpectMove keeps the hang-up of a client that has been redirected from counting as its death.
func (c *Client) ExpectMove() { c.mayLeaveUntil = c.gateway.Env.Now() + followsAdviceWithin }
