package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// answerNext answers the next call, which must have this type.
func answerNext[C command.Command](r *rig, outcome command.Outcome) C {
	r.t.Helper()
	c, call := expectCall[C](r)
	r.expectNoCall()
	call.answer(command.Answer{Outcome: outcome})
	return c
}

var doneOutcome = command.Outcome{Status: command.Done}

func startMove(t *testing.T) (*rig, *worker) {
	r := newRig(t, wire.LatestVersion)
	r.view = topology.NewView(&catalog.State{Shards: 64, Spaces: []catalog.Space{{ID: 1, Name: "default"}, {ID: 2, Name: "new"}}, ClusterVersion: wire.LatestVersion})
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpMove, Pattern: encode("job", tuple.Int), ToSpace: 2})
	return r, w
}

func TestAMoveFindsNoneOnlyOnceEarlierBatchesHaveArrived(t *testing.T) {
	for _, arrives := range []bool{true, false} {
		r, w := startMove(t)
		answerNext[*command.Turn](r, doneOutcome)
		answerOwnTurns(r, doneOutcome, doneOutcome)
		answerNext[*command.Ship](r, command.Outcome{Status: command.None})
		r.endTurn()
		require.Len(t, r.calls, 4)
		w.expectNoReply()
		for _, call := range r.calls {
			if turn, ok := call.command.(*command.Turn); ok {
				require.True(t, turn.Ends)
			} else if require.Equal(t, &command.Arrivals{Space: 2}, call.command); arrives {
				call.answer(status(command.Done))
				require.Empty(t, w.expectReply().Code)
			} else {
				w.cancel()
				require.EqualValues(t, errcode.Timeout, w.expectReply().Code)
			}
		}
	}
}

func TestAMoveWithoutNeighboursAsksForItsTurnOnceASecond(t *testing.T) {
	r, w := startMove(t)
	for range 2 {
		answerNext[*command.Turn](r, doneOutcome)
		answerOwnTurns(r, doneOutcome, doneOutcome)
		for batch := range 3 {
			answerNext[*command.Ship](r, command.Outcome{Status: command.Done, Count: 5})
			require.EqualValues(t, 5, w.expectReply().Count)
			if batch == 2 {
				r.pass(turnTrust)
			}
			w.send(wire.Request{Op: wire.OpMove, Pattern: encode("job", tuple.Int), ToSpace: 2})
		}
	}
}

func TestACancelEndsAnOpenMoveThatWaitsForItsTarget(t *testing.T) {
	r, _ := startMove(t)
	answerNext[*command.Turn](r, doneOutcome)
	answerOwnTurns(r, doneOutcome, doneOutcome)
	expectCall[*command.Ship](r)
	w := r.connect(2)
	w.send(wire.Request{Op: wire.OpMove, Pattern: encode(tuple.Int), ToSpace: 2, Attempt: &wire.Attempt{Number: 1, Shard: 7}})
	answerOwnTurns(r, slices.Repeat([]command.Outcome{doneOutcome}, 64)...)
	expectCall[*command.Ship](r)
	w.cancel()
	closing := answerNext[*command.Close](r, command.Outcome{Status: command.Missed})
	require.EqualValues(t, 1, closing.Attempt)
	require.EqualValues(t, errcode.Timeout, w.expectReply().Code)
}

// answerRound answers the turns of startMove. Its own two shards name one neighbour each.
func answerRound(r *rig, neighbours ...*command.Turn) (asked *command.Turn) {
	r.t.Helper()
	asked = answerNext[*command.Turn](r, doneOutcome)
	for _, neighbour := range neighbours {
		_, call := expectCall[*command.Turn](r)
		call.answer(command.Answer{Outcome: doneOutcome, Body: wire.Append(nil, &command.Turns{neighbour})})
	}
	return asked
}

func TestAMoveWaitsForACircleThatNoOneShardSees(t *testing.T) {
	move := func(from, to uint64, isRunning bool, upstream ...*command.Turn) *command.Turn {
		return &command.Turn{From: from, To: to, Pattern: encode("job", tuple.Int), IsRunning: isRunning, Upstream: upstream}
	}
	r, w := startMove(t)
	stepsBack := func() {
		_, ends := answerOwnTurns(r, doneOutcome, doneOutcome, doneOutcome)
		require.True(t, ends)
		r.expectNoCall()
		r.pass(6 * turnPoll)
	}
	goes := func() {
		answerNext[*command.Ship](r, command.Outcome{Status: command.Done, Count: 1})
		w.expectReply()
		w.send(wire.Request{Op: wire.OpMove, Pattern: encode("job", tuple.Int), ToSpace: 2})
	}
	answerRound(r, move(3, 1, false), move(2, 3, false))
	stepsBack()
	answerRound(r, move(3, 1, false), move(2, 9, false))
	answerRound(r, move(3, 1, false), move(2, 3, false)) // which had not been listed the first time
	stepsBack()

	answerRound(r, move(4, 1, true), move(2, 3, true))
	answerRound(r, move(4, 1, true), move(2, 3, true))
	goes()
	asked := answerRound(r, move(4, 1, true), move(2, 4, false))
	require.True(t, asked.IsRunning)
	require.Len(t, asked.Upstream, 1)
	goes() // a new move does not displace it
	answerRound(r, move(4, 1, true, move(3, 4, true)), move(2, 3, true))
	stepsBack()
}

func TestAMoveWaitsForItsTurnButNotForASilentLeader(t *testing.T) {
	r, _ := startMove(t)
	answerNext[*command.Turn](r, command.Outcome{Status: command.Missed})
	r.pass(2 * turnPoll)
	for shard := range uint32(mostSilentLeaders) {
		_, call := expectCall[*command.Turn](r)
		require.Equal(t, shard, call.shard)
		r.expectNoCall()
		r.pass(turnTimeout)
	}
	answerOwnTurns(r, doneOutcome, doneOutcome)
	expectCall[*command.Ship](r)
}

func TestAMoveWaitsForItsTurnAtTheNextShardWhileTheFirstIsSilent(t *testing.T) {
	r, _ := startMove(t)
	expectCall[*command.Turn](r)
	r.pass(turnTimeout + turnPoll)
	answerNext[*command.Turn](r, command.Outcome{Status: command.Missed})
	r.pass(2 * turnPoll)
	answerNext[*command.Turn](r, doneOutcome)
	answerOwnTurns(r, doneOutcome, doneOutcome)
	expectCall[*command.Ship](r)
}

// answerOwnTurns answers the calls to a move's source and target, and returns them.
func answerOwnTurns(r *rig, outcomes ...command.Outcome) (shards []uint32, ends bool) {
	r.t.Helper()
	for _, outcome := range outcomes {
		turn, call := expectCall[*command.Turn](r)
		shards, ends = append(shards, call.shard), turn.Ends
		call.answer(command.Answer{Outcome: outcome})
	}
	return shards, ends
}

func TestAMoveWaitsForARivalThatOnlyItsOwnShardKnows(t *testing.T) {
	r, _ := startMove(t)
	answerNext[*command.Turn](r, doneOutcome)
	shards, _ := answerOwnTurns(r, doneOutcome, command.Outcome{Status: command.Missed})
	source, _ := (&tuple.Placement{Space: 1, Shards: 64}).Candidates(tuple.MustParsePattern(encode("job", tuple.Int)))
	require.Contains(t, shards, source[0])
	_, ends := answerOwnTurns(r, doneOutcome, doneOutcome, doneOutcome)
	require.True(t, ends, "two moves that each have one turn would wait for ever")
	r.expectNoCall()

	r.pass(6 * turnPoll)
	answerNext[*command.Turn](r, doneOutcome)
	answerOwnTurns(r, doneOutcome)
	expectCall[*command.Turn](r)
	r.expectNoCall()
	r.pass(turnTimeout + turnPoll)
	expectCall[*command.Ship](r)
}

func TestARequeueWalksEveryCandidateShard(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, request := r.connect(1), wire.Request{Op: wire.OpRequeue, Pattern: encode(tuple.Int), Walk: true}
	for shard := range r.placement.Shards {
		w.send(request)
		_, call := expectCall[*command.Requeue](r)
		require.Equal(t, shard, call.shard)
		call.answer(status(command.None))
		reply := w.expectReply()
		require.Equal(t, shard == r.placement.Shards-1, reply.Walked)
		request.Cursor = reply.Cursor
	}
}

func TestTopIsNotRefusedForAShardWhoseLargeTuplesAreNotTheBest(t *testing.T) {
	for most, code := range map[uint32]errcode.Code{5: "", 9: "", 10: errcode.TooLarge} {
		r := newRig(t, wire.LatestVersion)
		w := r.connect(1)
		w.send(wire.Request{Op: wire.OpTop, Pattern: encode(tuple.Int, tuple.Bytes), Max: most})
		for shard := range int(r.placement.Shards) {
			asked, call := expectCall[*command.Top](r)
			best := tuple.NewBest(asked.Ranking(), tuple.Int)
			for i := range 5 {
				switch shard {
				case 0:
					best.Offer(encode(i, make([]byte, 1_000_000)))
				case 1:
					best.Offer(encode(10+i, []byte{}))
				}
			}
			call.answer(command.Answer{Outcome: command.BestOutcome(best)})
		}
		reply := w.expectReply()
		if require.EqualValues(t, code, reply.Code); code == "" {
			require.EqualValues(t, most, reply.Count)
		}
	}
}

func TestANamedOpenMoveTriesTheDigestOfTheLastRelease(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	r.connect(1).send(wire.Request{Op: wire.OpMove, Pattern: encode(tuple.Int), ToPriority: new(uint8(3)), Name: "steer"})
	r.hop(func(call *leaderCall) {
		if call.command.Kind() == command.KindTurn {
			call.answer(status(command.Done))
		}
	})
	first := answerNext[*command.Home](r, command.Refuse(errcode.New(errcode.IDMismatch, "other arguments")))
	r.endTurn()
	r.calls = slices.DeleteFunc(r.calls, func(call *leaderCall) bool { return call.command.Kind() == command.KindWatch })
	second, _ := expectCall[*command.Home](r)
	require.NotEqual(t, first.Digest, second.Digest)
}

func TestAProbeThatWaitsForAShipmentHasItsEndCarried(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		r := newRig(t, wire.LatestVersion)
		w := r.connect(1)
		w.send(wire.Request{Op: wire.OpInp, Pattern: encode("job", tuple.Int)})
		_, probe := expectCall[*command.Take](r)
		source := (probe.shard + 1) % r.view.Shards
		probe.answer(command.Answer{Outcome: command.Outcome{Status: command.Dry, Shard: source}, Expects: true})
		greeting, want := command.Outcome{Status: command.Done, Count: 4}, &command.Carry{To: probe.shard, Arrived: 4}
		if isFull {
			greeting, want = command.Outcome{Status: command.Missed}, &command.Carry{To: probe.shard, EndsFrom: 1}
		}
		require.Equal(t, source, answerNext[*command.Deliver](r, greeting).From)
		carry, call := expectCall[*command.Carry](r)
		require.Equal(t, want, carry)
		require.Equal(t, source, call.shard)
		end := &command.Deliver{From: source, First: 5, Messages: []command.Message{(&command.Announcement{Stage: command.Withdrawn}).Message(probe.shard, 1)}}
		call.answer(command.Answer{Outcome: doneOutcome, Body: command.Append(nil, end, wire.LatestVersion)})
		require.Equal(t, end, answerNext[*command.Deliver](r, command.Outcome{Status: command.Done, Count: 5}))
		next := answerNext[*command.Carry](r, doneOutcome)
		require.Equal(t, isFull, next.EndsFrom == 6)

		probe.answer(status(command.None))
		require.Empty(t, w.expectReply().Code)
		r.pass(2 * overdueLapse)
		require.Empty(t, r.gateway.carriers)
	}
}
