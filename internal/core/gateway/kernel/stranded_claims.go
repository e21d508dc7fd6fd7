package kernel

import (
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// A worker in a long job has no request open, yet it needs its claims' shards as much as a client that waits: they give its jobs
// away unless its node reaches them. So it is sent elsewhere too. That is done by advice, which a client follows only once the
// other node has answered, since the shard may as well be down.

// moveHoldersStuckFor sends elsewhere the clients that hold claims on shards which have been silent for this long.
func (g *Gateway) moveHoldersStuckFor(maxWait time.Duration) {
	if g.Env.Now()-g.movedHoldersAt < MoveEvery || g.Links.LongestSilence() < maxWait {
		return
	}
	g.movedHoldersAt = g.Env.Now()
	stuck := g.Leases.SilentShards(maxWait)
	for place := g.clients.Front(); place != nil && len(stuck) > 0; place = place.Next() {
		place.Value.(*Client).moveIfClaimsAreStuck(stuck, g.Env.Now())
	}
}

// moveIfClaimsAreStuck advises a client that holds a claim on one of these shards to use a node that this one does not hear.
func (c *Client) moveIfClaimsAreStuck(stuck []uint32, now time.Duration) {
	if !c.roamer.listens || now < c.adviseAt {
		return
	}
	for _, shard := range stuck {
		if !c.gateway.Leases.HoldsOn(&c.holder, shard) {
			continue
		}
		toward := c.gateway.unheardReplicas(shard, c.id)
		if view := c.gateway.Cluster.View(); view.IsLarge() { // Its nodes do not all hear each other anyway.
			toward = view.SomeGateways(c.gateway.Env.Random())
		}
		if len(toward) > 0 {
			c.advices++ // Some of them may be dead, so each gets its turn.
			c.adviseAt = now + LeavesWithin
			c.advise(&wire.Reply{Addrs: []string{toward[c.advices%len(toward)]}, Redirect: true, Move: true})
			return
		}
	}
}
