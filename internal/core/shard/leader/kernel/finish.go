package kernel

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// Finish is a call that has been applied, and whose answer waits for the messages that Receipts name.
type Finish struct {
	Call     *Call
	Answer   command.Answer
	Receipts []command.Receipt
}

// IsWaiting reports whether some of its messages have yet to arrive or to run.
func (f *Finish) IsWaiting() bool { return len(f.Receipts) > 0 }

// EndsIfWithdrawn frees a call here and at its gateway. Its messages go on, and a retry waits for them again.
// The answer reaches no client. It has the next claims, since only the gateway knows whether their workers have gone.
func (f *Finish) EndsIfWithdrawn() bool {
	if !f.Call.Withdrawn {
		return false
	}
	for i := range 1 + len(f.Answer.Others) {
		next := f.Answer.OutcomeOf(i)
		*next = command.Outcome{Status: command.Cancelled, Count: next.Count, Secret: next.Secret}
	}
	f.Call.Reply(&f.Answer)
	return true
}

// Receiver is what a sender knows of its shard.
type Receiver struct {
	// Arrived is the position of the last message that it has stored.
	Arrived uint64
	// IsFull says that it has turned the last delivery away for want of room.
	IsFull, IsStalled bool
	// Outage is how long it has been silent, or has stored nothing that it was sent.
	Outage time.Duration
}
