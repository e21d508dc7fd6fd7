package gateway

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (t *task) commandQuery() command.Query {
	return command.Query{Space: t.Space, Area: t.Area, Pattern: t.Pattern}
}

// count pages through many candidate shards at once.
func (t *task) count() {
	var total wire.Reply
	pending := len(t.shards)
	var shards *fan
	var page func(shard uint32, cursor []byte)
	page = func(shard uint32, cursor []byte) {
		t.call(shard, &command.Count{Query: t.commandQuery(), Cursor: cursor}, func(a *command.Answer) {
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
				shards.advance()
			}
		})
	}
	shards = t.gateway.fanOut(len(t.shards), func(i int) {
		if !t.ended {
			page(t.shards[i], nil)
		}
	})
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
		at, ok := command.ReadCursor(cursor)
		if index >= 0 && (len(cursor) == 0 || ok && at.Area == t.Area && t.pattern.Admits(at.Signature)) {
			t.scanFrom(index, cursor)
			return
		}
	}
	t.fail(errcode.New(errcode.Invalid, "the cursor does not come from a scan of this pattern"))
}

func (t *task) scanFrom(index int, cursor []byte) {
	at, _ := command.ReadCursor(cursor)
	scan := &command.Scan{Query: t.commandQuery(), Cursor: cursor, Max: t.batch(cmp.Or(t.Max, limits.BatchTuples)), Split: t.Split}
	t.call(t.shards[index], scan, func(a *command.Answer) {
		switch {
		case len(a.Cursor) > 0:
		case at.Until == 0:
			index++
		default:
			index = len(t.shards) // another part has the rest
		}
		more := index < len(t.shards) && a.Outcome.Status == command.Done
		if more && a.Outcome.Count == 0 && len(a.Later) == 0 {
			t.scanFrom(index, a.Cursor)
			return
		}
		reply := t.replyFor(0, &a.Outcome, &wire.Reply{})
		if more {
			reply.Cursor = clientCursor(t.shards[index], a.Cursor)
			for _, later := range a.Later {
				reply.Later = append(reply.Later, clientCursor(t.shards[index], later))
			}
		}
		t.reply(reply)
	})
}

func clientCursor(shard uint32, cursor []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, shard), cursor...)
}
