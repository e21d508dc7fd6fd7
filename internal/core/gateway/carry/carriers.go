// Package carry takes an outbox's messages across when two leaders cannot reach each other.
package carry

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// Two leaders may be out of each other's reach, even through a relay, while a gateway reaches both. So a
// gateway whose call waits for an outbox carries the messages itself. They are numbered, so any number of
// carriers and the leader's own sender store each of them once.
//
// The same goes for a probe that waits for an overdue shipment, whose mover may be gone. If the target has no room
// for the outbox, the probe's carrier brings only the messages that end shipments. See machine/moves/shipments.go.

const (
	// carrierRest is the pause after there was nothing to carry, or no room for it.
	carrierRest = 200 * time.Millisecond
	// OverdueLapse is how long a carrier outlives the last notice of an overdue shipment. Those repeat sooner while a probe waits.
	OverdueLapse = 2 * time.Second
)

// Room has the carriers of one gateway.
type Room struct {
	*kernel.Gateway
	carriers []*carrier
}

// New returns the room of one gateway.
func New(g *kernel.Gateway) *Room { return &Room{Gateway: g} }

// Len is how many carriers are at work.
func (g *Room) Len() int { return len(g.carriers) }

// carrier takes the messages of one stall across, a delivery at a time.
type carrier struct {
	link.Stall
	room       *Room
	call       *link.Call
	restsUntil time.Duration
	// A probe counts as waiting for it until overdueUntil.
	overdueUntil time.Duration
}

// StartCarrier is told of an outbox for which one of this gateway's calls waits.
func (g *Room) StartCarrier(stall link.Stall) { g.carrierOf(stall) }

// CarryOverdue is told of an overdue shipment for which one of this gateway's probes waits.
func (g *Room) CarryOverdue(stall link.Stall) {
	g.carrierOf(stall).overdueUntil = g.Env.Now() + OverdueLapse
}

// carrierOf starts one if there is none.
func (g *Room) carrierOf(stall link.Stall) *carrier {
	if at := slices.IndexFunc(g.carriers, func(c *carrier) bool { return c.Stall == stall }); at >= 0 {
		return g.carriers[at]
	}
	c := &carrier{Stall: stall, room: g}
	g.carriers = append(g.carriers, c)
	c.begin()
	return c
}

func (c *carrier) servesProbe() bool { return c.room.Env.Now() < c.overdueUntil }

// Tick ends the carriers that nobody waits for, and starts those that have rested again.
func (g *Room) Tick() {
	g.carriers = slices.DeleteFunc(g.carriers, func(c *carrier) bool {
		if !g.Links.IsStalled(c.Stall) && !c.servesProbe() {
			g.Links.Withdraw(c.call, nil)
			return true
		}
		if !c.call.Waiting() && g.Env.Now() >= c.restsUntil {
			c.begin()
		}
		return false
	})
}

// begin delivers nothing, so no parcel is fetched for a shard that is down or full.
func (c *carrier) begin() { c.deliver(&command.Deliver{From: c.From}) }

func (c *carrier) deliver(delivery command.Command) {
	c.call = c.room.Call(c.To, delivery, func(a *command.Answer) {
		c.restsUntil = c.room.Env.Now() + carrierRest
		if a.Outcome.Status == command.Done {
			c.fetch(a.Outcome.Count, a.Claims)
		} else if c.servesProbe() {
			c.carryEnds(1)
		}
	})
}

func (c *carrier) fetch(arrived uint64, running []uint64) {
	var carry command.Command = &command.Carry{To: c.To, Arrived: arrived}
	if len(running) > 0 {
		carry = &command.CarryOn{To: c.To, Arrived: arrived, Running: running}
	}
	c.call = c.room.Call(c.From, carry, func(a *command.Answer) {
		if delivery, _, err := command.Decode(a.Body); err == nil { // an empty body has none
			c.deliver(delivery)
		}
	})
}

// carryEnds takes across the messages from this number on that end shipments.
func (c *carrier) carryEnds(from uint64) {
	c.call = c.room.Call(c.From, &command.Carry{To: c.To, EndsFrom: from}, func(a *command.Answer) {
		c.restsUntil = c.room.Env.Now() + carrierRest
		decoded, _, _ := command.Decode(a.Body) // an empty body has none
		if end, ok := decoded.(*command.Deliver); ok {
			next := end.First + 1
			c.call = c.room.Call(c.To, end, func(*command.Answer) { c.carryEnds(next) })
		}
	})
}
