package gateway

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A taken member holds its group back until its taker confirms or undoes the take (machine/taken_members.go). As with a claim,
// the gateway keeps that hold alive while the taker is connected. For a client that never confirms, it can only guess.

// confirmationWait is the time between two signs of life, and after which such a client is taken to have its tuples.
const confirmationWait = 3 * time.Second

func (c *Client) awaitConfirmations() {
	if !c.awaitsConfirmations {
		c.awaitsConfirmations = true
		c.gateway.after(confirmationWait/6, c.checkConfirmations)
	}
}

// needsMark reports whether r has taken members for a client that never confirms.
func (r *Request) needsMark() bool {
	h := r.client.hauls[r.Slot]
	return !r.client.confirms && h.hasMembers && h.take.Seq == r.Seq && r.gateway.clusterVersion() >= wire.Version5
}

// sendOnceMarked first tells the shard what to expect, in case this node dies. A repeat of the take has a reply of its own.
func (c *Client) sendOnceMarked(take *wire.Request, reply wire.Reply) {
	const longestWait = time.Second
	g, h := c.gateway, c.hauls[take.Slot]
	h.unsent = &reply
	c.hauls[take.Slot] = h
	send := func() {
		if h := c.hauls[take.Slot]; h.unsent == &reply && c.isOpen() && c.running[take.Slot] == nil {
			h.unsent, h.since = nil, g.env.Now()
			c.hauls[take.Slot] = h
			c.send(take, &reply)
		}
	}
	g.call(h.shard, &command.MarkTaken{Take: command.TakeID{Client: c.id, Slot: take.Slot, Seq: take.Seq}}, func(*command.Answer) { send() })
	g.after(longestWait, send)
}

// noteDelivery leaves a taker that is handing its tuples to its caller just the time for an undo. It may never get to confirm.
func (c *Client) noteDelivery(slot uint32, seq uint64) {
	if h := c.hauls[slot]; h.take.Seq == seq {
		h.awaitsTaker, h.since = false, c.gateway.env.Now()
		c.hauls[slot] = h
	} else if int(slot) < len(c.running) && c.running[slot] != nil && c.running[slot].Seq == seq {
		c.running[slot].isDelivered = true
	}
}

func (c *Client) checkConfirmations() {
	g := c.gateway
	c.awaitsConfirmations = false
	for _, slot := range slices.Sorted(maps.Keys(c.hauls)) {
		h := c.hauls[slot]
		take := command.TakeID{Client: c.id, Slot: slot, Seq: h.take.Seq}
		switch {
		case !h.hasMembers || h.awaitsTaker && !c.isOpen():
		case g.env.Now()-h.since < confirmationWait:
			c.awaitConfirmations()
		case g.clusterVersion() < wire.Version5:
		case h.awaitsTaker:
			g.keepTaken(h.shard, take)
			h.since = g.env.Now()
			c.awaitConfirmations()
		default:
			g.call(h.shard, &command.ReportTaken{Take: take}, nil)
			h.hasMembers = false
		}
		c.hauls[slot] = h
	}
}

func (g *Gateway) keepTaken(shard uint32, take command.TakeID) {
	sign := g.links.Call(shard, &command.KeepTaken{Take: take}, nil)
	g.after(confirmationWait, func() { g.links.Withdraw(sign, nil) })
}

// holdForDrain keeps the hold of a drain's take, which outlasts its slot, until it is acknowledged or undone.
func (c *Client) holdForDrain(shard uint32, take command.TakeID) {
	if c.drained == nil {
		c.drained = map[command.TakeID]bool{}
	}
	c.drained[take] = true
	c.gateway.after(confirmationWait, func() {
		if c.drained[take] && c.isOpen() {
			c.gateway.keepTaken(shard, take)
			c.holdForDrain(shard, take)
		} else {
			delete(c.drained, take)
		}
	})
}
