package cluster

import "slices"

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
