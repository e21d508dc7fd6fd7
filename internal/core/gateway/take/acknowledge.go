package gateway

import (
	"github.com/shardline/shardline/internal/core/shard/command"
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

// receipt is a request that does nothing, for a client that has no other use for the slot of a large take.
type receipt struct{ Request }

func (o *receipt) start() { o.reply(&wire.Reply{}) }
