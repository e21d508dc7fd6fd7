package kernel

import (
	"slices"

	"github.com/shardline/shardline/internal/core/gateway/leases"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Lose is Close for a connection that its client was not seen to close.
func (c *Client) Lose() {
	c.isLost = c.isLost || c.IsOpen()
	c.Close()
}

// State is what shards are told of the connection.
func (c *Client) State() command.ConnectionState {
	switch {
	case c.IsOpen():
		return command.ConnectionOpen
	case c.WasSentAway():
		return command.ConnectionSentAway
	case c.isLost:
		return command.ConnectionLost
	default:
		return command.ConnectionClosed
	}
}

// HoldsClaims reports whether the client has a claim that is not known to have ended.
func (c *Client) HoldsClaims() bool { return c.holder.HoldsAny() }

func (r *Request) noteIfRetry(call *link.Call) {
	if r.Op == wire.OpClaim && !r.isFirstCopy && call.Unsent() {
		r.Gateway.Leases.NoteRetry(r.Client.id, call)
	}
}

// WasSentAway reports whether a client that has closed did so because it was told to move.
func (c *Client) WasSentAway() bool { return c.closedAt < c.mayLeaveUntil }

// WasLost reports whether a connection has ended without its client being seen to close it.
func (c *Client) WasLost() bool { return c.isLost }

// Holder has the client's claims.
func (c *Client) Holder() *leases.Holder { return &c.holder }

// ListClaims answers a ping that has claims.
func (c *Client) ListClaims(r *wire.Request) {
	keeper, reply := c.gateway.Leases, &wire.Reply{}
	switch {
	case !c.IsOpen():
		return
	case r.Check:
		reply.Claims = slices.DeleteFunc(r.Claims, func(claim wire.ClaimID) bool { return keeper.MayHold(&c.holder, claim) })
	case keeper.HasMostArrivals():
		reply = ErrorReply(leases.ErrManyArrivals)
	default:
		c.hasClaimed = true
		keeper.ResumeClaims(&c.holder, r.Claims)
	}
	c.send(r, reply)
}

// TellLost tells the client of claims that have ended without it.
func (c *Client) TellLost(claims []wire.ClaimID) { c.send(&wire.Request{}, &wire.Reply{Lost: claims}) }

// Recall asks a loop to return its unstarted jobs, unless its connection has ended.
func (c *Client) Recall(stock uint32) {
	if c.IsOpen() {
		c.send(&wire.Request{}, &wire.Reply{Recall: stock})
	}
}

// BeingEnded returns the secrets of a shard's claims that the client's unanswered requests end.
func (c *Client) BeingEnded(shard uint32) (secrets []uint64) {
	for _, r := range c.running {
		if r == nil {
			continue
		}
		if o, ok := r.operation.(ClaimEnder); ok {
			secrets = o.AppendEnding(secrets, shard)
		}
	}
	return secrets
}
