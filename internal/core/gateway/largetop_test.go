package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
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
	r.pass(4 * slowRequest)
	require.LessOrEqual(t, len(r.calls), 16)
	r.calls = nil
	r.connect(3).send(wire.Request{Op: wire.OpTop, Pattern: pattern, Field: 1, Max: 10})
	r.endTurn()
	require.Len(t, r.calls, int(r.placement.Shards))
}

func TestALargeTopIsMergedALittleInEachTurn(t *testing.T) {
	const most = 2000
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpTop, Pattern: encode(tuple.Int, tuple.Int), Field: 1, Max: most})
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

func TestTheClaimsOfADeadBulkWorkerAreReportedALittleInEachTick(t *testing.T) {
	const claims = 100_000
	r := newRig(t, wire.Version3)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpClaim, Pattern: anyJob})
	_, call := expectCall[*command.Take](r)
	call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Secret: 1, Count: claims, Tuples: encode("job", 1)}})
	w.expectReply()
	w.client.Close()
	reported := 0
	for range 4 * holdEvery / env.TickInterval {
		r.pass(env.TickInterval)
		r.endTurn()
		inTick := 0
		for _, hold := range r.holds {
			inTick += len(hold.Orphans)
			r.lastHold.answer(status(command.Done))
		}
		require.Less(t, inTick, claims/10)
		reported, r.holds = reported+inTick, nil
	}
	require.Equal(t, claims, reported, "a leader that has heard is not told again so soon")
}

func TestLaterShardsOfALargeTopAreAskedOnlyForWhatCanStillWin(t *testing.T) {
	const most = 1 << 16
	r := newRig(t, wire.LatestVersion)
	r.connect(1).send(wire.Request{Op: wire.OpTop, Pattern: encode(tuple.Int, tuple.Where(tuple.Float).Lt(1e9)), Field: 1, Max: most})
	var batch []byte
	for i := range most {
		batch = append(batch, encode(1, float64(most-i))...)
	}
	_, call := expectCall[*command.Top](r)
	r.calls = nil
	call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Count: most, Tuples: batch}})
	r.pass(holdEvery)
	next, _ := expectCall[*command.Top](r)
	for score, wanted := range map[float64]bool{1: false, 1.0000001: true, 1e9 - 1: true, 1e9: false} {
		require.Equal(t, wanted, tuple.MustParsePattern(next.Pattern).Matches(encode(2, score)), score)
	}
}
