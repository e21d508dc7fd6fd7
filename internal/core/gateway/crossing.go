package gateway

import (
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A client that is merely told to move tries the nodes in turn, and waits on each one that is on the same side of a
// partition. So it is first advised to go to a replica of its shard on the other side. That may be dead, or out of
// the client's reach too, but a client leaves only for a node that has answered it.

// CrossAfter is the silence of a shard, and of most of its replicas, after which its clients get that advice.
const CrossAfter = unreachableAfter / 2

// MayHaveStuckClients reports, now and then, that SendAcross should be called.
func (b *Balancer) MayHaveStuckClients() bool {
	g := b.gateway
	if g.env.Now()-b.lookedAt < moveEvery || g.links.LongestSilence() < CrossAfter {
		return false
	}
	b.lookedAt = g.env.Now()
	return g.clients.Len() > 0 && !g.cluster.View().IsLarge()
}

// SendAcross advises the clients that wait for a shard most of whose replicas are among the unheard nodes.
func (b *Balancer) SendAcross(unheard map[topology.NodeID]string) {
	g, now := b.gateway, b.gateway.env.Now()
	beyond := b.replicasBeyond(unheard)
	if len(beyond) == 0 {
		return
	}
	var addrs []string
	isBeyond := func(shard uint32) bool {
		if beyond[shard] != nil {
			addrs = beyond[shard]
		}
		return beyond[shard] != nil
	}
	b.eachListener(func(c *Client) {
		for _, r := range c.running {
			if r != nil && now >= c.roamer.crossAgainAt && r.waitsFor(isBeyond) && addrs != nil {
				c.roamer.crossAgainAt = now + 2*unreachableAfter
				c.advise(&wire.Reply{Addrs: []string{addrs[g.env.Random()%uint64(len(addrs))]}, Redirect: true})
			}
		}
	})
}

// replicasBeyond returns, for each such silent shard, the addresses of the unheard replicas that take clients.
func (b *Balancer) replicasBeyond(unheard map[topology.NodeID]string) map[uint32][]string {
	view, beyond := b.gateway.cluster.View(), map[uint32][]string{}
	for shard := range view.Shards {
		if b.gateway.links.Silence(shard) < CrossAfter {
			continue
		}
		var addrs []string
		replicas, heard := view.Replicas(shard), 0
		for _, node := range replicas {
			if addr, isUnheard := unheard[node]; !isUnheard {
				heard++
			} else if !view.Redirects(node) {
				addrs = append(addrs, addr)
			}
		}
		if 2*heard < len(replicas) && addrs != nil {
			beyond[shard] = addrs
		}
	}
	return beyond
}
