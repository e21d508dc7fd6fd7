package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/bulk"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func stepAt(places ...command.Place) wire.Request {
	cursor := wire.Append([]byte{bulk.ProgressMark}, &command.Progress{Places: places})
	return wire.Request{Op: wire.OpMove, Pattern: anyJob, ToPriority: new(uint8(1)), Max: 10, Walk: true, Cursor: cursor}
}

func TestScoutsReachThePartsThatTheGatewayHasNotHeardOf(t *testing.T) {
	r := newSpanRig(t)
	r.respan(r.part(1), r.part(2))
	r.connect(1).send(wire.Request{Op: wire.OpRequeue, Pattern: anyJob, Walk: true})
	require.ElementsMatch(t, []uint32{r.home, r.part(1), r.part(2)}, r.play(nil)[command.KindScout])
}

func TestAStepRefusesACursorThatNoReplyHasGiven(t *testing.T) {
	in := func(area wire.Area, pattern []byte) command.Place {
		signature, _ := tuple.MustParsePattern(pattern).Signature()
		return command.Place{Cursor: command.Cursor{Area: area, Signature: signature}.Encode()}
	}
	garbled := stepAt(command.Place{})
	garbled.Cursor = garbled.Cursor[:4]
	for name, request := range map[string]wire.Request{
		"garbled":          garbled,
		"no place":         stepAt(),
		"no such shard":    stepAt(command.Place{Shard: 64}),
		"done":             stepAt(command.Place{IsDone: true}),
		"a cancel's":       stepAt(command.Place{IsDelayed: true}),
		"another area":     stepAt(in(wire.Parked, anyJob)),
		"another bag":      stepAt(in(wire.Waiting, encode("other"))),
		"the new priority": stepAt(in(wire.Waiting.At(1), anyJob)),
	} {
		w := newRig(t, wire.LatestVersion).connect(1)
		w.send(request)
		require.EqualValues(t, errcode.Invalid, w.expectReply().Code, name)
	}
}

func TestACancelledStepAnswersWithWhatItsShardsHaveChanged(t *testing.T) {
	for _, won := range []uint64{0, 4} {
		r := newRig(t, wire.LatestVersion)
		w := r.connect(1)
		w.send(stepAt(command.Place{Shard: 1}, command.Place{Shard: 2}))
		r.hop(func(call *leaderCall) { require.EqualValues(t, 5, call.command.(*command.Step).Max) })
		w.cancel()
		r.hop(func(call *leaderCall) {
			outcome := command.Outcome{Status: call.command.(*command.Close).Ending}
			if call.shard == 2 && won > 0 {
				outcome = command.Outcome{Status: command.Done, Count: won}
			}
			call.answer(command.Answer{Outcome: outcome})
		})
		reply := w.expectReply()
		require.Equal(t, won, reply.Count)
		require.Equal(t, won == 0, reply.Code == string(errcode.Timeout))
		require.False(t, reply.Walked)
	}
}
