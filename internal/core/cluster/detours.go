package cluster

import (
	"slices"
	"time"
)

// detours returns the nodes that may reach what this one cannot: a neighbour, and in a small cluster a few more.
func (c *Cluster) detours() (nodes []NodeID) {
	if len(c.state.Members) <= smallCluster {
		nodes = c.View().Detours(c.me.ID, c.env.Random())
	}
	if neighbour := c.Neighbour(); neighbour != 0 && !slices.Contains(nodes, neighbour) {
		nodes = append(nodes, neighbour)
	}
	return nodes
}

// Unheard returns the addresses of the other members that are down, or have sent nothing for so long.
func (c *Cluster) Unheard(silence time.Duration) map[NodeID]string {
	unheard := map[NodeID]string{}
	for _, member := range c.state.Members {
		id := NodeID(member.ID)
		if p := c.peers.byID[id]; id != c.me.ID && (p == nil || p.down || c.awake-p.heard > silence) {
			unheard[id] = member.Addr
		}
	}
	return unheard
}
