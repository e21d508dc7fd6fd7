package match

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// A move between spaces announces each batch, its shipment, before the batch leaves. This is the sending shard's part
// (machine/moves/shipments.go). Between its two entries the Take waits here for its
// announcements to arrive. It keeps its tuples for as long as that takes. A shipment is abandoned only if its Take has
// ended or has no tuples, or if a target is down. The Take announces it anew when it can go on.

// shipping is the state of a Take that a Ship has become.
type shipping struct {
	shipment     uint64
	stopsAtLoads bool
	// refusal is set if the target's quota has no room for a match.
	refusal string
	// isWalked says that a walk has picked its tuples, so that it has no reservation.
	isWalked bool
	// outages counts the times that it was abandoned for a target that was down.
	outages int
	// awaited are the messages that it has waited for since announcedAt.
	awaited     []command.Receipt
	announcedAt time.Duration
	// toldOf is the stalled target that its gateway knows of, if hasTold is set.
	toldOf  uint32
	hasTold bool
	// held keeps its tuples, since others might belong on other shards. It may be nil.
	held *Reservation
	// firstOf is the attempt that it is the first copy of, if any, and repeats are the later ones.
	firstOf attemptID
	repeats []*Call
}

type shipments struct {
	// searching are the moves of any kind that have found a part of their batches, and waiting have announced theirs.
	searching, waiting []*Call
	// takes has the call of each shipment that is to go on. One that an earlier leader has announced has none.
	takes map[uint64]*Call
	// abandoned has those whose Abandon is in the log.
	abandoned map[uint64]bool
	repeats
}

// mostDoublings bounds how far a shipment's patience with silent targets grows.
const mostDoublings = 6

// BeginShipping is for the Take that a Ship has become. If refusal is set, the target's quota has no room for a match.
func (c *Call) BeginShipping(asked *command.Ship, refusal string, isWalked bool) {
	c.shipping = &shipping{shipment: c.Term.Env.Random() | 1, stopsAtLoads: asked.StopsAtLoads, refusal: refusal, isWalked: isWalked}
}

// IsShipping reports whether the call has been a Ship.
func (c *Call) IsShipping() bool { return c.shipping != nil }

// ShippingRefusal says why a move may not take its matches to their space. It is empty for any other call.
func (c *Call) ShippingRefusal() string {
	if c.shipping == nil {
		return ""
	}
	return c.shipping.refusal
}

// StopsAtLoad reports whether it has ended a Take that must not move the tuples which it has been granted.
func (l *Leader) StopsAtLoad(c *Call, held *Reservation) bool {
	if c.shipping == nil || !c.shipping.stopsAtLoads || !l.Machine.Moves.HasLoads(c.Space) {
		return false
	}
	l.release(held)
	l.ProposeEnding(c, command.FromLoad)
	return true
}

// awaitsAnnouncements sees the outcome of each entry of a shipping call, and reports whether the call is left waiting.
func (l *Leader) awaitsAnnouncements(c *Call, outcome *command.Outcome) bool {
	s := c.shipping
	if outcome.Status != command.Undecided {
		l.StopShipping(c)
	}
	if outcome.Status != command.Undecided || len(outcome.Receipts) == 0 {
		return false
	}
	s.awaited, s.held, s.announcedAt, c.held = outcome.Receipts, c.held, l.Now(), nil
	if held := s.held; held != nil { // a hand-off has none
		delete(l.waiters.picking, c.attemptID())
		for _, part := range held.more { // they are gathered again
			l.release(part)
		}
		held.take, held.more = nil, nil
	}
	l.shipments.takes[s.shipment] = c
	delete(l.shipments.abandoned, s.shipment)
	for _, receipt := range s.awaited {
		l.needs.Send(receipt.Shard)
	}
	l.shipments.waiting = append(l.shipments.waiting, c)
	return true
}

// StopShipping has the next tick abandon whatever a call that is ending has announced and not sent.
func (l *Leader) StopShipping(c *Call) {
	if c.shipping != nil {
		delete(l.shipments.takes, c.shipping.shipment)
		l.releaseRepeats(c)
	}
}

// FollowShipments goes on with the waiting Takes that can.
func (l *Leader) FollowShipments() {
	if len(l.shipments.waiting) > 0 { // Every delivery comes here, and the method value allocates.
		l.shipments.waiting = slices.DeleteFunc(l.shipments.waiting, l.followShipment)
	}
}

func (l *Leader) followShipment(c *Call) (stopsWaiting bool) {
	s := c.shipping
	var isOnItsWay, isFull, isDown bool
	var stalled uint32
	var isStalled bool
	for _, receipt := range s.awaited {
		if to := l.needs.Receiver(receipt.Shard); to.Arrived < receipt.Position {
			isOnItsWay, isFull, isDown = true, isFull || to.IsFull, isDown || l.countsAsDown(to.Outage, s)
			if to.IsStalled {
				stalled, isStalled = receipt.Shard, true
			}
		}
	}
	if isStalled && (!s.hasTold || stalled != s.toldOf) { // Their gateways then try to carry the announcement.
		c.Ticket.AnswerStalled(stalled)
		for _, repeat := range s.repeats {
			repeat.Ticket.AnswerStalled(stalled)
		}
	}
	s.toldOf, s.hasTold = stalled, isStalled
	if isDown && l.shipments.takes[s.shipment] != nil { // It must not keep takers waiting, nor the probes of the other targets.
		s.outages++
		l.StopShipping(c)
	}
	isGivenUp := c.isGivenUp()
	if isGivenUp || isFull || isDown {
		l.release(s.held)
		s.held = nil
	}
	switch {
	case isGivenUp:
		c.Answer(command.Outcome{Status: command.Cancelled})
	case isFull:
		l.ProposeEnding(c, command.TargetFull)
	case isOnItsWay:
		return false
	default:
		for _, receipt := range s.awaited {
			l.needs.LogArrivalsOn(receipt.Shard)
		}
		l.shipOn(c)
	}
	return true
}

// countsAsDown reports whether a target has lately been silent, or has stored nothing that it was sent. One that is only
// slow does neither. The patience doubles with each outage, since a gateway may be carrying what this node cannot deliver.
func (l *Leader) countsAsDown(outage time.Duration, s *shipping) bool {
	return min(outage, l.Now()-s.announcedAt) >= kernel.StalledAfter*l.Links.View().TimeoutScale()<<min(s.outages, mostDoublings)
}

// shipOn logs a Take again, whose announcements have arrived.
func (l *Leader) shipOn(c *Call) {
	held := c.shipping.held
	switch c.shipping.held = nil; {
	case c.shipping.isWalked:
		l.Propose(&c.Call)
	case held != nil:
		l.grant(c, held)
	default:
		l.Enqueue(c)
	}
}

func (l *Leader) tickShipments() {
	l.tickFillings()
	l.FollowShipments()
	announced, all := l.Machine.Moves.Shipments(), &l.shipments
	maps.DeleteFunc(all.abandoned, func(shipment uint64, _ bool) bool { return !slices.Contains(announced, shipment) })
	// A Take in the queue may be waiting for another shipment, which waits for it in turn.
	maps.DeleteFunc(all.takes, func(_ uint64, c *Call) bool { return c.place != nil && c.filling == nil || c.isGivenUp() })
	for _, shipment := range announced {
		if all.takes[shipment] == nil && !all.abandoned[shipment] {
			all.abandoned[shipment] = true
			l.ProposeOwn(&command.Abandon{Shipment: shipment})
		}
	}
}
