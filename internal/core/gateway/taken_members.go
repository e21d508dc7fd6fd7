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

func (c *Client) checkConfirmations() {
	g := c.gateway
	c.awaitsConfirmations = false
	for _, slot := range slices.Sorted(maps.Keys(c.hauls)) {
		h := c.hauls[slot]
		take := command.TakeID{Client: c.id, Slot: slot, Seq: h.take.Seq}
		switch {
		case !h.hasMembers || c.confirms && !c.isOpen():
		case g.env.Now()-h.since < confirmationWait:
			c.awaitConfirmations()
		case g.clusterVersion() < wire.Version5:
		case c.confirms:
			sign := g.links.Call(h.shard, &command.KeepTaken{Take: take}, nil)
			g.after(confirmationWait, func() { g.links.Withdraw(sign, nil) })
			h.since = g.env.Now()
			c.awaitConfirmations()
		default:
			g.call(h.shard, &command.ReportTaken{Take: take}, nil)
			h.hasMembers = false
		}
		c.hauls[slot] = h
	}
}
