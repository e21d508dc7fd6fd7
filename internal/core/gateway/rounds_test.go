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

// slowFleet sends finishes that may linger, each with a result.
type slowFleet struct {
	*rig
	secret uint64
}

func (f *slowFleet) finish(shard, millis uint32) {
	f.secret++
	f.connect(f.secret).send(wire.Request{
		Op: wire.OpFinish, Claim: &wire.ClaimID{Shard: shard, Secret: f.secret}, Tuples: encode("result", 1), Linger: true, LingerMillis: millis,
	})
}

// answerSettles ends the turn, and returns the claims of its settles. Other calls are left.
func (f *slowFleet) answerSettles() (claims []uint64) {
	f.endTurn()
	f.calls = slices.DeleteFunc(f.calls, func(call *leaderCall) bool {
		settle, isSettle := call.command.(*command.Settle)
		if isSettle {
			claims = append(claims, settle.Claims...)
			done := command.Outcome{Status: command.Done}
			call.answer(command.Answer{Outcome: done, Others: slices.Repeat([]command.Outcome{done}, len(settle.Claims)-1)})
		}
		return isSettle
	})
	return claims
}

// work keeps the gateway busy for some steps, and notes those in which a shard's finishes began.
func (f *slowFleet) work(shard, millis uint32, steps int) (rounds []uint64) {
	for range steps {
		for range kernel.LingerFrom {
			f.finish(shard, millis)
		}
		f.answerSettles()
		f.pass(RoundStep)
		if len(f.answerSettles()) > 0 {
			rounds = append(rounds, f.gateway.Rounds.Step())
		}
	}
	return rounds
}

func TestEachShardHasRoundsOfItsOwnThatFitItsRequests(t *testing.T) {
	for millis, length := range map[uint32]uint64{0: 1, 59: 1, 60: 2, 179: 4, 180: 8, 1 << 31: 8} {
		for shard := range uint32(3) {
			f := &slowFleet{rig: newRig(t, wire.LatestVersion)}
			rounds := f.work(shard, millis, 3*kernel.LongestRound+1)
			require.EqualValues(t, 3*kernel.LongestRound/length, len(rounds), "%d ms", millis)
			for _, step := range rounds {
				require.Zero(t, (step+uint64(shard))%length)
			}
		}
	}
}

// wallRig is a rig whose wall clock can be set.
type wallRig struct {
	*rig
	wall time.Time
}

func (r *wallRig) Wall() time.Time { return r.wall }

func TestAJumpOfTheWallClockStrandsNoLingeringRequest(t *testing.T) {
	for _, jump := range []time.Duration{-time.Hour, -3 * RoundStep, -RoundStep, time.Hour} {
		f := &slowFleet{rig: newRig(t, wire.LatestVersion)}
		clock := &wallRig{f.rig, f.Wall()}
		f.gateway = New(clock, f.links, f.rig, 0)
		f.work(0, 180, 20)
		f.finish(0, 180)
		require.Empty(t, f.answerSettles())
		clock.wall = clock.wall.Add(20*RoundStep + jump)
		f.pass(10 * RoundStep)
		require.Contains(t, f.answerSettles(), f.secret, "after a jump of %v", jump)
	}
}

func TestACollectorJoinsTheRoundsOnlyWhileItsBagFillsAndItKeepsUp(t *testing.T) {
	const batch = 1000
	f := &slowFleet{rig: newRig(t, wire.LatestVersion)}
	collector := f.connect(1 << 40)
	take := func(name string, most uint32) {
		collector.send(wire.Request{Op: wire.OpInp, Pattern: encode(name, tuple.Int), Max: most, Fresh: true})
	}
	expectTake := func(count uint64) {
		t.Helper()
		_, call := expectCall[*command.Take](f.rig)
		call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Count: count, Tuples: encode("result", 1)}})
		collector.expectReply()
	}
	expectWait := func() {
		t.Helper()
		f.expectNoCall()
		f.pass(RoundStep)
		f.answerSettles()
	}
	f.work(0, 180, 20)

	take("other", batch)
	expectTake(1)
	take("result", 10)
	expectTake(1)

	take("result", batch)
	expectWait()
	expectTake(batch)
	take("result", batch)
	expectTake(1)
	take("result", batch)
	expectWait()
	expectTake(1)

	take("result", batch)
	collector.cancel()
	_, call := expectCall[*command.Close](f.rig)
	call.answer(status(command.Cancelled))
	collector.expectReply()

	f.pass(4 * kernel.LongestRound * RoundStep)
	f.answerSettles()
	take("result", batch)
	expectTake(1)
}
