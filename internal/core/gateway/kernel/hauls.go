package kernel

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A shard keeps a slot's answer until that slot's next request comes there. A collector's next take
// may go to any shard, so it would leave a large answer on each. Its gateway therefore acknowledges
// such an answer once the client has gone on to the slot's next request.

var LargeHaulBytes = threshold.Of(wire.LargeHaulBytes, 16)

// haul is a take or an update whose shard keeps a large answer.
type haul struct {
	shard uint32
	take  command.Request
}

// NoteHaul remembers a large answer, which is acknowledged once the slot has its next request.
func (r *Request) NoteHaul(shard uint32, outcome *command.Outcome) {
	if len(outcome.Tuples) < LargeHaulBytes || r.Name != "" {
		return
	}
	if r.Client.hauls == nil {
		r.Client.hauls = map[uint32]haul{}
	}
	r.Client.hauls[r.Slot] = haul{shard, r.Identity()}
}

func (c *Client) acknowledgeHaul(next *Request) {
	if last, ok := c.hauls[next.Slot]; ok && last.take.Seq < next.Seq {
		delete(c.hauls, next.Slot)
		// An undo needs that answer, and another take or update on the same shard replaces it.
		if next.Op != wire.OpUndo && !next.recordsOn(last.shard) {
			c.gateway.Call(last.shard, &command.Acknowledge{Request: last.take}, nil)
		}
	}
}

// recordsOn reports whether r will replace its slot's record on that shard.
func (r *Request) recordsOn(shard uint32) bool {
	o, ok := r.operation.(HomeWrite)
	return ok && r.Name == "" && r.Span.Home() == shard && o.RecordsAtHome()
}
