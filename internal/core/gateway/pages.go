package gateway

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// count asks many candidate shards at once. Only leaders of earlier releases answer in pages.
type count struct{ readOnly }

func (o *count) start() {
	switch isOneBag := !o.pattern.Selective() && !o.pattern.Fields[0].Wild; {
	case !isOneBag:
		o.inTurn(search, o.askShards)
	case o.span.Len() > 1:
		o.inTurn(tally, o.askShards)
	default:
		o.askShards()
	}
}

func (o *count) askShards() {
	var total wire.Reply
	pending := o.span.Len()
	var shards *fanOut
	var page func(shard uint32, cursor []byte)
	page = func(shard uint32, cursor []byte) {
		o.call(shard, &command.Count{Query: o.query(), Cursor: cursor}, func(a *command.Answer) {
			total.Count, total.Claimed, total.Parked = total.Count+a.Outcome.Count, total.Claimed+a.Claimed+a.Delayed, total.Parked+a.Parked
			total.Delayed, total.Past = total.Delayed+a.Delayed, max(total.Past, a.Past)
			switch {
			case a.Outcome.Status != command.Done:
				o.conclude(shard, &a.Outcome)
			case len(a.Cursor) > 0:
				page(shard, a.Cursor)
			case pending == 1:
				if total.Count+total.Claimed+total.Parked > 0 {
					total.Past = wire.PastUntold
				}
				o.reply(&total)
			default:
				pending--
				shards.Advance()
			}
		})
	}
	shards = o.gateway.fanOutPattern(len(o.Pattern), o.span.Len(), func(i int) {
		if !o.ended {
			page(o.span.At(i), nil)
		}
	})
}

// A page of a scan or of claims asks one shard after another. It ends after longestPage, even if it is empty,
// so that a caller whose time-out is shorter than the way through all the shards still gets on.
const longestPage = 500 * time.Millisecond

// scan goes through the candidate shards in order. A client's cursor is a shard, then
// that shard's own cursor.
type scan struct {
	readOnly
	endBy time.Duration
}

// shardBytes is the size of the shard in a client's cursor.
const shardBytes = 4

func (o *scan) check(*preparer) error { return o.checkCursor(o.Area) }

func (r *Request) checkCursor(area wire.Area) error {
	switch {
	case len(r.Cursor) == 0:
		return nil
	case len(r.Cursor) < shardBytes || r.cursorIndex() < 0:
		return command.ErrCursor
	case len(r.Cursor) == shardBytes:
		return nil
	}
	if at, ok := command.ReadCursor(r.Cursor[shardBytes:]); !ok || at.Area.Whole() != area || !r.pattern.Admits(at.Signature) {
		return command.ErrCursor
	}
	return nil
}

func (o *scan) start() {
	kind := search
	if o.Max == 0 || int(o.Max) >= command.LargeBatch {
		kind = largePage
	}
	o.inTurn(kind, o.findPage)
}

func (o *scan) findPage() {
	o.endBy = o.gateway.env.Now() + longestPage
	if len(o.Cursor) == 0 {
		o.scanFrom(0, nil)
	} else {
		o.scanFrom(o.cursorIndex(), o.Cursor[shardBytes:])
	}
}

// cursorIndex is the place of the cursor's shard among the candidates, or -1.
func (r *Request) cursorIndex() int { return r.span.Index(binary.BigEndian.Uint32(r.Cursor)) }

func (o *scan) scanFrom(index int, cursor []byte) {
	at, _ := command.ReadCursor(cursor)
	page := &command.Scan{Query: o.query(), Cursor: cursor, Max: o.batch(cmp.Or(o.Max, limits.BatchTuples)), Split: o.Split}
	o.call(o.span.At(index), page, func(a *command.Answer) {
		switch {
		case len(a.Cursor) > 0:
		case at.Until == 0:
			index++
		default:
			index = o.span.Len() // another part has the rest
		}
		more := index < o.span.Len() && a.Outcome.Status == command.Done
		if more && a.Outcome.Count == 0 && len(a.Later) == 0 && o.gateway.env.Now() < o.endBy {
			o.scanFrom(index, a.Cursor)
			return
		}
		reply := o.replyFor(0, &a.Outcome, &wire.Reply{})
		if more {
			reply.Cursor = clientCursor(o.span.At(index), a.Cursor)
			o.client.noteView(o.span.At(index), a.Cursor)
			for _, later := range a.Later {
				reply.Later = append(reply.Later, clientCursor(o.span.At(index), later))
			}
		}
		o.reply(reply)
	})
}

func clientCursor(shard uint32, cursor []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, shard), cursor...)
}
