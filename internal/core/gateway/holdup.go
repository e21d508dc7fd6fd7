package gateway

import "github.com/shardline/shardline/internal/core/link"

// Holdup is the calls that the gateway holds back.
func (g *Gateway) Holdup() link.Holdup { return g.links.Holdup() }

// Backlog is the memory of the writes that shards have yet to store. It is safe from any goroutine.
func (g *Gateway) Backlog() int64 { return g.links.Backlog() }

// BacklogLimit is the Backlog past which the node stops reading from its heavy users.
func (g *Gateway) BacklogLimit() int64 { return g.backlogLimit }

// IsShortOfMemory reports whether the work that waits here fills its memory, so that more is refused or left unread.
func (g *Gateway) IsShortOfMemory() bool {
	// Refusals keep the requests just about at their limit.
	return g.Backlog() > g.backlogLimit || g.requests.used >= g.requests.limit-g.requests.limit/32 || g.stuckShareIsFull()
}

// excuseIfKeptWaiting counts a hang-up in an overload as a move, and not as a death, if the client has takes open.
// It may have won claims that it has not heard of, and its next node may keep their retries waiting for longer than a lease.
func (c *Client) excuseIfKeptWaiting() {
	const overloadCalls = 1000
	if c.charged > 0 && c.gateway.links.HeldCalls() >= overloadCalls {
		c.mayLeaveUntil = max(c.mayLeaveUntil, c.gateway.env.Now()+leavesWithin)
	}
}
