package cluster

import (
	"slices"

	"github.com/shardline/shardline/internal/core/topology"
)

// detours returns the nodes that may reach what this one cannot: a neighbour, and in a small cluster a few more.
func (c *Cluster) detours() (nodes []NodeID) {
	if len(c.state.Members) <= topology.SmallCluster {
		nodes = c.View().Detours(c.me.ID, c.env.Random())
	}
	if neighbour := c.peers.Neighbour(); neighbour != 0 && !slices.Contains(nodes, neighbour) {
		nodes = append(nodes, neighbour)
	}
	return nodes
}

// Neighbour returns a random node that shares a group with this one and is up, or zero.
func (c *Cluster) Neighbour() NodeID { return c.peers.Neighbour() }
