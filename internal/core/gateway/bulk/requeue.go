package gateway

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// requeueStep is one request of a requeue that walks from shard to shard. Its cursor is
// like a scan's, and names the one shard that decides the request. From cluster version 6 on, a new requeue goes as steps.go says.
type requeueStep struct {
	Request
	walk walk
}

// walksParked reports whether a request is a requeueStep.
func walksParked(r *wire.Request) bool {
	return r.Op == wire.OpRequeue && r.Walk && r.Attempt == nil
}

func (o *requeueStep) check(*preparer) error {
	if o.Afresh { // Its cursor is from before the cluster had saves.
		return command.ErrCursor
	}
	return o.checkCursor(&o.walk, wire.Parked)
}

func (o *requeueStep) start() {
	if o.Cancel {
		o.cancel()
		return
	}
	o.walk.start(command.ErrCursor, func() {
		if !o.Cancel {
			o.call(o.walk.shard, &command.Requeue{Request: o.identity(), Pattern: o.Pattern, Cursor: o.shardCursor(), Max: o.Max}, o.answered)
		}
	})
}

// cancel is logged, as a blocking write's is.
func (o *requeueStep) cancel() {
	o.withdrawCalls()
	o.call(o.walk.shard, &command.Close{Request: o.identity(), Ending: command.Cancelled}, func(a *command.Answer) {
		o.conclude(a.Outcome, clientCursor(o.walk.shard, o.shardCursor()))
	})
}

func (o *requeueStep) answered(a *command.Answer) {
	outcome := a.Outcome
	if len(a.Cursor) > 0 || outcome.Status == command.Refused {
		o.conclude(outcome, clientCursor(o.walk.shard, a.Cursor))
		return
	}
	next := o.walk // A cancel still needs the shard that has decided.
	next.step(a, func(more bool) {
		if more {
			o.conclude(outcome, clientCursor(next.shard, nil))
		} else {
			o.conclude(outcome, nil)
		}
	})
}

func (o *requeueStep) conclude(outcome command.Outcome, next []byte) {
	if outcome.Status == command.Missed { // others have taken the jobs that were picked
		outcome.Status = command.None
	}
	reply := o.replyFor(o.walk.shard, &outcome, &wire.Reply{})
	if reply.Code == "" {
		reply.Cursor, reply.Walked = next, len(next) == 0
	}
	o.reply(reply)
}
