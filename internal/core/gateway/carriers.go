package gateway

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// Two leaders may be out of each other's reach, even through a relay, while a gateway reaches both. So a
// gateway whose call waits for an outbox carries the messages itself. They are numbered, so any number of
// carriers and the leader's own sender store each of them once.

// carrierRest is the pause after there was nothing to carry, or no room for it.
const carrierRest = 200 * time.Millisecond

// carrier takes the messages of one stall across, a delivery at a time.
type carrier struct {
	link.Stall
	gateway    *Gateway
	call       *link.Call
	restsUntil time.Duration
}

func (g *Gateway) startCarrier(stall link.Stall) {
	if !slices.ContainsFunc(g.carriers, func(c *carrier) bool { return c.Stall == stall }) {
		c := &carrier{Stall: stall, gateway: g}
		g.carriers = append(g.carriers, c)
		c.begin()
	}
}

func (g *Gateway) tickCarriers() {
	g.carriers = slices.DeleteFunc(g.carriers, func(c *carrier) bool {
		if !g.links.IsStalled(c.Stall) {
			g.links.Withdraw(c.call, nil)
			return true
		}
		if !c.call.Waiting() && g.env.Now() >= c.restsUntil {
			c.begin()
		}
		return false
	})
}

// begin delivers nothing, so no message is fetched for a shard that is down or full.
func (c *carrier) begin() { c.deliver(&command.Deliver{From: c.From}) }

func (c *carrier) deliver(delivery command.Command) {
	c.call = c.gateway.call(c.To, delivery, func(a *command.Answer) {
		c.restsUntil = c.gateway.env.Now() + carrierRest
		if a.Outcome.Status == command.Done {
			c.fetch(a.Outcome.Count)
		}
	})
}

func (c *carrier) fetch(arrived uint64) {
	c.call = c.gateway.call(c.From, &command.Carry{To: c.To, Arrived: arrived}, func(a *command.Answer) {
		if delivery, _, err := command.Decode(a.Body); err == nil { // an empty body has none
			c.deliver(delivery)
		}
	})
}
