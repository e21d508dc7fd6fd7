package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestACancelThatCrossesTheLastReplyMakesNoAttempt(t *testing.T) {
	open, hinted := encode("job", tuple.Any), &wire.Attempt{Number: 1, Shard: 9}
	entered := command.Answer{Outcome: command.Outcome{Status: command.Done, Attempt: 1, Shard: 9}}
	refuse := func(r *rig) {
		_, take := expectCall[*command.Take](r)
		take.answer(command.Answer{Outcome: command.DiskFullOn(9)})
	}
	expectClose := func(r *rig) {
		miss, call := expectCall[*command.Close](r)
		require.Equal(r.t, command.Missed, miss.Ending)
		require.Equal(r.t, hinted, &wire.Attempt{Number: miss.Attempt, Shard: call.shard})
		for _, call := range r.calls {
			require.NotEqual(r.t, command.KindTake, call.command.Kind())
		}
	}
	t.Run("a named take was refused", func(t *testing.T) {
		r := newRig(t, wire.LatestVersion)
		w := r.connect(1)
		w.send(wire.Request{Op: wire.OpIn, Name: "a", Pattern: open, Fresh: true})
		_, home := expectCall[*command.Home](r)
		home.answer(entered)
		refuse(r)
		require.EqualValues(t, errcode.DiskFull, w.expectReply().Code)
		w.repeat(func(request *wire.Request) { request.Cancel, request.Fresh = true, false })
		_, home = expectCall[*command.Home](r)
		home.answer(entered)
		expectClose(r)
	})
	t.Run("an unnamed take was refused", func(t *testing.T) {
		r := newRig(t, wire.LatestVersion)
		w := r.connect(1)
		w.send(wire.Request{Op: wire.OpIn, Pattern: open, Attempt: hinted})
		refuse(r)
		require.EqualValues(t, errcode.DiskFull, w.expectReply().Code)
		w.cancel()
		expectClose(r)
	})
	t.Run("an earlier cancel has ended an unsent attempt", func(t *testing.T) {
		r := newRig(t, wire.LatestVersion)
		makeRoom, w := r.fillWindow(), r.connect(1)
		w.send(wire.Request{Op: wire.OpIn, Pattern: open, Attempt: hinted, Fresh: true})
		w.repeat(func(request *wire.Request) { request.Cancel, request.Fresh = true, false })
		require.EqualValues(t, errcode.Timeout, w.expectReply().Code)
		makeRoom()
		w.cancel()
		expectClose(r)
	})
}

func TestAClaimThatComesCancelledStillMakesItsAttempt(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	for range 2 {
		w.send(wire.Request{Op: wire.OpClaim, Pattern: encode("job", tuple.Any), Attempt: &wire.Attempt{Number: 1, Shard: 9}, Cancel: true})
		_, take := expectCall[*command.Take](r)
		take.answer(status(command.Missed))
		require.EqualValues(t, errcode.Timeout, w.expectReply().Code)
	}
}
