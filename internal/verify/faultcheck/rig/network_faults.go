package rig

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/verify/faultcheck/network"
)

var cut = network.State{Cut: true}

// isolate cuts a node off from its peers, and perhaps from clients.
func isolate(r *Rig, nodes []*Node) {
	r.Network.Cut(Hosts(nodes[0]), Hosts(nodes[1:]...))
	if r.oneIn(3) {
		r.Network.Cut(Hosts(nodes[0]), r.clients)
	}
	r.hold()
}

// split leaves each side with a majority of some shards, and clients reach both.
func split(r *Rig, nodes []*Node) {
	half := len(nodes) / 2
	r.Network.Cut(Hosts(nodes[:half]...), Hosts(nodes[half:]...))
	r.holdOutage()
}

// oneWay makes a node mute or deaf to its peers.
func oneWay(r *Rig, nodes []*Node) {
	from, to := Hosts(nodes[0]), Hosts(nodes[1:]...)
	if r.oneIn(2) {
		from, to = to, from
	}
	r.Logf("cut from %v to %v", from, to)
	r.Network.Set(from, to, cut)
	r.hold()
}

// partial cuts a node off from some of its peers, which the rest still reach.
func partial(r *Rig, nodes []*Node) {
	unreachable := nodes[1 : 2+r.random.IntN(len(nodes)-2)]
	r.Logf("cut between %v and %v", nodes[0], unreachable)
	r.Network.Cut(Hosts(nodes[0]), Hosts(unreachable...))
	r.hold()
}

// delay gives every link a delay of its own, so that messages overtake each other.
func delay(r *Rig, nodes []*Node) {
	hosts := slices.Concat(Hosts(nodes...), r.clients)
	for i := range hosts {
		for j := range hosts {
			r.Network.Set(hosts[i:i+1], hosts[j:j+1], network.State{Delay: r.upTo(100*time.Millisecond) >> r.random.IntN(6)})
		}
	}
	r.hold()
}

// slowLinks delays what one node sends to a second and hears from a third, by far more
// than a request takes elsewhere. Its view of the shards is then of very different ages.
func slowLinks(r *Rig, nodes []*Node) {
	slow := 50*time.Millisecond + r.upTo(150*time.Millisecond)
	r.Network.Set(Hosts(nodes[0]), Hosts(nodes[1]), network.State{Delay: slow})
	r.Network.Set(Hosts(nodes[2]), Hosts(nodes[0]), network.State{Delay: 2 * slow})
	r.hold()
}

// cutGateway leaves a node with its peers, but deaf, mute or both to clients.
func cutGateway(r *Rig, nodes []*Node) {
	way := r.random.IntN(3)
	if way != 0 {
		r.Network.Set(Hosts(nodes[0]), r.clients, cut)
	}
	if way != 1 {
		r.Network.Set(r.clients, Hosts(nodes[0]), cut)
	}
	r.hold()
}

// cutClients cuts workers off from every node until they have lost their claims.
func cutClients(r *Rig, nodes []*Node) {
	r.Network.Cut(r.clients[1:], Hosts(nodes...))
	r.stalls.Outage()
	r.sleep(2*time.Second + r.upTo(2*r.Hold))
}

// dropReplies lets requests through, and breaks connections with their replies unsent:
// those to clients, or those from one node to its peers.
func dropReplies(r *Rig, nodes []*Node) {
	for _, n := range nodes {
		from, to := Hosts(nodes...), r.clients
		if r.oneIn(2) {
			from, to = Hosts(n), Hosts(r.Others(n)...)
		}
		r.Network.Set(from, to, cut)
		r.sleep(r.upTo(r.Hold / 5))
		r.Network.Reset(from, to)
		r.Network.Heal()
		r.stalls.Disturb()
		r.sleep(r.upTo(r.Hold / 5))
	}
}

// lateRequests holds requests on their way to a gateway, or from it to one peer, until
// their clients have been answered elsewhere. Then they arrive.
func lateRequests(r *Rig, nodes []*Node) {
	for i, n := range nodes[:2] {
		if i == 0 {
			r.Network.Set(r.clients, Hosts(n), cut)
		} else {
			r.Network.Set(Hosts(n), Hosts(nodes[2]), cut)
		}
		r.sleep(time.Second + r.upTo(r.Hold))
		r.Network.Heal()
		r.stalls.Disturb()
	}
}

// lateRetries drops one client host's replies, and keeps it from retrying until the
// others' load has caused checkpoints and every node has restarted from one.
func lateRetries(r *Rig, nodes []*Node) {
	r.slowSyncs(nodes...) // so that many requests are under way
	r.stalls.Outage()
	r.Network.Set(Hosts(nodes...), r.clients[:1], cut)
	for _, n := range nodes {
		n.Set(Conditions{})
	}
	r.sleep(2*time.Second + r.upTo(r.Hold))
	killAll(r, nodes)
	r.Network.Reset(Hosts(nodes...), r.clients[:1])
}
