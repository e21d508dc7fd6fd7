package kernel

import (
	"slices"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Writes that wait for a shard may fill only a share of a gateway's memory. A library has its own copy of
// each, so past that share the gateway keeps just the request's slot, and asks for the rest again when the
// wait is over. It is still the same request, so it runs once.
//
// A client that follows no resends cannot be asked, and its loops may end on a refusal. So stalled calls never get it refused.
// Its settles past the share count as backlog, which makes the node stop reading before memory runs out.

// errNoRoom ends the write of a client that cannot send it again. It may be a retry, so its outcome is not known.
var errNoRoom = errcode.New(errcode.OutcomeUnknown, "overloaded: too many writes are waiting for a shard that does not answer")

// StuckShareIsFull reports whether the writes that wait for silent shards fill their share of memory.
func (g *Gateway) StuckShareIsFull() bool { return g.Links.StuckBytes() >= g.maxStuckBytes }

// HasNoRoomFor reports whether a shard is silent, and no more writes may wait for such shards.
func (g *Gateway) hasNoRoomFor(shard uint32) bool {
	return g.StuckShareIsFull() && g.Links.IsStuck(shard)
}

// IsOlderLibrary reports whether the client cannot resend, and is not one of the node's own sessions,
// which watch for a cut-off and pass refusals on over HTTP.
func (c *Client) IsOlderLibrary() bool {
	return !c.resends && !slices.Contains(c.gateway.cutOff.clients, c)
}

// HasNoRoomFor is the gateway's, but leaves stalled calls out for a client that follows no resends.
func (r *Request) HasNoRoomFor(shard uint32) bool {
	g := r.Gateway
	return g.hasNoRoomFor(shard) && (!r.Client.IsOlderLibrary() || g.Links.StuckBytes()-g.Links.StalledBytes() >= g.maxStuckBytes)
}

// standby is a write that its client must send again once a shard has answered.
type standby struct {
	Request
	shard    uint32
	await    *command.Standby
	standing *link.Call
}

// StandBy gives the slot of a write that there is no room for to its standby.
func (r *Request) StandBy(shard uint32, await *command.Standby) {
	if r.ended || !r.Client.resends {
		r.Fail(errNoRoom)
		return
	}
	r.HandOver(Bind(&standby{shard: shard, await: await}, &wire.Request{Op: r.Op, Slot: r.Slot, Seq: r.Seq, Space: r.Space}))
}

// Start makes a call that is not the request's own, so its client is not sent from node to node with all
// its writes. The clients whose writes fill the share are, and the standbys then move one at a time.
func (o *standby) Start() {
	g := o.Gateway
	g.standbys = append(g.standbys, o)
	o.standing = g.Call(o.shard, o.await, func(*command.Answer) { o.askAgain() })
}

// OnCancel asks for the request, since only its shard can say whether an earlier copy has run.
func (o *standby) OnCancel() { o.askAgain() }

func (o *standby) Leave() { o.Gateway.Links.Withdraw(o.standing, nil) }

func (o *standby) askAgain() { o.Reply(&wire.Reply{Again: true}) }

// moveAStandby sends one client elsewhere, in case it is only this node that cannot reach its shard.
func (g *Gateway) moveAStandby() {
	if len(g.standbys) == 0 || g.Env.Now()-g.standbyMovedAt < MoveEvery {
		return
	}
	g.standbyMovedAt = g.Env.Now()
	g.standbys = slices.DeleteFunc(g.standbys, func(o *standby) bool { return o.ended })
	if i := slices.IndexFunc(g.standbys, func(o *standby) bool { return g.Links.IsStuck(o.shard) }); i >= 0 {
		o := g.standbys[i]
		g.standbys = append(slices.Delete(g.standbys, i, i+1), o)
		o.suggestMove(o.shard)
	}
}
