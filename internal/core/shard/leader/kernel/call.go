package kernel

import (
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// Call is a command that the leader has not answered yet.
type Call struct {
	// Logged is what the call has put in the log, or will. Encoded is its command as the caller
	// sent it, or nil if the leader made that.
	command.Logged
	Encoded []byte
	// Query is what the call looks for. A call that looks for nothing may still name a space.
	command.Query

	Ticket link.Ticket
	// Arrival orders the calls of one leader.
	Arrival uint64
	// Note is for the feature that serves the call, until a later handler answers it.
	Note  any
	Term  *Term
	Owner Owner

	Kind command.Kind
	// Withdrawn is set once the caller has given up. Only a call that its Ticket awaits learns that.
	Withdrawn bool
}

// Owner is the leader's own record of a call, with its place among the waiters and what it holds.
type Owner interface {
	// Withdraw sets Withdrawn, and ends the call if it waits for a match.
	Withdraw()
	// Release gives up what the call holds, just before its answer.
	Release()
}

// Withdraw tells the call that its caller has given up.
func (c *Call) Withdraw() { c.Owner.Withdraw() }

// Answer ends the call with an outcome.
func (c *Call) Answer(outcome command.Outcome) {
	c.Owner.Release()
	c.Reply(&command.Answer{Outcome: outcome})
}

// Become has the call log another command than the one that its caller sent.
func (c *Call) Become(other command.Command) {
	c.Logged, c.Encoded, c.Kind = command.Logged{Command: other}, nil, other.Kind()
}

// Request is nil for a Settle, which has several, and for a command that has none.
func (c *Call) Request() *command.Request { return command.RequestOf(c.Command) }

// Requests yields all of the call's requests.
func (c *Call) Requests(yield func(*command.Request) bool) {
	if settle, ok := c.Command.(*command.Settle); ok {
		for i := range settle.Requests {
			if !yield(&settle.Requests[i].Request) {
				return
			}
		}
	} else if r := c.Request(); r != nil {
		yield(r)
	}
}

// IsNamed reports whether applying the call looks up a request's name.
func (c *Call) IsNamed() bool {
	for r := range c.Requests {
		if r.Name != "" {
			return true
		}
	}
	return false
}

// Reply sends a notice or the answer with the epoch of this instant, from which the caller learns that a span has changed.
func (c *Call) Reply(a *command.Answer) {
	a.Epoch = c.Term.Machine.Spans.Epoch(c.Space)
	c.Ticket.Answer(a)
}

// EndsIfWithdrawn answers the call if its caller has given up, and reports whether it did.
func (c *Call) EndsIfWithdrawn() bool {
	if c.Withdrawn {
		c.Answer(command.Outcome{Status: command.Cancelled})
	}
	return c.Withdrawn
}

// RefuseForRoom has the call log the refusal without the request's tuples. It must be logged, or a late copy could still run.
func (c *Call) RefuseForRoom() {
	c.Become(&command.Out{Request: *c.Request()})
	c.DiskFull = true
}
