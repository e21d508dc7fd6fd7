package gateway

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// namingTimeout is how long a page of claims waits for other gateways to say who holds them.
const namingTimeout = time.Second

// heldList fills one page with the claims of the candidate shards, in order. Its cursor is like a scan's.
type heldList struct {
	readOnly
	// index is that of the shard which is being listed, from after.
	index int
	after command.HeldCursor
	page  wire.Reply
	jobs  []command.HeldJob
	endBy time.Duration
}

func (o *heldList) check(*preparer) error {
	switch {
	case o.Area != wire.Waiting:
		return errcode.New(errcode.Invalid, "this operation cannot use area %d", o.Area)
	case len(o.Cursor) == 0:
		return nil
	case len(o.Cursor) >= 4:
		o.index = o.span.Index(binary.BigEndian.Uint32(o.Cursor))
		if o.index >= 0 && o.resumeAt(o.Cursor[4:]) {
			return nil
		}
	}
	return errcode.New(errcode.Invalid, "the cursor does not come from a listing of this pattern's claims")
}

// resumeAt takes a shard's cursor, and reports whether it is one.
func (o *heldList) resumeAt(cursor []byte) bool {
	o.after = command.HeldCursor{}
	return len(cursor) == 0 || wire.Decode(cursor, &o.after) == nil
}

func (o *heldList) start() {
	o.endBy = o.gateway.env.Now() + longestPage
	o.askShard()
}

func (o *heldList) askShard() {
	room := min(cmp.Or(o.Max, limits.BatchHeld), limits.BatchHeld) - uint32(len(o.jobs))
	o.call(o.span.At(o.index), &command.Held{Query: o.query(), After: o.after, Max: room}, func(a *command.Answer) {
		if a.Outcome.Status != command.Done {
			o.conclude(0, &a.Outcome)
			return
		}
		o.page.Tuples, o.jobs = append(o.page.Tuples, a.Outcome.Tuples...), append(o.jobs, a.Shown.Held...)
		o.resumeAt(a.Cursor)
		if len(a.Cursor) == 0 {
			o.index++
		}
		switch {
		case o.index == o.span.Len():
			o.nameWorkers()
		case len(a.Shown.Held) == int(room) || len(o.page.Tuples) >= limits.BatchBytes || o.gateway.env.Now() >= o.endBy:
			o.page.Cursor = clientCursor(o.span.At(o.index), a.Cursor)
			o.nameWorkers()
		default:
			o.askShard()
		}
	})
}

func (o *heldList) nameWorkers() {
	o.gateway.survey(question{Clients: clientsOf(o.jobs)}, namingTimeout, func(found *findings) {
		for _, job := range o.jobs {
			o.page.Held = append(o.page.Held, found.describe(job.Holding, job.Client))
		}
		o.page.Space, o.page.Count = o.Space, uint64(len(o.jobs))
		o.reply(&o.page)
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
