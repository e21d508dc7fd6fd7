package query

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// count asks many candidate shards at once.
type count struct {
	kernel.ReadOnly
	shards kernel.Sweep
	total  wire.Reply
}

func (o *count) Start() {
	if isOneBag := !o.Parsed.Selective() && !o.Parsed.Fields[0].Wild; isOneBag {
		o.InTurn(kernel.Tally, o.askShards)
	} else {
		o.InTurn(kernel.Search, o.askShards)
	}
}

func (o *count) askShards() {
	o.shards = kernel.Sweep{Request: &o.Request, Span: o.KnownSpan(), IsSmall: true, Ask: o.ask, Done: o.sendTotal}
	o.shards.Start()
}

func (o *count) ask(shard uint32) {
	o.Call(shard, &command.Count{Query: o.Query()}, func(a *command.Answer) {
		total := &o.total
		total.Count, total.Claimed, total.Parked = total.Count+a.Outcome.Count, total.Claimed+a.Claimed+a.Delayed, total.Parked+a.Parked
		total.Delayed, total.Past = total.Delayed+a.Delayed, max(total.Past, a.Past)
		total.Changed = total.Changed || a.Outcome.Changed
		if a.Outcome.Status != command.Done {
			o.Conclude(shard, &a.Outcome)
			return
		}
		o.shards.Hear(shard, a)
		o.shards.Advance()
	})
}

func (o *count) sendTotal() {
	if o.total.Count+o.total.Claimed+o.total.Parked > 0 {
		o.total.Past = wire.PastUntold
	}
	o.Reply(&o.total)
}

// scan fills one page from the shards of its walk.
type scan struct {
	kernel.ReadOnly
	room  *Room
	walk  kernel.Walk
	endBy time.Duration
	// isEmpty has the shards ahead that have been asked for any match, and is true of those that had none.
	isEmpty map[uint32]bool
}

func (o *scan) Validate(*kernel.Preparer) error { return o.CheckCursor(&o.walk, o.Area) }

func (o *scan) Start() {
	kind := kernel.Search
	if o.Max == 0 || int(o.Max) >= command.LargeBatch {
		kind = kernel.LargePage
	}
	o.InTurn(kind, o.findPage)
}

func (o *scan) findPage() {
	o.endBy = o.Gateway.Env.Now() + kernel.LongestPage
	o.walk.Start(command.ErrCursor, func() { o.scanFrom(o.ShardCursor()) })
}

func (o *scan) scanFrom(cursor []byte) {
	at, _ := command.ReadCursor(cursor)
	rows := command.Scan{Query: o.Query(), Cursor: cursor, Max: o.BatchSize(cmp.Or(o.Max, limits.BatchTuples)), Split: o.Split}
	var page command.Command = &rows
	if o.Columns {
		page = &command.ScanColumns{Scan: rows}
	}
	o.Call(o.walk.Shard, page, func(a *command.Answer) {
		switch {
		case a.Outcome.Status != command.Done:
			o.Conclude(0, &a.Outcome)
		case len(a.Cursor) > 0 || at.Until != 0: // With Until, another of the split scan's cursors has the rest.
			o.answered(a, len(a.Cursor) > 0)
		default:
			kept := *a
			o.walk.Step(a, func(more bool) {
				if more {
					o.passEmpty(len(cursor) == 0 && kept.Outcome.Count == 0)
				}
				o.answered(&kept, more)
			})
		}
	})
}

// passEmpty follows a step. After a shard with nothing to read, it asks those ahead for any match, all at once. The scan
// does not wait for that, since a probe may wait for a shipment. The last is never passed, since its answer leads to the next step.
func (o *scan) passEmpty(wasEmpty bool) {
	ahead := o.walk.Ahead()
	for len(ahead) > 1 && o.isEmpty[ahead[0]] {
		ahead = ahead[1:]
	}
	o.walk.Shard = ahead[0]
	end := min(len(ahead)-1, o.Gateway.Widest(len(o.Pattern), len(ahead)))
	if !wasEmpty || o.isEmpty != nil || end <= 1 || o.Gateway.Env.Now() >= o.endBy {
		return
	}
	o.isEmpty = map[uint32]bool{}
	probe := &command.Read{Query: o.Query(), IfNone: command.Probe}
	for _, shard := range ahead[1:end] {
		o.Call(shard, probe, func(a *command.Answer) { o.isEmpty[shard] = a.Outcome.Status == command.None })
	}
}

func (o *scan) answered(a *command.Answer, more bool) {
	if more && a.Outcome.Count == 0 && len(a.Later) == 0 && o.Gateway.Env.Now() < o.endBy {
		o.scanFrom(a.Cursor)
		return
	}
	reply := o.ReplyFor(0, &a.Outcome, &wire.Reply{})
	if shard := o.walk.Shard; more {
		reply.Cursor = kernel.ClientCursor(shard, a.Cursor)
		o.room.noteView(scanner{o.Client, shard}, a.Cursor)
		for _, later := range a.Later {
			reply.Later = append(reply.Later, kernel.ClientCursor(shard, later))
		}
	}
	o.Reply(reply)
}
