package gateway

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// count asks many candidate shards at once.
type count struct {
	readOnly
	shards sweep
	total  wire.Reply
}

func (o *count) start() {
	if isOneBag := !o.pattern.Selective() && !o.pattern.Fields[0].Wild; isOneBag {
		o.inTurn(tally, o.askShards)
	} else {
		o.inTurn(search, o.askShards)
	}
}

func (o *count) askShards() {
	o.shards = sweep{request: &o.Request, span: o.knownSpan(), isSmall: true, ask: o.ask, done: o.sendTotal}
	o.shards.start()
}

func (o *count) ask(shard uint32) {
	o.call(shard, &command.Count{Query: o.query()}, func(a *command.Answer) {
		total := &o.total
		total.Count, total.Claimed, total.Parked = total.Count+a.Outcome.Count, total.Claimed+a.Claimed+a.Delayed, total.Parked+a.Parked
		total.Delayed, total.Past = total.Delayed+a.Delayed, max(total.Past, a.Past)
		total.Changed = total.Changed || a.Outcome.Changed
		if a.Outcome.Status != command.Done {
			o.conclude(shard, &a.Outcome)
			return
		}
		o.shards.hear(shard, a)
		o.shards.advance()
	})
}

func (o *count) sendTotal() {
	if o.total.Count+o.total.Claimed+o.total.Parked > 0 {
		o.total.Past = wire.PastUntold
	}
	o.reply(&o.total)
}

// scan fills one page from the shards of its walk.
type scan struct {
	readOnly
	room  *queryRoom
	walk  walk
	endBy time.Duration
	// isEmpty has the shards ahead that have been asked for any match, and is true of those that had none.
	isEmpty map[uint32]bool
}

func (o *scan) check(*preparer) error { return o.checkCursor(&o.walk, o.Area) }

func (o *scan) start() {
	kind := search
	if o.Max == 0 || int(o.Max) >= command.LargeBatch {
		kind = largePage
	}
	o.inTurn(kind, o.findPage)
}

func (o *scan) findPage() {
	o.endBy = o.gateway.env.Now() + longestPage
	o.walk.start(command.ErrCursor, func() { o.scanFrom(o.shardCursor()) })
}

func (o *scan) scanFrom(cursor []byte) {
	at, _ := command.ReadCursor(cursor)
	rows := command.Scan{Query: o.query(), Cursor: cursor, Max: o.batch(cmp.Or(o.Max, limits.BatchTuples)), Split: o.Split}
	var page command.Command = &rows
	if o.Columns {
		page = &command.ScanColumns{Scan: rows}
	}
	o.call(o.walk.shard, page, func(a *command.Answer) {
		switch {
		case a.Outcome.Status != command.Done:
			o.conclude(0, &a.Outcome)
		case len(a.Cursor) > 0 || at.Until != 0: // With Until, another of the split scan's cursors has the rest.
			o.answered(a, len(a.Cursor) > 0)
		default:
			kept := *a
			o.walk.step(a, func(more bool) {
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
	ahead := o.walk.ahead()
	for len(ahead) > 1 && o.isEmpty[ahead[0]] {
		ahead = ahead[1:]
	}
	o.walk.shard = ahead[0]
	end := min(len(ahead)-1, o.gateway.widest(len(o.Pattern), len(ahead)))
	if !wasEmpty || o.isEmpty != nil || end <= 1 || o.gateway.env.Now() >= o.endBy {
		return
	}
	o.isEmpty = map[uint32]bool{}
	probe := &command.Read{Query: o.query(), IfNone: command.Probe}
	for _, shard := range ahead[1:end] {
		o.call(shard, probe, func(a *command.Answer) { o.isEmpty[shard] = a.Outcome.Status == command.None })
	}
}

func (o *scan) answered(a *command.Answer, more bool) {
	if more && a.Outcome.Count == 0 && len(a.Later) == 0 && o.gateway.env.Now() < o.endBy {
		o.scanFrom(a.Cursor)
		return
	}
	reply := o.replyFor(0, &a.Outcome, &wire.Reply{})
	if shard := o.walk.shard; more {
		reply.Cursor = clientCursor(shard, a.Cursor)
		o.room.noteView(scanner{o.client, shard}, a.Cursor)
		for _, later := range a.Later {
			reply.Later = append(reply.Later, clientCursor(shard, later))
		}
	}
	o.reply(reply)
}
