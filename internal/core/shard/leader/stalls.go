package leader

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A sender is stalled while its shard is down, full or out of this node's reach. The finishes that wait
// for it must hold up nothing else, so their gateways are told. Those then stop counting them as on their
// way here (link/stalls.go), and try to deliver the messages themselves (gateway/carry/carriers.go).
//
// Nothing else then limits the outbox, which every replica keeps in memory. So past a share of that, a
// Settle for a stalled sender is not logged. It stands by without its effects, and is sent again later.

const (

	// stalledShare is the divisor of Host.MemoryBytes for the stalled outboxes that a node leads. It follows twice as many.
	stalledShare = 16
)

// stall is a sender's time without progress.
type stall struct {
	// since is when the sender became active, or one of its own deliveries last arrived.
	since time.Duration
	on    bool
	// isRefused is set once the shard has answered a delivery without storing it.
	isRefused bool
	// bytes is the size of the messages up to number `counted` that had not arrived when it was last reset.
	bytes   int
	counted uint64
}

// watchForStall is called at each tick of an active sender.
func (l *leader) watchForStall(c *sender) {
	switch lasted := l.now() - c.stall.since; {
	case lasted >= longStall:
		l.noteLongStall()
		fallthrough
	case l.term.HasStalled(c.stall.since):
		if !c.stall.on {
			c.stall.on = true
			for _, finish := range c.finishes {
				l.tellOfStall(finish, c)
			}
		}
	}
}

func (l *leader) tellOfStall(finish *pendingFinish, c *sender) {
	if c.stall.on {
		finish.call.Ticket.AnswerStalled(c.shard)
	}
}

// stalledBytes is the size of the messages that wait for a stalled sender, and 0 for any other.
func (l *leader) stalledBytes(c *sender) int {
	s := &c.stall
	if !s.on || !c.isActive {
		return 0
	}
	s.counted = max(s.counted, c.arrived)
	for _, posted := l.machine.Outbox(c.shard); s.counted < posted; {
		s.counted++
		s.bytes += l.machine.Weight(command.Receipt{Shard: c.shard, Position: s.counted})
	}
	return s.bytes
}

func (h *Host) stalledOutboxesAreFull() bool {
	bytes := 0
	for _, l := range h.leaders {
		for _, c := range l.senders.active {
			bytes += l.stalledBytes(c)
		}
	}
	return bytes >= threshold.Of(h.memoryBytes()/stalledShare, 1<<10)
}

// serveSettle logs a Settle, unless its messages would have to wait and there is no room for them.
func (l *leader) serveSettle(c *call, settle *command.Settle) {
	c.Ticket.Await(c)
	var stalled []uint32
	for _, messages := range [...][]command.Message{settle.Messages, settle.Local} {
		for i := range messages {
			m := &messages[i]
			if signature, _ := m.Beside(); m.Shard != l.shard && (signature == nil || l.machine.Diverts(m)) && l.stalledBytes(l.sender(m.Shard)) > 0 {
				stalled = append(stalled, m.Shard)
			}
		}
	}
	holdsAll := len(stalled) > 0 // The effects of merged requests go to the same shards.
	for _, sender := range l.senders.active {
		if l.stalledBytes(sender) > 0 && l.machine.ReportsTo(sender.shard, settle) {
			stalled = append(stalled, sender.shard)
		}
	}
	if l.machine.UpdatesWideBag(settle) && l.stalledBytes(l.sender(l.shard)) > 0 {
		stalled = append(stalled, l.shard)
	}
	if len(stalled) == 0 || !l.host.stalledOutboxesAreFull() {
		stalled, holdsAll = l.crowdedHomes(settle), false
	}
	if len(stalled) == 0 {
		l.proposeEffects(c)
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
	return slices.DeleteFunc(out.Parcel.OtherHomes(l.shard), func(shard uint32) bool { return l.stalledBytes(l.sender(shard)) == 0 })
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
	if earlier := l.machine.Decided(r); earlier.Secret != 0 {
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
	var receipts []command.Receipt
	for _, shard := range standby.Shards {
		for _, m := range l.sender(shard).running.messages {
			if m.Space == space {
				receipts = append(receipts, m.Receipt)
			}
		}
		_, posted := l.machine.Outbox(shard)
		receipts = append(receipts, command.Receipt{Shard: shard, Position: posted})
	}
	l.awaitDelivery(c, &command.Outcome{Receipts: receipts}, nil, 0)
}

func (s *sender) dropWithdrawn() {
	s.finishes = slices.DeleteFunc(s.finishes, (*pendingFinish).endsIfWithdrawn)
}

// EndsIfWithdrawn frees a call here and at its gateway. Its messages go on, and a retry waits for them again.
// The answer reaches no client. It has the next claims, since only the gateway knows whether their workers have gone.
func (f *pendingFinish) endsIfWithdrawn() bool {
	if !f.call.Withdrawn {
		return false
	}
	for i := range 1 + len(f.answer.Others) {
		next := f.answer.OutcomeOf(i)
		*next = command.Outcome{Status: command.Cancelled, Count: next.Count, Secret: next.Secret}
	}
	f.call.Reply(&f.answer)
	return true
}

func (l *leader) serveCarry(c *call, carry *command.Carry) {
	l.noteArrival(l.sender(carry.To), carry.Arrived, nil)
	l.answerCarry(c, carry)
}

func (l *leader) answerCarry(c *call, carry *command.Carry) {
	s := l.sender(carry.To)
	answer := command.Answer{Outcome: command.Outcome{Status: command.Done}}
	if carry.EndsFrom > 0 {
		if end := l.machine.NextEnd(s.shard, carry.EndsFrom); end != nil {
			answer.Body = command.Append(nil, end, wire.OldestVersion)
		}
	} else if _, posted := l.machine.Outbox(s.shard); s.stall.on && s.arrived < posted {
		delivery := l.machine.Delivery(s.shard, s.arrived, deliveryBytes)
		if carry.Arrived+1 < delivery.First { // See sendSkip. If the count is only out of date, a skip changes nothing.
			delivery.Messages = nil
		}
		answer.Body = command.Append(nil, delivery, wire.OldestVersion)
	}
	c.Ticket.Answer(&answer)
}
