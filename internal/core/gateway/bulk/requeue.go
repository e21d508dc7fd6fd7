package bulk

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// requeueStep is one request of a requeue that walks from shard to shard. Its cursor is
// like a scan's, and names the one shard that decides the request. From cluster version 6 on, a new requeue goes as steps.go says.
type requeueStep struct {
	kernel.Request
	walk kernel.Walk
}

// walksParked reports whether a request is a requeueStep.
func walksParked(r *wire.Request) bool {
	return r.Op == wire.OpRequeue && r.Walk && r.Attempt == nil
}

func (o *requeueStep) Validate(*kernel.Preparer) error {
	if o.Afresh { // Its cursor is from before the cluster had saves.
		return command.ErrCursor
	}
	return o.CheckCursor(&o.walk, wire.Parked)
}

func (o *requeueStep) Start() {
	if o.Cancel {
		o.OnCancel()
		return
	}
	o.walk.Start(command.ErrCursor, func() {
		if !o.Cancel {
			o.Call(o.walk.Shard, &command.Requeue{Request: o.Identity(), Pattern: o.Pattern, Cursor: o.ShardCursor(), Max: o.Max}, o.answered)
		}
	})
}

// OnCancel is logged, as a blocking write's is.
func (o *requeueStep) OnCancel() {
	o.WithdrawCalls()
	o.Call(o.walk.Shard, &command.Close{Request: o.Identity(), Ending: command.Cancelled}, func(a *command.Answer) {
		o.conclude(a.Outcome, kernel.ClientCursor(o.walk.Shard, o.ShardCursor()))
	})
}

func (o *requeueStep) answered(a *command.Answer) {
	outcome := a.Outcome
	if len(a.Cursor) > 0 || outcome.Status == command.Refused {
		o.conclude(outcome, kernel.ClientCursor(o.walk.Shard, a.Cursor))
		return
	}
	next := o.walk // A cancel still needs the shard that has decided.
	next.Step(a, func(more bool) {
		if more {
			o.conclude(outcome, kernel.ClientCursor(next.Shard, nil))
		} else {
			o.conclude(outcome, nil)
		}
	})
}

func (o *requeueStep) conclude(outcome command.Outcome, next []byte) {
	if outcome.Status == command.Missed { // others have taken the jobs that were picked
		outcome.Status = command.None
	}
	reply := o.ReplyFor(o.walk.Shard, &outcome, &wire.Reply{})
	if reply.Code == "" {
		reply.Cursor, reply.Walked = next, len(next) == 0
	}
	o.Reply(reply)
}
