package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// fillWindow has the gateway hold plain calls back until makeRoom is called.
func (r *rig) fillWindow() (makeRoom func()) {
	r.isBusy = true
	for r.links.HeldCalls() == 0 {
		r.links.Call(0, &command.Out{}, nil)
		r.endTurn()
	}
	fillers := r.calls
	r.calls = nil
	return func() {
		for _, call := range fillers {
			call.answer(status(command.Done))
		}
		expectCall[*command.Out](r)
	}
}

func TestAHeldFirstCopyIsGivenUpWithoutTheLog(t *testing.T) {
	for _, request := range []wire.Request{
		{Op: wire.OpIn, Pattern: encode("job"), Fresh: true},
		{Op: wire.OpClaim, Pattern: encode("job"), Fresh: true},
	} {
		r := newRig(t, wire.LatestVersion)
		makeRoom, w := r.fillWindow(), r.connect(1)
		w.send(request)
		w.expectNoReply()
		w.cancel()
		require.EqualValues(t, errcode.Timeout, w.expectReply().Code)
		makeRoom()
		r.expectNoCall()
	}
}

func TestOnlyTheLogGivesUpATakeThatAnotherGatewayMayHave(t *testing.T) {
	for name, request := range map[string]wire.Request{
		"the first in its slot": {Op: wire.OpIn, Pattern: encode("job")},
		"named":                 {Op: wire.OpIn, Pattern: encode("job"), Name: "once", Fresh: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, wire.LatestVersion)
			makeRoom, w := r.fillWindow(), r.connect(1)
			w.send(request)
			w.cancel()
			w.expectNoReply()
			_, call := expectCall[*command.Close](r)
			_, fence := expectCall[*command.Standby](r)
			fence.answer(status(command.Done))
			makeRoom()
			call.answer(command.Answer{Outcome: granted(0, encode("job"))})
			require.NotEmpty(t, w.expectReply().Tuples, "its other copy had won")

			r.fillWindow()
			w.send(wire.Request{Op: wire.OpIn, Pattern: encode("job")})
			w.cancel()
			require.EqualValues(t, errcode.Timeout, w.expectReply().Code, "the slot's next request began on this connection")
		})
	}
}

func TestAReplySaysWhetherItsTakeMostlyWaitedForRoom(t *testing.T) {
	for atShard, isHeldBack := range map[time.Duration]bool{0: true, time.Second: false} {
		r := newRig(t, wire.LatestVersion)
		makeRoom, w := r.fillWindow(), r.connect(1)
		w.send(wire.Request{Op: wire.OpIn, Pattern: encode("job")})
		r.pass(100 * time.Millisecond)
		makeRoom()
		_, call := expectCall[*command.Take](r)
		r.pass(atShard)
		call.answer(command.Answer{Outcome: granted(0, encode("job"))})
		require.Equal(t, isHeldBack, w.expectReply().HeldBack)
	}
}

func TestAPongSaysWhetherOneOfTheClientsTakesIsHeldBack(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	makeRoom, taker, other := r.fillWindow(), r.connect(1), r.connect(2)
	isHeld := func(w *worker) bool {
		w.send(wire.Request{Op: wire.OpPing})
		return w.expectReply().HeldBack
	}
	taker.send(wire.Request{Op: wire.OpIn, Pattern: encode("job")})
	taker.expectNoReply()
	require.True(t, isHeld(taker))
	require.False(t, isHeld(other))
	makeRoom()
	require.False(t, isHeld(taker))
}
