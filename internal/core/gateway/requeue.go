package gateway

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// requeueStep is one request of a requeue that walks the candidate shards in order. Its cursor is
// like a scan's, and names the one shard that decides the request. See leader/requeue.go.
type requeueStep struct {
	Request
	// index is that shard's place among the candidates.
	index int
}

// walksParked reports whether a request is a requeueStep.
func walksParked(r *wire.Request) bool {
	return r.Op == wire.OpRequeue && r.Walk && r.Attempt == nil
}

func (o *requeueStep) check(*preparer) error {
	err := o.checkCursor(wire.Parked)
	if err == nil && len(o.Cursor) > 0 {
		o.index = o.cursorIndex()
	}
	return err
}

func (o *requeueStep) place() []byte { return o.Cursor[min(len(o.Cursor), shardBytes):] }

func (o *requeueStep) start() {
	if o.Cancel {
		o.cancel()
	} else {
		o.call(o.span.At(o.index), &command.Requeue{Request: o.identity(), Pattern: o.Pattern, Cursor: o.place(), Max: o.Max}, o.answered)
	}
}

// cancel is logged, as a blocking write's is.
func (o *requeueStep) cancel() {
	o.withdrawCalls()
	o.call(o.span.At(o.index), &command.Close{Request: o.identity(), Ending: command.Cancelled}, func(a *command.Answer) {
		o.conclude(a.Outcome, clientCursor(o.span.At(o.index), o.place()))
	})
}

func (o *requeueStep) answered(a *command.Answer) {
	switch shard := o.span.At(o.index); {
	case len(a.Cursor) > 0:
		o.conclude(a.Outcome, clientCursor(shard, a.Cursor))
	case o.index+1 < o.span.Len():
		o.conclude(a.Outcome, clientCursor(o.span.At(o.index+1), nil))
	default:
		o.conclude(a.Outcome, nil)
	}
}

func (o *requeueStep) conclude(outcome command.Outcome, next []byte) {
	if outcome.Status == command.Missed { // others have taken the jobs that were picked
		outcome.Status = command.None
	}
	reply := o.replyFor(o.span.At(o.index), &outcome, &wire.Reply{})
	if reply.Code == "" {
		reply.Cursor, reply.Walked = next, len(next) == 0
	}
	o.reply(reply)
}
