package outbox

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/machine/outbox"
)

// A message is running while it has been stored, but one of its updates has yet to find its match in a wide bag.
// A sender hears which messages are running (machine/outbox/running.go) together with their arrival. One that has stopped
// running never starts again, so answers may come in any order, and from any leader or carrier.

// running is a sender's messages that have arrived, and may have an update that is pending.
type running struct {
	messages []outbox.Running
	// isUnlogged is set if they have changed since the last Arrived was proposed.
	isUnlogged bool
	finishes   []runningFinish
	// await is the last AwaitRuns, or nil.
	await *link.Call
}

type runningFinish struct {
	*kernel.Finish
	since  time.Duration
	isTold bool
}

func (r *running) has(position uint64) bool {
	_, found := outbox.FindRunning(r.messages, position)
	return found
}

func (l *Leader) numberOf(r *outbox.Running) uint64 {
	number, _ := l.Machine.Outboxes.NextNumber(r.Receipt.Shard, r.Receipt.Position-1)
	return number
}

// noteRunning takes in the numbers of the running messages among those up to the position `arrived`. It precedes the sender's note of that arrival.
func (l *Leader) noteRunning(c *sender, arrived uint64, numbers []uint64) {
	r := &c.running
	if len(numbers)+len(r.messages) == 0 {
		return
	}
	for _, number := range numbers {
		if position := l.Machine.Outboxes.PositionOf(c.shard, number); c.arrived < position && position <= arrived && !r.has(position) {
			r.messages, r.isUnlogged = append(r.messages, l.Machine.Outboxes.AsRunning(command.Receipt{Shard: c.shard, Position: position})), true
			l.stopAwaitingRuns(c)
		}
	}
	l.endRuns(c, arrived, numbers)
}

// endRuns forgets the messages up to a position, but for those with these numbers.
func (l *Leader) endRuns(c *sender, through uint64, numbers []uint64) {
	r := &c.running
	r.messages = slices.DeleteFunc(r.messages, func(m outbox.Running) bool {
		_, isRunning := slices.BinarySearch(numbers, l.numberOf(&m))
		hasEnded := !isRunning && m.Receipt.Position <= through
		r.isUnlogged = r.isUnlogged || hasEnded
		return hasEnded
	})
	waiting := r.finishes
	r.finishes = nil
	for _, finish := range waiting {
		if r.has(finish.Receipts[0].Position) {
			r.finishes = append(r.finishes, finish)
		} else {
			l.followReceipts(finish.Finish)
		}
	}
	l.markDue(c)
}

// awaitRuns has the receiver tell as soon as a message has run.
func (l *Leader) awaitRuns(c *sender) {
	r := &c.running
	if len(r.messages) == 0 || c.paused || r.await != nil && r.await.Waiting() {
		return
	}
	asked, last := &command.AwaitRuns{From: l.Shard}, r.messages[len(r.messages)-1].Receipt.Position
	for i := range r.messages {
		asked.Numbers = append(asked.Numbers, l.numberOf(&r.messages[i]))
	}
	r.await = l.Links.Call(c.shard, asked, func(a *command.Answer) {
		if a.Outcome.Status == command.Done {
			l.endRuns(c, last, a.Claims)
		}
	})
}

func (l *Leader) stopAwaitingRuns(c *sender) {
	if r := &c.running; r.await != nil {
		l.Links.Withdraw(r.await, nil)
		r.await = nil
	}
}

// tellOfLongRuns keeps the finishes that wait for pending updates from holding up others at their gateways. See stalls.go.
func (l *Leader) tellOfLongRuns(c *sender) {
	c.running.finishes = slices.DeleteFunc(c.running.finishes, func(f runningFinish) bool { return f.EndsIfWithdrawn() })
	for i := range c.running.finishes {
		if f := &c.running.finishes[i]; !f.isTold && l.HasStalled(f.since) {
			at, _ := outbox.FindRunning(c.running.messages, f.Receipts[0].Position)
			f.isTold = true
			f.Call.Ticket.AnswerPending(c.shard, c.running.messages[at].Space)
		}
	}
}

func (l *Leader) serveCarryOn(c *kernel.Call, carry *command.CarryOn) {
	l.noteArrival(l.sender(carry.To), carry.Arrived, carry.Running)
	l.answerCarry(c, &command.Carry{To: carry.To, Arrived: carry.Arrived})
}

// RunningBytes is the size of a space's messages that a shard has stored and not yet run.
func (l *Leader) RunningBytes(shard uint32, space uint64) (bytes int) {
	if c := l.byShard[shard]; c != nil {
		for i := range c.running.messages {
			if m := &c.running.messages[i]; m.Space == space {
				bytes += m.Bytes + len(m.Jobs)
			}
		}
	}
	return bytes
}
