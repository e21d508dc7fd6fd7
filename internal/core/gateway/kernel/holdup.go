package kernel

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// wasMostlyHeld reports whether a take or a small out has waited for room for longer than for its shard. The library then sends fewer takes.
func (r *Request) wasMostlyHeld() bool {
	const brief = 10 * time.Millisecond
	if isSmallOut := r.Op == wire.OpOut && len(r.calls) > 0 && r.calls[len(r.calls)-1].Class == link.Plain; !isSmallOut && !r.isCalledTake() {
		return false
	}
	held := r.Gateway.Links.HeldFor(r.calls[len(r.calls)-1])
	return held > brief && 2*held > r.Gateway.Env.Now()-r.began
}

// hasHeldTake reports whether one of the client's takes waits for room. Its pongs say so, and the library then sends no more at once.
func (c *Client) hasHeldTake() bool {
	return c.gateway.Links.HeldCalls() > 0 && slices.ContainsFunc(c.running, func(r *Request) bool {
		return r != nil && r.isCalledTake() && r.calls[len(r.calls)-1].HeldBack()
	})
}

// isCalledTake reports whether the request is an in or a claim that has made a call.
func (r *Request) isCalledTake() bool {
	return len(r.calls) > 0 && (r.Op == wire.OpIn || r.Op == wire.OpClaim)
}

// Holdup is the calls that the gateway holds back.
func (g *Gateway) Holdup() link.Holdup { return g.Links.Holdup() }

// Backlog is the memory of the writes that shards have yet to store. It is safe from any goroutine.
func (g *Gateway) Backlog() int64 { return g.Links.Backlog() }

// BacklogLimit is the Backlog past which the node stops reading from its heavy users.
func (g *Gateway) BacklogLimit() int64 { return int64(g.backlogLimit) }

// IsShortOfMemory reports whether the work that waits here fills its memory, so that more is refused or left unread.
func (g *Gateway) IsShortOfMemory() bool {
	// Refusals keep the requests just about at their limit.
	return g.Backlog() > g.BacklogLimit() || g.requests.Used >= g.requests.Limit-g.requests.Limit/32 || g.StuckShareIsFull()
}
