package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
)

// Every replica keeps the outbox in memory, and nothing else limits it while a receiver is stalled. So past a share
// of the node's memory, a Settle for such a receiver is not logged. It stands by without its effects, and is sent again later.

// stalledShare is the divisor of Host.MemoryBytes for the stalled outboxes that a node leads. It follows twice as many.
const stalledShare = 16

func (h *Host) stalledOutboxesAreFull() bool {
	bytes := 0
	for _, l := range h.leaders {
		bytes += l.outbox.AllStalledBytes()
	}
	return bytes >= threshold.Of(h.memoryBytes()/stalledShare, 1<<10)
}

// serveSettle logs a Settle, unless its messages would have to wait and there is no room for them.
func (l *leader) serveSettle(c *call, settle *command.Settle) {
	c.Ticket.Await(c)
	stalled, holdsAll := l.outbox.StalledFor(settle)
	if len(stalled) == 0 || !l.host.stalledOutboxesAreFull() {
		stalled, holdsAll = l.crowdedHomes(settle), false
	}
	if len(stalled) == 0 {
		l.match.ProposeEffects(&c.matching)
		return
	}
	if !holdsAll && len(settle.Requests) > 1 { // The gateway sends them again one by one.
		c.Answer(command.Outcome{Status: command.Undecided})
		return
	}
	standby := &command.Standby{Request: command.Request{Space: c.Space}, Claims: slices.Clone(settle.Claims), Shards: stalled}
	for r := range c.Requests {
		standby.Claims = l.appendNextJobs(standby.Claims, r)
	}
	l.standBy(c.Ticket, standby)
}

// stalledHomes returns the shards to which an out of groups would post members that have to wait.
func (l *leader) stalledHomes(out *command.Out) []uint32 {
	return slices.DeleteFunc(out.Parcel.OtherHomes(l.shard), func(shard uint32) bool { return !l.outbox.IsBackedUp(shard) })
}

func (l *leader) serveStandby(c *call, standby *command.Standby) {
	if standby.IsFence() {
		l.fences.arrived = append(l.fences.arrived, c.Ticket)
		l.markDirty()
		return
	}
	if len(standby.Claims) > 0 {
		standby.Claims = l.appendNextJobs(standby.Claims, &standby.Request)
	}
	l.standBy(c.Ticket, standby)
}

// appendNextJobs appends the claims that an earlier copy of a Settle's request has made.
func (l *leader) appendNextJobs(claims []uint64, r *command.Request) []uint64 {
	if earlier := l.machine.Requests.Decided(r); earlier.Secret != 0 {
		for n := range earlier.Count {
			claims = append(claims, earlier.Secret+n)
		}
	}
	return claims
}

// standBy answers with Undecided once the messages that the standby's shards have yet to get have arrived, and those of its space have run.
func (l *leader) standBy(ticket link.Ticket, standby *command.Standby) {
	space := standby.Request.Space
	standby.Request = command.Request{} // it may lie in a large batch
	c := l.newCall(standby)
	c.Ticket = ticket
	ticket.Await(c)
	if len(standby.Claims) == 0 && space != 0 {
		l.standByForUpdates(c, space)
		return
	}
	l.awaitDelivery(c, &command.Outcome{Receipts: l.outbox.Backlog(standby.Shards, space)}, nil, 0)
}
