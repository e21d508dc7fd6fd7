package gateway

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// acknowledge goes to the shard that decided a named take: for an open one, that of its last attempt. So does the undo of a drain's take.
type acknowledge struct{ Request }

func (o *acknowledge) start() {
	if o.isNarrow() {
		o.tell(o.span.Home(), 0)
	} else {
		o.findLastAttempt()
	}
}

func (o *acknowledge) findLastAttempt() {
	o.call(o.homeShard(), &command.Home{Request: o.namedIdentity()}, func(a *command.Answer) {
		switch home := &a.Outcome; {
		case home.Directed:
			o.tell(o.homeShard(), 0)
		case home.Status == command.Done && home.Attempt > 0:
			o.tell(home.Shard, home.Attempt)
		default:
			o.conclude(0, home)
		}
	})
}

func (o *acknowledge) tell(shard, attempt uint32) {
	take := o.namedIdentity()
	take.Attempt = attempt
	var asked command.Command = &command.Acknowledge{Request: take}
	if o.Op == wire.OpUndo {
		asked = &command.Undo{Request: take}
	}
	o.call(shard, asked, func(a *command.Answer) {
		if a.Outcome.Status == command.Wide {
			o.findLastAttempt()
		} else {
			o.conclude(shard, &a.Outcome)
		}
	})
}

// A shard keeps a slot's answer until that slot's next request comes there. A collector's next take
// may go to any shard, so it would leave a large answer on each. Its gateway therefore acknowledges
// such an answer once the client has gone on to the slot's next request.

var largeHaulBytes = threshold.Of(wire.LargeHaulBytes, 16)

// receipt is a request that does nothing, for a client that has no other use for the slot of a large take.
type receipt struct{ Request }

func isReceipt(r *wire.Request) bool {
	return r.Op == wire.OpAcknowledge && r.Name == "" && len(r.Pattern) == 0
}

func (o *receipt) start() { o.reply(&wire.Reply{}) }

// haul is a take or an update whose shard keeps a large answer.
type haul struct {
	shard uint32
	take  command.Request
}

func (r *Request) noteHaul(shard uint32, outcome *command.Outcome) {
	if len(outcome.Tuples) < largeHaulBytes || r.Name != "" {
		return
	}
	if r.client.hauls == nil {
		r.client.hauls = map[uint32]haul{}
	}
	r.client.hauls[r.Slot] = haul{shard, r.identity()}
}

func (c *Client) acknowledgeHaul(next *Request) {
	if last, ok := c.hauls[next.Slot]; ok && last.take.Seq < next.Seq {
		delete(c.hauls, next.Slot)
		// An undo needs that answer, and another take or update on the same shard replaces it.
		if next.Op != wire.OpUndo && !next.recordsOn(last.shard) {
			c.gateway.call(last.shard, &command.Acknowledge{Request: last.take}, nil)
		}
	}
}

// recordsOn reports whether r will replace its slot's record on that shard.
func (r *Request) recordsOn(shard uint32) bool {
	switch o := r.operation.(type) {
	case *directedTake:
		return r.Name == "" && o.span.Home() == shard && !o.isWide()
	case *update:
		return r.Name == "" && o.span.Home() == shard
	default:
		return false
	}
}
