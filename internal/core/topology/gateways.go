package topology

import (
	"cmp"
	"net"
	"slices"

	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// A node with clients links to every leader, so clients that spread over all nodes would
// link all to all. A large cluster therefore has few gateways, and its other nodes send
// clients to those.
const (
	// gatewayLinks bounds gateways times members.
	gatewayLinks  = LargeCluster * LargeCluster
	leastGateways = 32
)

type gateways struct {
	addrs []string
	// nodes are the members that are not spared.
	nodes []NodeID
	// spared are the members that are left out for the cluster's size.
	spared map[NodeID]bool
}

// Gateways returns the addresses of the members that clients should use. Every node gives the same ones.
func (v *View) Gateways() []string { return v.gateways().addrs }

// SomeGateways returns as many of them as a client is told of at once.
func (v *View) SomeGateways(random uint64) []string {
	const told = 8
	all := v.Gateways()
	some := make([]string, min(len(all), told))
	for i := range some {
		some[i] = all[(int(random>>33)+i)%len(all)]
	}
	return some
}

// ClientNodes returns the members that may have clients. In a large cluster those are not all, and
// a client that cannot reach them stays with another.
func (v *View) ClientNodes() (nodes []NodeID, all bool) {
	return v.gateways().nodes, len(v.gateways().spared) == 0
}

// Redirects reports whether a node should send its clients to the Gateways.
func (v *View) Redirects(node NodeID) bool { return v.gateways().spared[node] }

// chooseGateways takes every member that holds no replicas, and then members of each host in turn.
func chooseGateways(members []catalog.Member) *gateways {
	type candidate struct {
		*catalog.Member
		rank int
	}
	var candidates []candidate
	onHost := map[string]int{}
	for i := range members {
		c := candidate{Member: &members[i]}
		if c.State != catalog.Active {
			continue
		}
		if !c.GatewayOnly {
			host, _, _ := net.SplitHostPort(c.Addr) // an odd address counts as the unnamed host
			onHost[host]++
			c.rank = onHost[host]
		}
		candidates = append(candidates, c)
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	g, most := &gateways{spared: map[NodeID]bool{}}, max(leastGateways, gatewayLinks/max(len(candidates), 1))
	for i, c := range candidates {
		if i < most || c.GatewayOnly {
			g.addrs = append(g.addrs, c.Addr)
		} else {
			g.spared[NodeID(c.ID)] = true
		}
	}
	for i := range members {
		if id := NodeID(members[i].ID); !g.spared[id] {
			g.nodes = append(g.nodes, id)
		}
	}
	return g
}
