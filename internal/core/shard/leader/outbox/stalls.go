package outbox

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A sender is stalled while its shard is down, full or out of this node's reach. The finishes that wait
// for it must hold up nothing else, so their gateways are told. Those then stop counting them as on their
// way here (link/stalls.go), and try to deliver the messages themselves (gateway/carry/carriers.go).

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
func (l *Leader) watchForStall(c *sender) {
	switch lasted := l.Now() - c.stall.since; {
	case lasted >= longStall:
		l.needs.NoteLongStall()
		fallthrough
	case l.HasStalled(c.stall.since):
		if !c.stall.on {
			c.stall.on = true
			for _, finish := range c.finishes {
				l.tellOfStall(finish, c)
			}
		}
	}
}

func (l *Leader) tellOfStall(finish *kernel.Finish, c *sender) {
	if c.stall.on {
		finish.Call.Ticket.AnswerStalled(c.shard)
	}
}

// stalledBytes is the size of the messages that wait for a stalled sender, and 0 for any other.
func (l *Leader) stalledBytes(c *sender) int {
	s := &c.stall
	if !s.on || !c.isActive {
		return 0
	}
	s.counted = max(s.counted, c.arrived)
	for _, posted := l.Machine.Outboxes.Positions(c.shard); s.counted < posted; {
		s.counted++
		s.bytes += l.Machine.Outboxes.Weight(command.Receipt{Shard: c.shard, Position: s.counted})
	}
	return s.bytes
}

func (s *sender) dropWithdrawn() {
	s.finishes = slices.DeleteFunc(s.finishes, (*kernel.Finish).EndsIfWithdrawn)
}

func (l *Leader) serveCarry(c *kernel.Call, carry *command.Carry) {
	l.noteArrival(l.sender(carry.To), carry.Arrived, nil)
	l.answerCarry(c, carry)
}

func (l *Leader) answerCarry(c *kernel.Call, carry *command.Carry) {
	s := l.sender(carry.To)
	answer := command.Answer{Outcome: command.Outcome{Status: command.Done}}
	if carry.EndsFrom > 0 {
		if end := l.Machine.Moves.NextEnd(s.shard, carry.EndsFrom); end != nil {
			answer.Body = command.Append(nil, end, wire.OldestVersion)
		}
	} else if _, posted := l.Machine.Outboxes.Positions(s.shard); s.stall.on && s.arrived < posted {
		delivery := l.Machine.Outboxes.Delivery(s.shard, s.arrived, deliveryBytes)
		if carry.Arrived+1 < delivery.First { // See sendSkip. If the count is only out of date, a skip changes nothing.
			delivery.Messages = nil
		}
		answer.Body = command.Append(nil, delivery, wire.OldestVersion)
	}
	c.Ticket.Answer(&answer)
}

// StalledFor returns the stalled shards to which a Settle would post. holdsAll says that each of its merged requests would.
func (l *Leader) StalledFor(settle *command.Settle) (stalled []uint32, holdsAll bool) {
	for _, messages := range [...][]command.Message{settle.Messages, settle.Local} {
		for i := range messages {
			m := &messages[i]
			if signature, _ := m.Beside(); m.Shard != l.Shard && (signature == nil || l.Machine.Diverts(m)) && l.stalledBytes(l.sender(m.Shard)) > 0 {
				stalled = append(stalled, m.Shard)
			}
		}
	}
	holdsAll = len(stalled) > 0 // The effects of merged requests go to the same shards.
	for _, sender := range l.active {
		if l.stalledBytes(sender) > 0 && l.Machine.ReportsTo(sender.shard, settle) {
			stalled = append(stalled, sender.shard)
		}
	}
	if l.Machine.Updates.UpdatesWideBag(settle) && l.stalledBytes(l.sender(l.Shard)) > 0 {
		stalled = append(stalled, l.Shard)
	}
	return stalled, holdsAll
}

// Backlog returns receipts for all that some shards have yet to store, and for a space's messages that they have yet to run.
func (l *Leader) Backlog(shards []uint32, space uint64) (receipts []command.Receipt) {
	for _, shard := range shards {
		for _, m := range l.sender(shard).running.messages {
			if m.Space == space {
				receipts = append(receipts, m.Receipt)
			}
		}
		_, posted := l.Machine.Outboxes.Positions(shard)
		receipts = append(receipts, command.Receipt{Shard: shard, Position: posted})
	}
	return receipts
}

// IsBackedUp reports whether messages wait for a shard whose sender is stalled.
func (l *Leader) IsBackedUp(shard uint32) bool { return l.stalledBytes(l.sender(shard)) > 0 }

// AllStalledBytes is the size of the messages that wait for stalled senders.
func (l *Leader) AllStalledBytes() (bytes int) {
	for _, c := range l.active {
		bytes += l.stalledBytes(c)
	}
	return bytes
}

// Receiver tells how the deliveries to a shard are going.
func (l *Leader) Receiver(shard uint32) kernel.Receiver {
	c, outage := l.sender(shard), l.Links.Silence(shard)
	if c.stall.isRefused {
		outage = l.Now() - c.stall.since
	}
	return kernel.Receiver{Arrived: c.arrived, IsFull: c.isFull, IsStalled: c.stall.on, Outage: outage}
}

// longStall is longer than an election or a restart takes.
const longStall = time.Minute
