package gateway

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/command"
	"github.com/shardline/shardline/internal/fault"
	"github.com/shardline/shardline/internal/limits"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/tuple"
	"github.com/shardline/shardline/internal/wire"
)

func (t *task) startRead() {
	patience, mode := command.Wait, probeUntilMatch
	if t.Op == wire.OpRdp {
		patience, mode = command.Probe, probeOnce
	}
	g := t.gateway
	if !t.directed {
		g.probeFor(t, t.query(), t.shards, mode, func(outcome *command.Outcome) { t.conclude(0, outcome) })
		return
	}
	r := g.readsByPattern[string(t.Pattern)]
	if r == nil || r.command.Space != t.Space || r.command.Area != t.Area || r.command.Patience != patience {
		r = &sharedRead{shard: t.shards[0]}
		r.command = command.Command{Kind: command.Read, Patience: patience, Space: t.Space, Area: t.Area, Pattern: t.Pattern}
		g.reads, g.readsByPattern[string(t.Pattern)] = append(g.reads, r), r
	}
	t.read, r.readers, r.waiting = r, append(r.readers, t), r.waiting+1
}

// sharedRead is one call for the equal directed reads of a turn. It is sent after all of
// them came, so its answer is right for each.
type sharedRead struct {
	shard   uint32
	command command.Command
	call    *link.Call
	readers []*task
	waiting int
}

func (r *sharedRead) leave(g *Gateway) {
	if r.waiting--; r.waiting == 0 && r.call != nil {
		g.links.Withdraw(r.call, nil)
	}
}

// Flush ends the gateway's turn.
func (g *Gateway) Flush() {
	if len(g.reads) == 0 {
		return
	}
	for _, r := range g.reads {
		if r.waiting > 0 {
			r.call = g.links.Call(r.shard, &r.command, r.answered)
		}
	}
	clear(g.reads)
	clear(g.readsByPattern)
	g.reads = g.reads[:0]
}

func (r *sharedRead) answered(a *command.Answer) {
	for _, t := range r.readers {
		t.conclude(r.shard, &a.Outcome)
	}
}

// waitPollEvery is how often a wait looks again while there is work.
const waitPollEvery = 100 * time.Millisecond

// wait ends when no match is waiting or in progress, and no load of the pattern's
// tuples is unfinished just before or just after that.
func (t *task) wait() {
	var tag any = tuple.String
	if first := &t.pattern.Fields[0]; first.Kind == tuple.String && !first.Wild {
		tag = first.Value()
	}
	marker, err := tuple.Append(nil, "loading", tag, tuple.String)
	if err != nil {
		t.fail(err)
		return
	}
	loads := queryKey{space: t.Space, area: wire.Loading, pattern: string(marker)}
	shards, _ := t.placement.Candidates(tuple.MustParsePattern(marker))
	t.whenNone(loads, shards, func() {
		t.whenNone(t.query(), t.shards, func() {
			t.whenNone(loads, shards, func() { t.reply(&wire.Reply{}) })
		})
	})
}

// whenNone goes on with next if the query has no match, and waits anew otherwise.
func (t *task) whenNone(key queryKey, shards []uint32, next func()) {
	t.gateway.probeFor(t, key, shards, probeWork, func(outcome *command.Outcome) {
		switch outcome.Status {
		case command.None:
			next()
		case command.Done:
			t.after(waitPollEvery, t.wait)
		default:
			t.conclude(0, outcome)
		}
	})
}

func (t *task) pageCommand(kind command.Kind, cursor []byte) *command.Command {
	return &command.Command{
		Kind: kind, Space: t.Space, Area: t.Area, Pattern: t.Pattern, Cursor: cursor, Max: t.batch(cmp.Or(t.Max, limits.BatchTuples)),
	}
}

// count pages through all candidate shards at once.
func (t *task) count() {
	var total wire.Reply
	pending := len(t.shards)
	var page func(shard uint32, cursor []byte)
	page = func(shard uint32, cursor []byte) {
		t.call(shard, t.pageCommand(command.Count, cursor), func(a *command.Answer) {
			total.Count, total.Claimed, total.Parked = total.Count+a.Outcome.Count, total.Claimed+a.Claimed, total.Parked+a.Parked
			switch {
			case a.Outcome.Status != command.Done:
				t.conclude(shard, &a.Outcome)
			case len(a.Cursor) > 0:
				page(shard, a.Cursor)
			case pending == 1:
				t.reply(&total)
			default:
				pending--
			}
		})
	}
	for _, shard := range t.shards {
		page(shard, nil)
	}
}

// scan goes through the candidate shards in order. A client's cursor is a shard, then
// that shard's own cursor.
func (t *task) scan() {
	if len(t.Cursor) == 0 {
		t.scanFrom(0, nil)
		return
	}
	if len(t.Cursor) >= 4 {
		index, cursor := slices.Index(t.shards, binary.BigEndian.Uint32(t.Cursor)), t.Cursor[4:]
		area, _, signature, ok := command.ReadCursor(cursor)
		if index >= 0 && (len(cursor) == 0 || ok && area == t.Area && t.pattern.Admits(signature)) {
			t.scanFrom(index, cursor)
			return
		}
	}
	t.fail(fault.New(fault.Invalid, "the cursor does not come from a scan of this pattern"))
}

func (t *task) scanFrom(index int, cursor []byte) {
	t.call(t.shards[index], t.pageCommand(command.Scan, cursor), func(a *command.Answer) {
		if len(a.Cursor) == 0 {
			index++
		}
		more := index < len(t.shards) && a.Outcome.Status == command.Done
		if more && a.Outcome.Count == 0 {
			t.scanFrom(index, a.Cursor)
			return
		}
		reply := t.replyFor(0, &a.Outcome, &wire.Reply{})
		if more {
			reply.Cursor = append(binary.BigEndian.AppendUint32(nil, t.shards[index]), a.Cursor...)
		}
		t.reply(reply)
	})
}
