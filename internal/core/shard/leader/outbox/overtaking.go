package outbox

import (
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// overtaker sends groups' reports ahead of the messages that a full shard has turned away. See machine/outbox/overtaking.go.
type overtaker struct {
	// The receiver has heard all reports up to the position `heard`, and there is no other up to `looked`.
	heard, looked uint64
	call          *link.Call
}

func (l *Leader) overtake(c *sender) {
	o := &c.overtaker
	if !c.isFull || o.call != nil || l.Machine.Version() < wire.Version7 {
		return
	}
	after := max(o.heard, c.arrived)
	reports, looked := l.Machine.Outboxes.ReportsAfter(c.shard, after, max(o.looked, after), deliveryBytes)
	if o.looked = looked; reports == nil {
		return
	}
	o.call = l.Links.Call(c.shard, reports, func(a *command.Answer) {
		_, posted := l.Machine.Outboxes.Positions(c.shard)
		o.heard = min(l.Machine.Outboxes.PositionOf(c.shard, a.Outcome.Count), posted)
		o.looked, o.call = o.heard, nil
	})
}

// serveOvertake logs nothing that would have no effect, since its sender would repeat that at every tick.
func (l *Leader) serveOvertake(c *kernel.Call, asked *command.Overtake) {
	if l.Machine.WouldOvertake(asked) {
		l.Propose(c)
	} else {
		c.Answer(command.Outcome{Status: command.Done, Count: l.Machine.Outboxes.ReportsHeard(asked.From)})
	}
}
