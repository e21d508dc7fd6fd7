package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var dry = command.Answer{Outcome: command.Outcome{Status: command.Dry}, Token: 1}

// pollAgain has an open rdp find a match on one shard, after all have taken so long. It returns the call of the next such rdp.
func pollAgain(t *testing.T, delay time.Duration) (*rig, *leaderCall) {
	r := newRig(t, wire.Version6)
	w, poll := r.connect(1), wire.Request{Op: wire.OpRdp, Pattern: encode(tuple.Int)}
	w.send(poll)
	calls := r.takeCalls()
	require.Len(t, calls, int(r.placement.Shards))
	r.pass(delay)
	for _, call := range calls[1:] {
		call.answer(dry)
	}
	r.endTurn()
	calls[0].answer(found(encode(1), 0))
	r.endTurn()
	w.expectReply()
	w.send(poll)
	_, again := expectCall[*command.Watch](r)
	r.expectNoCall()
	require.Equal(t, calls[0].shard, again.shard)
	return r, again
}

func TestAPollAsksAllOtherShardsOnceItsMatchHasGone(t *testing.T) {
	r, first := pollAgain(t, 0)
	first.answer(dry)
	r.endTurn()
	require.Len(t, r.takeCalls(), int(r.placement.Shards)-1)
}

func TestAHeadStartLastsLongerWhileAllShardsAreSlow(t *testing.T) {
	for delay, asksOthers := range map[time.Duration]bool{0: true, 400 * time.Millisecond: false} {
		r, _ := pollAgain(t, delay)
		r.pass(kernel.FanTimeout + 2*env.TickInterval)
		require.Equal(t, asksOthers, len(r.takeCalls()) > 0)
		if !asksOthers {
			r.pass(4 * kernel.FanTimeout)
			require.Len(t, r.takeCalls(), int(r.placement.Shards)-1)
		}
	}
}
