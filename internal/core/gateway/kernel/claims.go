package gateway

import (
	"slices"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Lose is Close for a connection that its client was not seen to close.
func (c *Client) Lose() {
	c.isLost = c.isLost || c.isOpen()
	c.Close()
}

// state is what shards are told of the connection.
func (c *Client) state() command.ConnectionState {
	switch {
	case c.isOpen():
		return command.ConnectionOpen
	case c.wasSentAway():
		return command.ConnectionSentAway
	case c.isLost:
		return command.ConnectionLost
	default:
		return command.ConnectionClosed
	}
}

// HoldsClaims reports whether the client has a claim that is not known to have ended.
func (c *Client) HoldsClaims() bool { return c.holder.holdsAny() }

func (r *Request) noteIfRetry(call *link.Call) {
	if r.Op == wire.OpClaim && !r.isFirstCopy && call.Unsent() {
		r.gateway.leases.noteRetry(r.client.id, call)
	}
}

// wasSentAway reports whether a client that has closed did so because it was told to move.
func (c *Client) wasSentAway() bool { return c.closedAt < c.mayLeaveUntil }

// Holder has the client's claims.
func (c *Client) Holder() *holder { return &c.holder }

// ListClaims answers a ping that has claims.
func (c *Client) ListClaims(r *wire.Request) {
	keeper, reply := c.gateway.leases, &wire.Reply{}
	switch {
	case !c.isOpen():
		return
	case r.Check:
		reply.Claims = slices.DeleteFunc(r.Claims, func(claim wire.ClaimID) bool { return keeper.mayHold(&c.holder, claim) })
	case keeper.hasMostArrivals():
		reply = errorReply(errManyArrivals)
	default:
		keeper.resumeClaims(&c.holder, r.Claims)
	}
	c.send(r, reply)
}

// tellLost tells the client of claims that have ended without it.
func (c *Client) tellLost(claims []wire.ClaimID) { c.send(&wire.Request{}, &wire.Reply{Lost: claims}) }

// beingEnded returns the secrets of a shard's claims that the client's unanswered requests end.
func (c *Client) beingEnded(shard uint32) (secrets []uint64) {
	for _, r := range c.running {
		if r == nil {
			continue
		}
		if o, ok := r.operation.(claimEnder); ok {
			secrets = o.appendEnding(secrets, shard)
		}
	}
	return secrets
}
