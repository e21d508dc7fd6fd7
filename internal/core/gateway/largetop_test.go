package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestFewLargeTopsAreUnderWayAndSmallOnesPassThem(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	greedy, pattern := r.connect(1), encode(tuple.Int, tuple.Int)
	for slot := range uint32(30) {
		greedy.send(wire.Request{Op: wire.OpTop, Slot: slot, Pattern: pattern, Field: 1, Max: 1 << 16})
	}
	r.pass(4 * kernel.SlowRequest)
	asked := 0
	for _, call := range r.calls {
		asked += int(call.command.(*command.Top).Max)
	}
	require.LessOrEqual(t, asked, 16<<16)
	r.calls = nil
	r.connect(3).send(wire.Request{Op: wire.OpTop, Pattern: pattern, Field: 1, Max: 10})
	r.endTurn()
	require.Len(t, r.calls, int(r.placement.Shards))
}

// sampleNothing has a large top go on to its whole pass.
func (r *rig) sampleNothing() {
	r.endTurn()
	calls := r.calls
	r.calls = nil
	for _, call := range calls {
		call.answer(status(command.Done))
	}
}

func TestALargeTopIsMergedALittleInEachTurn(t *testing.T) {
	const most = 2000
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpTop, Pattern: encode(tuple.Int, tuple.Int), Field: 1, Max: most})
	r.sampleNothing()
	var batch []byte
	for shard := range int(r.placement.Shards) { // each beats all before it
		batch = nil
		for i := range most {
			batch = append(batch, encode(shard, shard*most-i)...)
		}
		if shard == 0 {
			r.endTurn()
		}
		r.calls[shard].answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Count: most, Tuples: batch}})
	}
	turns := 0
	for r.links.Flush(); len(w.replies) == 0; turns++ {
		require.Less(t, turns, 1000)
		require.True(t, r.gateway.Flush() || len(w.replies) > 0, "the rest would wait for a tick")
	}
	require.Greater(t, turns, 10)
	require.Equal(t, batch, w.expectReply().Tuples)
}

func TestLaterShardsOfALargeTopAreAskedOnlyForWhatCanStillWin(t *testing.T) {
	const most = 1 << 16
	r := newRig(t, wire.LatestVersion)
	r.connect(1).send(wire.Request{Op: wire.OpTop, Pattern: encode(tuple.Int, tuple.Where(tuple.Float).Lt(1e9)), Field: 1, Max: most})
	r.sampleNothing()
	var batch []byte
	for i := range most {
		batch = append(batch, encode(1, float64(most-i))...)
	}
	_, call := expectCall[*command.Top](r)
	r.calls = nil
	call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Count: most, Tuples: batch}})
	r.pass(250 * time.Millisecond)
	next, _ := expectCall[*command.Top](r)
	for score, wanted := range map[float64]bool{1: false, 1.0000001: true, 1e9 - 1: true, 1e9: false} {
		require.Equal(t, wanted, tuple.MustParsePattern(next.Pattern).Matches(encode(2, score)), score)
	}
}

// playTop answers a top from each shard's scores, best first. It returns how many tuples the shards have sent.
func playTop(t *testing.T, most int, scoresOf func(shard uint32, isSample bool) []int) (sent int) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpTop, Pattern: encode(tuple.Int, tuple.Int), Field: 1, Max: uint32(most)})
	for turns := 0; len(w.replies) == 0; turns++ {
		require.Less(t, turns, 1000)
		r.endTurn()
		calls := r.calls
		r.calls = nil
		for _, call := range calls {
			asked, outcome := call.command.(*command.Top), command.Outcome{Status: command.Done}
			pattern := tuple.MustParsePattern(asked.Pattern)
			for _, score := range scoresOf(call.shard, int(asked.Max) < most) {
				if match := encode(0, score); outcome.Count < uint64(asked.Max) && pattern.Matches(match) {
					outcome.Count, outcome.Tuples, sent = outcome.Count+1, append(outcome.Tuples, match...), sent+1
				}
			}
			call.answer(command.Answer{Outcome: outcome})
		}
	}
	var all []int
	for shard := range r.placement.Shards {
		all = append(all, scoresOf(shard, false)...)
	}
	slices.Sort(all)
	var want []byte
	for _, score := range slices.Backward(all[max(len(all)-most, 0):]) {
		want = append(want, encode(0, score)...)
	}
	require.Equal(t, want, w.expectReply().Tuples)
	return sent
}

func TestALargeTopHasEachShardSendLittleMoreThanItsPart(t *testing.T) {
	const most = 1000
	falling := func(first int) (scores []int) {
		for i := range most {
			scores = append(scores, first-i)
		}
		return scores
	}
	require.Less(t, playTop(t, most, func(uint32, bool) []int { return falling(0) }), 5*most)

	playTop(t, most, func(shard uint32, _ bool) []int { return falling(int(shard) * most) })
	playTop(t, most, func(shard uint32, _ bool) []int { return falling(0)[:most/(1+shard*most)] })
	playTop(t, most, func(_ uint32, isSample bool) []int {
		if isSample {
			return falling(0)
		}
		return falling(-10) // The best have been taken since.
	})
}
