package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/carry"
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
		answerNext[*command.Ship](r, command.Outcome{Status: command.None})
		r.endTurn()
		require.Len(t, r.calls, 1)
		w.expectNoReply()
		for _, call := range r.calls {
			if require.Equal(t, &command.Arrivals{Space: 2}, call.command); arrives {
				call.answer(status(command.Done))
				require.Empty(t, w.expectReply().Code)
			} else {
				w.cancel()
				require.EqualValues(t, errcode.Timeout, w.expectReply().Code)
			}
		}
	}
}

func TestACancelEndsAnOpenMoveThatWaitsForItsTarget(t *testing.T) {
	r, _ := startMove(t)
	expectCall[*command.Ship](r)
	w := r.connect(2)
	w.send(wire.Request{Op: wire.OpMove, Pattern: encode(tuple.Int), ToSpace: 2, Attempt: &wire.Attempt{Number: 1, Shard: 7}})
	expectCall[*command.Ship](r)
	w.cancel()
	closing := answerNext[*command.Close](r, command.Outcome{Status: command.Missed})
	require.EqualValues(t, 1, closing.Attempt)
	require.EqualValues(t, errcode.Timeout, w.expectReply().Code)
}

func TestARequeueWalksEveryCandidateShard(t *testing.T) {
	r := newRig(t, wire.Version5)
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
	var digests []uint64
	for range 2 {
		r.hop(func(call *leaderCall) {
			if home, ok := call.command.(*command.Home); ok {
				digests = append(digests, home.Digest)
				call.answer(command.Answer{Outcome: command.Refuse(errcode.New(errcode.IDMismatch, "other arguments"))})
			}
		})
	}
	require.Len(t, digests, 2)
	require.NotEqual(t, digests[0], digests[1])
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
		fetch, call := expectCall[*command.Carry](r)
		require.Equal(t, want, fetch)
		require.Equal(t, source, call.shard)
		end := &command.Deliver{From: source, First: 5, Messages: []command.Message{(&command.Announcement{Stage: command.Withdrawn}).Message(probe.shard, 1)}}
		call.answer(command.Answer{Outcome: doneOutcome, Body: command.Append(nil, end, wire.LatestVersion)})
		require.Equal(t, end, answerNext[*command.Deliver](r, command.Outcome{Status: command.Done, Count: 5}))
		next := answerNext[*command.Carry](r, doneOutcome)
		require.Equal(t, isFull, next.EndsFrom == 6)

		probe.answer(status(command.None))
		require.Empty(t, w.expectReply().Code)
		r.pass(2 * carry.OverdueLapse)
		require.Zero(t, r.gateway.wiring.carry.Len())
	}
}
