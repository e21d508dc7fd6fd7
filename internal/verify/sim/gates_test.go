package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

func TestABatchHasNoJobOfABagThatRequiresAnotherTag(t *testing.T) {
	playAtADistance(t, 1, 1, func(w *wideScript) {
		w.operator.must(w.task, wire.Request{Op: wire.OpOut, Tuples: append(encode("a", 1), encode("b", 1)...)})
		require.Empty(t, w.operator.set(w.task, bagSetting(w.space, encode("b", tuple.Int), admin.BagChoice{RequiredTag: new("v2")})).Code)
		claim := func(tag string) *wire.Reply {
			return w.operator.do(w.task, wire.Request{Op: wire.OpClaim, Space: w.space, Pattern: encode(tuple.String, tuple.Int), Max: 8, Lease: &wire.Lease{Tag: tag}})
		}
		require.EqualValues(t, errcode.WrongTag, claim("v1").Code)
		require.Len(t, claim("v2").Claims, 2)
	})
}

// The moves go in steps or in single batches, and some find that their matches have got another priority.
func TestMovesAtOnceShareTheRoomOfAQuota(t *testing.T) {
	playQuotaScript(t, 16, func(q *quotaRun, t *world.Task, c *client) {
		const movers, rows = 8, 120
		q.setQuota(t, c, quotaBytes)
		q.gates.mostBytes = quotaBytes + quotaBytes/limits.QuotaWriteMargin
		source := admin.Space{Name: "source", Keys: map[string]int{}}
		for i := range movers {
			source.Keys[fmt.Sprint("job", i)] = 1
		}
		from, left := c.createSpace(t, source).ID, movers
		for i := range movers {
			var tuples []byte
			for n := range rows {
				tuples = append(tuples, encode(fmt.Sprint("job", i), n, make([]byte, 100))...)
			}
			c.mustInsist(t, wire.Request{Op: wire.OpOut, Space: from, Tuples: tuples})
		}
		for i := range movers {
			q.Spawn(func(t *world.Task) {
				pattern, changesPriority := encode(fmt.Sprint("job", i), tuple.Int, tuple.Bytes), q.Chance(0.4)
				move := wire.Request{Op: wire.OpMove, Space: from, ToSpace: q.space, Pattern: pattern, Max: limits.BatchTuples, Walk: q.Chance(0.7)}
				for reply := c.do(t, move); q.succeeded("a move", reply, true); reply = c.do(t, move) {
					q.require(!reply.Walked, "a move has ended in a space that is too small", q.openCalls)
					for move.Cursor = reply.Cursor; changesPriority; {
						changesPriority = c.do(t, wire.Request{Op: wire.OpMove, Space: from, Pattern: pattern, Max: rows, ToPriority: new(uint8(5))}).Count > 0
					}
				}
				left--
			})
		}
		q.require(t.Await(progressTime, func() bool { return left == 0 }), "moves are stuck", q.openCalls)
		q.require(q.gates.totalBytes() >= quotaBytes*9/10, fmt.Sprint("moves were refused at ", q.gates.totalBytes(), " bytes"), q.openCalls)
	})
}
