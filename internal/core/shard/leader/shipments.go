package leader

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// This is a source's part in a shipment (machine/shipments.go). Between its two entries the Take waits here for its
// announcements to arrive. Time decides only when a shipment is abandoned, after which its Take announces it anew.

// shipping is the state of a Take that a Ship has become.
type shipping struct {
	shipment     uint64
	stopsAtLoads bool
	// refusal is set if the target's quota has no room for a match.
	refusal string
	// tries counts the entries that have only announced it.
	tries int
	// awaited are the messages that it waits for.
	awaited []command.Receipt
	// toldOf is the stalled sender that its gateway knows of, or nil.
	toldOf *sender
	// held keeps its tuples until heldUntil, since others might belong on other shards. It may be nil.
	held      *reservation
	heldUntil time.Duration
}

type shipments struct {
	// searching are the moves of any kind that have found a part of their batches, and waiting have announced theirs.
	searching, waiting []*call
	// endsAt is when each is abandoned. One that an earlier leader has announced has no time left.
	endsAt map[uint64]time.Duration
}

// mostDoublings bounds how far a shipment's time grows with its tries.
const mostDoublings = 6

func (l *leader) serveShip(c *call, asked *command.Ship) {
	take := l.newCall(&asked.Take)
	take.ticket, take.arrival = c.ticket, c.arrival
	take.shipping = &shipping{shipment: l.host.env.Random() | 1, stopsAtLoads: asked.StopsAtLoads, refusal: c.refusal}
	take.ticket.Await(take)
	l.serveTake(take)
}

// stopsAtLoad reports whether it has ended a Take that must not move the tuples which it has been granted.
func (l *leader) stopsAtLoad(c *call, held *reservation) bool {
	if c.shipping == nil || !c.shipping.stopsAtLoads || !l.machine.HasLoads(c.Space) {
		return false
	}
	l.release(held)
	l.proposeEnding(c, command.FromLoad)
	return true
}

// awaitsAnnouncements sees the outcome of each entry of a shipping call, and reports whether the call is left waiting.
func (l *leader) awaitsAnnouncements(c *call, outcome *command.Outcome) bool {
	s := c.shipping
	if outcome.Status != command.Undecided {
		l.stopShipping(c)
	}
	if outcome.Status != command.Undecided || len(outcome.Receipts) == 0 {
		return false
	}
	s.awaited, s.held, s.heldUntil, c.held = outcome.Receipts, c.held, l.now()+offerTime, nil
	if held := s.held; held != nil { // a hand-off has none
		delete(l.waiters.picking, c.attemptID())
		for _, part := range held.more { // they are gathered again
			l.release(part)
		}
		held.take, held.more = nil, nil
	}
	// A shard that is down must not keep the probes of the others waiting, and a slow one must not stop the move for good.
	l.shipments.endsAt[s.shipment] = l.now() + stalledAfter*l.host.links.View().TimeoutScale()<<min(s.tries, mostDoublings)
	s.tries++
	for _, receipt := range s.awaited {
		l.markDue(l.sender(receipt.Shard))
	}
	l.shipments.waiting = append(l.shipments.waiting, c)
	return true
}

// stopShipping has the next tick abandon whatever a call that is ending has announced and not sent.
func (l *leader) stopShipping(c *call) {
	if c.shipping != nil {
		delete(l.shipments.endsAt, c.shipping.shipment)
	}
}

// followShipments goes on with the waiting Takes that can.
func (l *leader) followShipments() {
	l.shipments.waiting = slices.DeleteFunc(l.shipments.waiting, l.followShipment)
}

func (l *leader) followShipment(c *call) (stopsWaiting bool) {
	s := c.shipping
	var isOnItsWay, isFull bool
	var stalled *sender
	for _, receipt := range s.awaited {
		if to := l.sender(receipt.Shard); to.arrived < receipt.Position {
			isOnItsWay, isFull = true, isFull || to.isFull
			if to.stall.on {
				stalled = to
			}
		}
	}
	if stalled != nil && stalled != s.toldOf { // so that its gateway tries to carry the announcement
		c.ticket.AnswerStalled(stalled.shard)
	}
	s.toldOf = stalled
	if c.withdrawn || isFull || stalled != nil || l.now() >= s.heldUntil {
		l.release(s.held)
		s.held = nil
	}
	switch {
	case c.withdrawn:
		c.answer(command.Outcome{Status: command.Cancelled})
	case isFull:
		l.proposeEnding(c, command.TargetFull)
	case isOnItsWay:
		return false
	default:
		for _, receipt := range s.awaited {
			l.logArrivals(l.sender(receipt.Shard))
		}
		if held := s.held; held != nil {
			s.held = nil
			l.grant(c, held)
		} else {
			l.enqueue(c)
		}
	}
	return true
}

func (l *leader) tickShipments() {
	l.tickFillings()
	l.followShipments()
	announced, endsAt := l.machine.Shipments(), l.shipments.endsAt
	maps.DeleteFunc(endsAt, func(shipment uint64, _ time.Duration) bool { return !slices.Contains(announced, shipment) })
	for _, shipment := range announced {
		if l.now() >= endsAt[shipment] {
			endsAt[shipment] = math.MaxInt64
			l.proposeOwn(&command.Abandon{Shipment: shipment})
		}
	}
}
