package inspect

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// namingTimeout is how long a page of claims waits for other gateways to say who holds them.
const namingTimeout = time.Second

// heldList fills one page with the claims on the shards of its walk.
type heldList struct {
	kernel.ReadOnly
	room *Room
	// The walk's shard is being listed, from after.
	walk  kernel.Walk
	after command.HeldCursor
	page  wire.Reply
	jobs  []command.HeldJob
	endBy time.Duration
}

var errHeldCursor = errcode.New(errcode.Invalid, "the cursor does not come from a listing of this pattern's claims")

func (o *heldList) Validate(*kernel.Preparer) error {
	if o.Area != wire.Waiting {
		return errcode.New(errcode.Invalid, "this operation cannot use area %d", o.Area)
	}
	if cursor, ok := o.walk.Check(&o.Request); !ok || !o.resumeAt(cursor) {
		return errHeldCursor
	}
	return nil
}

// resumeAt takes a shard's cursor, and reports whether it is one.
func (o *heldList) resumeAt(cursor []byte) bool {
	o.after = command.HeldCursor{}
	return len(cursor) == 0 || wire.Decode(cursor, &o.after) == nil
}

func (o *heldList) Start() { o.InTurn(kernel.LargePage, o.findPage) }

func (o *heldList) findPage() {
	o.endBy = o.Gateway.Env.Now() + kernel.LongestPage
	o.walk.Start(errHeldCursor, o.askShard)
}

func (o *heldList) jobsLeft() uint32 {
	return min(cmp.Or(o.Max, limits.BatchHeld), limits.BatchHeld) - uint32(len(o.jobs))
}

func (o *heldList) askShard() {
	o.Call(o.walk.Shard, &command.Held{Query: o.Query(), After: o.after, Max: o.jobsLeft()}, func(a *command.Answer) {
		if a.Outcome.Status != command.Done {
			o.Conclude(0, &a.Outcome)
			return
		}
		o.page.Tuples, o.jobs = append(o.page.Tuples, a.Outcome.Tuples...), append(o.jobs, a.Shown.Held...)
		if o.resumeAt(a.Cursor); len(a.Cursor) > 0 {
			o.goOn(a.Cursor, true)
			return
		}
		wasEmpty := len(a.Shown.Held) == 0
		o.walk.Step(a, func(more bool) {
			if more && wasEmpty && len(o.jobs) == 0 {
				o.walk.SkipEmpty(&command.Held{Query: o.Query()}, func() { o.goOn(nil, true) })
			} else {
				o.goOn(nil, more)
			}
		})
	})
}

func (o *heldList) goOn(cursor []byte, more bool) {
	switch {
	case !more:
		o.nameWorkers()
	case o.jobsLeft() == 0 || len(o.page.Tuples) >= limits.BatchBytes || o.Gateway.Env.Now() >= o.endBy:
		o.page.Cursor = kernel.ClientCursor(o.walk.Shard, cursor)
		o.nameWorkers()
	default:
		o.askShard()
	}
}

func (o *heldList) nameWorkers() {
	o.room.survey(question{Clients: clientsOf(o.jobs)}, namingTimeout, func(found *findings) {
		found.isWhole = found.isWhole || o.Check // With Check, a worker counts as gone unless a node has said that it is connected.
		for _, job := range o.jobs {
			o.page.Held = append(o.page.Held, found.describe(job.Holding, job.Client))
		}
		o.page.Space, o.page.Count = o.Space, uint64(len(o.jobs))
		o.Reply(&o.page)
	})
}

func clientsOf(jobs []command.HeldJob) (clients []uint64) {
	for i := range jobs {
		if jobs[i].Client != 0 {
			clients = append(clients, jobs[i].Client)
		}
	}
	return clients
}
