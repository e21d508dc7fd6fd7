package outbox

import (
	"slices"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// The deliveries in flight must cover what finishes produce during one commit on a busy shard.
const deliveriesInFlight = 64

// deliveryBytes bounds one delivery once it is opened, and bytesInFlight all of a sender's as they travel.
var deliveryBytes, bytesInFlight = threshold.Of(512<<10, 128), threshold.Of(8<<20, 2<<10)

// sender delivers the outbox for one other shard.
type sender struct {
	shard uint32
	// Messages up to `sent` are on their way, those up to `arrived` are stored there, and
	// those up to `logged` have been proposed for dropping here.
	sent, arrived, logged uint64
	inFlight              []*link.Call
	bytesInFlight         int
	// finishes wait for their messages on this shard.
	finishes []*kernel.Finish
	running  running
	// paused holds a sender that was turned away until the next tick.
	paused, isDue, isActive bool
	stall                   stall
	// isFull says that its last delivery was turned away for want of room.
	isFull bool
	// skip is the last call of sendSkip, or nil.
	skip      *link.Call
	overtaker overtaker
}

// Leader is a term's senders.
type Leader struct {
	*kernel.Term
	needs Needs

	byShard map[uint32]*sender
	// due may have messages to send, and active have some that are not dropped yet.
	due, active []*sender
}

// Start sends what earlier leaders have left in the outbox.
func (l *Leader) Start() {

	for _, shard := range l.Machine.Outboxes.Destinations() {
		l.markDue(l.sender(shard))
	}
}

// Stop withdraws the deliveries that are under way.
func (l *Leader) Stop() {
	for _, c := range l.active {
		for _, delivery := range c.inFlight {
			l.Links.Withdraw(delivery, nil)
		}
		l.stopAwaitingRuns(c)
		for _, call := range [...]*link.Call{c.skip, c.overtaker.call} {
			if call != nil {
				l.Links.Withdraw(call, nil)
			}
		}
	}
}

func (l *Leader) sender(shard uint32) *sender {
	c := l.byShard[shard]
	if c == nil {
		delivered, _ := l.Machine.Outboxes.Positions(shard)
		c = &sender{shard: shard, sent: delivered, arrived: delivered, logged: delivered}
		c.running.messages = slices.Clone(l.Machine.Outboxes.RunningOn(shard))
		l.byShard[shard] = c
	}
	return c
}

func (l *Leader) markDue(c *sender) {
	if !c.isActive {
		c.isActive, c.stall = true, stall{since: l.Now()}
		l.active = append(l.active, c)
	}
	if !c.isDue {
		c.isDue = true
		l.due = append(l.due, c)
		l.MarkDirty()
	}
}

// AnswerOnDelivery answers a Settle or a move, or its retry, once all its effects are stored.
// isNoticed says that its early notice holds.
func (l *Leader) AnswerOnDelivery(c *kernel.Call, outcome *command.Outcome, others []command.Outcome, stock uint64, isNoticed bool) {
	finish := &kernel.Finish{Call: c, Answer: command.Answer{Outcome: *outcome, Others: slices.Clone(others), Stock: stock, Noticed: isNoticed}}
	if len(others) == 0 {
		finish.Answer.Others = nil
	}
	var last []command.Receipt
	for i := range 1 + len(others) {
		// The requests that ran together have the same receipts.
		outcome := finish.Answer.OutcomeOf(i)
		switch {
		case len(finish.Receipts) == 0:
			finish.Receipts, last = slices.Clip(outcome.Receipts), outcome.Receipts
		case !slices.Equal(outcome.Receipts, last):
			finish.Receipts, last = append(finish.Receipts, outcome.Receipts...), outcome.Receipts
		}
		outcome.Receipts = nil
	}
	for _, receipt := range finish.Receipts {
		l.markDue(l.sender(receipt.Shard))
	}
	if settle, isSettle := c.Command.(*command.Settle); len(finish.Receipts) > 0 && isSettle && settle.WantNotice {
		finish.Answer.Noticed = true
		c.Ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Dry}})
	}
	l.followReceipts(finish)
}

func (l *Leader) followReceipts(finish *kernel.Finish) {
	for ; len(finish.Receipts) > 0; finish.Receipts = finish.Receipts[1:] {
		switch c, position := l.sender(finish.Receipts[0].Shard), finish.Receipts[0].Position; {
		case c.arrived < position:
			c.finishes = append(c.finishes, finish)
			l.tellOfStall(finish, c)
			return
		case c.running.has(position):
			c.running.finishes = append(c.running.finishes, runningFinish{Finish: finish, since: l.Now()})
			return
		}
	}
	deferLargeOutcomes(&finish.Answer)
	l.needs.AnswerWrite(finish.Call, &finish.Answer)
}

// answerBytes is more than a Settle can claim. Only recorded outcomes can add up to that.
const answerBytes = 4 * limits.BatchBytes

// deferLargeOutcomes keeps an answer small enough to send. The gateway asks for the other outcomes one by one.
func deferLargeOutcomes(a *command.Answer) {
	bytes := len(a.Outcome.Tuples)
	for i := range a.Others {
		outcome := &a.Others[i]
		bytes += len(outcome.Tuples)
		for _, note := range outcome.Notes {
			bytes += len(note.Error)
		}
		if bytes > answerBytes {
			*outcome = command.Outcome{}
		}
	}
}

// Flush sends the messages that have been posted since the last turn.
func (l *Leader) Flush() {
	for _, c := range l.due {
		c.isDue = false
		_, posted := l.Machine.Outboxes.Positions(c.shard)
		for c.sent < posted && len(c.inFlight) < deliveriesInFlight && c.bytesInFlight < bytesInFlight && !c.paused {
			l.deliver(c)
		}
		l.awaitRuns(c)
	}
	l.due = l.due[:0]
}

func (l *Leader) deliver(c *sender) {
	delivery, awaited := l.Machine.Outboxes.Delivery(c.shard, c.sent, deliveryBytes), l.nextNumber(c)
	messages := delivery.Messages
	c.sent += uint64(len(messages))
	last, size := c.sent, 0
	for i := range messages {
		if size += len(messages[i].Parcel); messages[i].IsSlow() { // These go one at a time.
			size += bytesInFlight
		}
	}
	c.bytesInFlight += size
	var call *link.Call
	call = l.Links.Call(c.shard, delivery, func(a *command.Answer) {
		c.inFlight = slices.DeleteFunc(c.inFlight, func(other *link.Call) bool { return other == call })
		c.bytesInFlight -= size
		c.isFull = a.Outcome.Status == command.Missed
		l.noteArrival(c, a.Outcome.Count, a.Claims)
		// A full shard does not say which number it awaits.
		if c.isFull || a.Outcome.Status == command.Done && a.Outcome.Count+1 < awaited {
			l.sendSkip(c)
		}
		if c.arrived < last {
			c.sent, c.paused, c.stall.isRefused = c.arrived, true, true
		} else {
			c.stall = stall{since: l.Now()}
		}
		l.markDue(c)
	})
	c.inFlight = append(c.inFlight, call)
}

// sendSkip is for a receiver that awaits numbers which will never come. One of the two shards has gone back in time.
func (l *Leader) sendSkip(c *sender) {
	if c.skip == nil || !c.skip.Waiting() {
		c.skip = l.Links.Call(c.shard, &command.Deliver{From: l.Shard, First: l.nextNumber(c)}, nil)
	}
}

// nextNumber is that of the first message that is not known to have arrived.
func (l *Leader) nextNumber(c *sender) uint64 {
	number, _ := l.Machine.Outboxes.NextNumber(c.shard, c.arrived)
	return number
}

// noteArrival is given the number of the last message that the receiver has, and those of the running ones.
func (l *Leader) noteArrival(c *sender, number uint64, running []uint64) {
	// The receiver is ahead of this outbox if a later leader has sent to it.
	_, posted := l.Machine.Outboxes.Positions(c.shard)
	arrived := min(l.Machine.Outboxes.PositionOf(c.shard, number), posted)
	if l.noteRunning(c, arrived, running); arrived > c.arrived {
		c.arrived, c.stall.bytes, c.stall.counted, c.isFull = arrived, 0, 0, false
	}
	c.sent = max(c.sent, c.arrived)
	// A finish that is out of order waits for the one before it, whose message is on its way here too.
	for len(c.finishes) > 0 && c.finishes[0].Receipts[0].Position <= c.arrived {
		finish := c.finishes[0]
		c.finishes[0], c.finishes = nil, c.finishes[1:]
		l.followReceipts(finish)
	}
	l.needs.FollowShipments()
}

// logArrivals has the replicas drop the messages that have arrived.
func (l *Leader) logArrivals(c *sender) {
	if r := &c.running; r.isUnlogged {
		arrived := &command.Arrived{To: c.shard, Through: c.arrived}
		for _, m := range r.messages {
			arrived.Running = append(arrived.Running, m.Receipt.Position)
		}
		l.ProposeOwn(arrived)
	} else if c.arrived > c.logged {
		l.ProposeOwn(&command.Delivered{To: c.shard, Through: c.arrived})
	}
	c.logged, c.running.isUnlogged = c.arrived, false
}

// Tick logs arrivals, notices stalls, and lets the senders that were turned away try again.
func (l *Leader) Tick() {
	l.active = slices.DeleteFunc(l.active, func(c *sender) bool {
		l.logArrivals(c)
		_, posted := l.Machine.Outboxes.Positions(c.shard)
		isDelivering := c.arrived < posted || len(c.inFlight) > 0 || c.overtaker.call != nil
		c.isActive, c.paused = isDelivering || len(c.running.messages) > 0, false
		if c.isActive {
			l.markDue(c)
			l.tellOfLongRuns(c)
		}
		if isDelivering {
			l.watchForStall(c)
			l.overtake(c)
		} else {
			c.stall = stall{since: l.Now()}
		}
		return !c.isActive
	})
}

// Send has the messages that were posted to a shard sent at the end of this turn.
func (l *Leader) Send(shard uint32) { l.markDue(l.sender(shard)) }

// ArrivedOn returns the position of the last message that a shard is known to have stored.
func (l *Leader) ArrivedOn(shard uint32) uint64 { return l.sender(shard).arrived }

// LogArrivalsOn logs what has arrived on a shard now, instead of at the next tick.
func (l *Leader) LogArrivalsOn(shard uint32) { l.logArrivals(l.sender(shard)) }

// AnswerOnReceipts sends a finish's answer once its messages are stored.
func (l *Leader) AnswerOnReceipts(finish *kernel.Finish) {
	for _, receipt := range finish.Receipts {
		l.Send(receipt.Shard)
	}
	l.followReceipts(finish)
}

// WaitingFinishes returns the finishes that wait for their messages, after it has ended those that were withdrawn.
func (l *Leader) WaitingFinishes() (finishes []*kernel.Finish) {
	for _, c := range l.active {
		c.dropWithdrawn()
		finishes = append(finishes, c.finishes...)
		for _, finish := range c.running.finishes {
			finishes = append(finishes, finish.Finish)
		}
	}
	return finishes
}
