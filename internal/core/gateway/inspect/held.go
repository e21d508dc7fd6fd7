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
	ahead kernel.Lookahead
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
	isWhole := o.after == command.HeldCursor{}
	o.Call(o.walk.Shard, &command.Held{Query: o.Query(), After: o.after, Max: o.jobsLeft()}, func(a *command.Answer) { o.add(a, isWhole) })
}

// add takes an answer of the walk's shard, which begins with that shard's first claim if isWhole is set.
func (o *heldList) add(a *command.Answer, isWhole bool) {
	if a.Outcome.Status != command.Done {
		o.Conclude(0, &a.Outcome)
		return
	}
	o.page.Tuples, o.jobs = append(o.page.Tuples, a.Outcome.Tuples...), append(o.jobs, a.Shown.Held...)
	if o.resumeAt(a.Cursor); len(a.Cursor) > 0 {
		o.goOn(a.Cursor)
		return
	}
	sample := kernel.Sample{Count: len(a.Shown.Held), Bytes: len(a.Outcome.Tuples)}
	o.walk.Step(a, func(more bool) {
		switch {
		case !more:
			o.nameWorkers()
		case sample.Count == 0 && len(o.jobs) == 0:
			o.walk.SkipEmpty(&command.Held{Query: o.Query()}, func() { o.goOn(nil) })
		default:
			if isWhole && sample.Count > 0 && (o.Gateway.Env.Now() < o.endBy || o.ahead.IsUnused() && !o.IsPageOverdue()) {
				o.ahead.Ask(&o.Request, o.walk.Ahead(), sample, o.roomLeft(), &command.Held{Query: o.Query(), Max: uint32(min(sample.Allowance().Count, limits.BatchHeld))})
			}
			o.goOn(nil)
		}
	})
}

func (o *heldList) roomLeft() kernel.Sample {
	return kernel.Sample{Count: int(o.jobsLeft()), Bytes: limits.BatchBytes - len(o.page.Tuples)}
}

func (o *heldList) goOn(cursor []byte) {
	endPage := func() {
		o.page.Cursor = kernel.ClientCursor(o.walk.Shard, cursor)
		o.nameWorkers()
	}
	switch room := o.roomLeft(); {
	case room.Count == 0 || room.Bytes <= 0:
		endPage()
	case o.ahead.Has(o.walk.Shard):
		o.ahead.Take(&o.Request, o.walk.Shard, func(a *command.Answer) {
			if a.Outcome.Status == command.Done && len(a.Shown.Held) > room.Count {
				endPage()
			} else {
				o.add(a, true)
			}
		}, endPage)
	case o.Gateway.Env.Now() >= o.endBy:
		endPage()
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
