package take

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// acknowledge goes to the shard that decided a named take: for an open one, that of its last attempt. So does the undo of a drain's take.
type acknowledge struct{ kernel.Request }

func (o *acknowledge) Start() {
	if o.IsNarrow() {
		o.tell(o.Span.Home(), 0)
	} else {
		o.findLastAttempt()
	}
}

func (o *acknowledge) findLastAttempt() {
	o.Call(o.HomeShard(), &command.Home{Request: o.NamedIdentity()}, func(a *command.Answer) {
		switch home := &a.Outcome; {
		case home.Directed:
			o.tell(o.HomeShard(), 0)
		case home.Status == command.Done && home.Attempt > 0:
			o.tell(home.Shard, home.Attempt)
		default:
			o.Conclude(0, home)
		}
	})
}

func (o *acknowledge) tell(shard, attempt uint32) {
	take := o.NamedIdentity()
	take.Attempt = attempt
	var asked command.Command = &command.Acknowledge{Request: take}
	if o.Op == wire.OpUndo {
		asked = &command.Undo{Request: take}
	}
	o.Call(shard, asked, func(a *command.Answer) {
		if a.Outcome.Status == command.Wide {
			o.findLastAttempt()
		} else {
			o.Conclude(shard, &a.Outcome)
		}
	})
}

// receipt is a request that does nothing, for a client that has no other use for the slot of a large take.
type receipt struct{ kernel.Request }

func (o *receipt) Start() { o.Reply(&wire.Reply{}) }
