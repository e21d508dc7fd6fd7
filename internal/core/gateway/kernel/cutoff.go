package kernel

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A library leaves a node that cannot reach its shards. An HTTP request has nowhere else to go, so it
// must be ended, but only if another node could do better. That is likely if this one cannot reach the
// catalog either, since a shard that is merely down leaves the catalog within reach. The catalog may be
// down too, so a request that the shards within reach can serve goes on.

// cutOffAfter is the silence of a shard after which the catalog is tried.
const cutOffAfter = 2 * UnreachableAfter

type cutOffWatch struct {
	// clients are those that are told, and may have closed.
	clients []*Client
	asking  bool
	nextAt  time.Duration
}

// TellOfCutOff is for a client that cannot move. Every few seconds, each of its requests that is
// stranded on this node gets a reply with both Move and a Code, which does not end it.
func (c *Client) TellOfCutOff() {
	w := &c.gateway.cutOff
	w.clients = append(slices.DeleteFunc(w.clients, func(c *Client) bool { return !c.IsOpen() }), c)
}

// WatchForCutOff tells the clients that cannot move of their stranded requests, if the catalog is out of reach too.
func (g *Gateway) WatchForCutOff() {
	w := &g.cutOff
	if len(w.clients) == 0 || w.asking || g.Env.Now() < w.nextAt || g.Links.LongestSilence() < g.cutOffAfter() {
		return
	}
	w.asking = true
	g.Cluster.Sync(func(err error) {
		w.asking, w.nextAt = false, g.Env.Now()+UnreachableAfter
		if err == nil {
			return
		}
		for _, c := range w.clients {
			for _, r := range c.running {
				if r != nil && r.isStranded() {
					c.send(r.Request, &wire.Reply{Move: true, Code: string(errcode.Unavailable)})
				}
			}
		}
	})
}

func (g *Gateway) cutOffAfter() time.Duration { return cutOffAfter * g.Cluster.View().TimeoutScale() }

// isStranded reports whether the request needs a silent shard. One that any of several shards
// can serve stays while this node reaches most of those that it has asked, as no other node could reach more.
func (r *Request) isStranded() bool {
	links, after := r.Gateway.Links, r.Gateway.cutOffAfter()
	isSilent := func(shard uint32) bool { return links.Silence(shard) >= after }
	if _, ok := r.operation.(OpenRequest); !ok {
		return r.waitsFor(isSilent)
	}
	lead := 0
	for _, shard := range r.KnownSpan().Shards() {
		if isSilent(shard) {
			lead--
		} else if links.HasCalls(shard) {
			lead++
		}
	}
	return r.CalledAny(isSilent) || lead <= 0 && r.operation.Needs(isSilent)
}
