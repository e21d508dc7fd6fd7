package link

import "github.com/shardline/shardline/internal/core/shard/command"

// A call is stalled once its leader has said that it waits for another shard. Its own shard is not behind,
// so it leaves the window and the backlog, and counts among the stuck bytes until it is answered.

// Stall is a shard whose leader cannot deliver its messages to another.
type Stall struct {
	From, To uint32
	// Space, unless it is zero, says that only this space's pending updates on shard To are held up.
	Space uint64
}

// AnswerStalled sends the notice that the call waits for this shard. It needs cluster version 3.
func (t Ticket) AnswerStalled(shard uint32) {
	t.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Dry, Shard: shard}, Stalled: true})
}

// AnswerPending sends the notice that the call waits for a space's pending updates on this shard.
func (t Ticket) AnswerPending(shard uint32, space uint64) {
	t.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Dry, Shard: shard, Count: space}, Stalled: true})
}

// AnswerOverdue sends the notice that the call waits for a shipment from this shard, which does not stall it. It needs cluster version 3.
func (t Ticket) AnswerOverdue(shard uint32) {
	t.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Dry, Shard: shard}, Expects: true})
}

// IsStalled reports whether one of this node's calls waits for a stall to end.
func (l *Links) IsStalled(stall Stall) bool { return l.stalls[stall] > 0 }

// StalledBytes is the part of StuckBytes that is in stalled calls.
func (l *Links) StalledBytes() int { return l.stalledBytes }

// stalledBytes is about what a stalled call holds. For small finishes, that is mostly their requests.
func (c *Call) stalledBytes() int {
	if settle, ok := c.command.(*command.Settle); ok {
		return c.bytes + len(settle.Requests)*heldCallBytes
	}
	return c.bytes
}

func (l *Links) noteStall(call *Call, notice *command.Outcome) {
	l.leaveWindow(call)
	l.uncount(call)
	call.stall = &Stall{call.stream.shard, notice.Shard, notice.Count}
	l.stalls[*call.stall]++
	l.stuckBytes += call.stalledBytes()
	l.stalledBytes += call.stalledBytes()
	if l.OnStall != nil {
		l.OnStall(*call.stall)
	}
}

// uncount takes a call out of the backlog or the stuck bytes.
func (l *Links) uncount(call *Call) {
	if call.stall == nil {
		l.account(call.stream, -call.bytes, -call.updateBytes)
		return
	}
	l.stuckBytes -= call.stalledBytes()
	l.stalledBytes -= call.stalledBytes()
	if l.stalls[*call.stall]--; l.stalls[*call.stall] == 0 {
		delete(l.stalls, *call.stall)
	}
}
