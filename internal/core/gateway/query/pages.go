package query

import (
	"cmp"
	"slices"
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
	// page has the tuples so far, from one shard's page and then from glances at the shards after it.
	page *wire.Reply
	// pageBytes is their size as rows.
	pageBytes int
	glances   kernel.Lookahead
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

func (o *scan) pageSize() uint32 { return o.BatchSize(cmp.Or(o.Max, limits.BatchTuples)) }

func (o *scan) scanFrom(cursor []byte) {
	at, _ := command.ReadCursor(cursor)
	rows := command.Scan{Query: o.Query(), Cursor: cursor, Max: o.pageSize(), Split: o.Split}
	var page command.Command = &rows
	if o.Columns {
		page = &command.ScanColumns{Scan: rows}
	}
	o.Call(o.walk.Shard, page, func(a *command.Answer) {
		if a.Outcome.Status != command.Done {
			o.Conclude(0, &a.Outcome)
			return
		}
		o.page, o.pageBytes = o.ReplyFor(0, &a.Outcome, &wire.Reply{}), a.Outcome.RowBytes()
		o.page.Tuples, o.page.Notes = slices.Clip(o.page.Tuples), slices.Clip(o.page.Notes) // They are the link's.
		switch {
		case len(a.Cursor) > 0:
			o.stayOnShard(a)
		case at.Until != 0: // Another of the split scan's cursors has the rest.
			o.Reply(o.page)
		default:
			o.leaveShard(a, len(cursor) == 0)
		}
	})
}

func (o *scan) stayOnShard(a *command.Answer) {
	if a.Outcome.Count == 0 && len(a.Later) == 0 && o.Gateway.Env.Now() < o.endBy {
		o.scanFrom(a.Cursor)
		return
	}
	o.room.noteView(scanner{o.Client, o.walk.Shard}, a.Cursor)
	for _, later := range a.Later {
		o.page.Later = append(o.page.Later, kernel.ClientCursor(o.walk.Shard, later))
	}
	o.endPage(a.Cursor)
}

// leaveShard follows a shard's last answer. If that was also its first, it shows how many further shards may fit the page.
func (o *scan) leaveShard(last *command.Answer, wasWhole bool) {
	sample := kernel.Sample{Count: int(last.Outcome.Count), Bytes: last.Outcome.RowBytes()}
	o.walk.Step(last, func(more bool) {
		if !more {
			o.Reply(o.page)
			return
		}
		isInTime := o.Gateway.Env.Now() < o.endBy
		mayGlance := isInTime || o.glances.IsUnused() && !o.IsPageOverdue()
		if room := o.roomLeft(); wasWhole && room.Count > 0 && mayGlance && o.Gateway.ClusterVersion() >= wire.Version6 {
			each := sample.Allowance()
			o.glances.Ask(&o.Request, o.walk.Ahead(), sample, room, &command.Glance{Query: o.Query(), Max: uint32(each.Count), MaxBytes: uint32(each.Bytes)})
		}
		if o.glances.Has(o.walk.Shard) {
			o.glances.Take(&o.Request, o.walk.Shard, o.addGlance, o.passGlance)
		} else {
			o.passGlance()
		}
	})
}

func (o *scan) roomLeft() kernel.Sample {
	return kernel.Sample{Count: int(o.pageSize()) - int(o.page.Count), Bytes: limits.BatchBytes - o.pageBytes}
}

// addGlance adds a shard's tuples to the page if they all fit. A page has one priority.
func (o *scan) addGlance(a *command.Answer) {
	found, page, room := &a.Outcome, o.page, o.roomLeft()
	fits := int(found.Count) <= room.Count && len(found.Tuples) <= room.Bytes && (page.Count == 0 || found.Priority == page.Priority)
	if found.Status != command.Done || found.Count > 0 && !fits {
		o.passGlance()
		return
	}
	if found.Count > 0 {
		for _, note := range found.Notes {
			note.Index += uint32(page.Count)
			page.Notes = append(page.Notes, note)
		}
		page.Tuples, page.Count, page.Priority = append(page.Tuples, found.Tuples...), page.Count+found.Count, found.Priority
		o.pageBytes += len(found.Tuples)
	}
	o.leaveShard(a, true)
}

// passGlance leaves the walk's shard to a page of its own, which is this one if it is still empty.
func (o *scan) passGlance() {
	if o.page.Count == 0 && o.Gateway.Env.Now() < o.endBy {
		o.scanFrom(nil)
	} else {
		o.endPage(nil)
	}
}

func (o *scan) endPage(cursor []byte) {
	o.page.Cursor = kernel.ClientCursor(o.walk.Shard, cursor)
	o.Reply(o.page)
}
