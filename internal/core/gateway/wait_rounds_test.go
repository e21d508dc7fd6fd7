package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// watchedShards answer the calls of probes. The one at matchAt, if there is such a shard, has a match that is reserved.
type watchedShards struct {
	matchAt uint32
	watches []*leaderCall
	lacks   func(shard uint32) wire.Lack
}

const noShard = 64

func (s *watchedShards) serve(call *leaderCall) {
	switch c := call.command.(type) {
	case *command.Watch:
		if s.watches = append(s.watches, call); call.shard == s.matchAt && c.Area == wire.Waiting {
			call.answer(status(command.Done))
		} else {
			call.answer(command.Answer{Outcome: command.Outcome{Status: command.Dry}, Token: 1})
		}
	case *command.Reserve:
		call.answer(status(command.Dry))
	case *command.Recheck:
		a := status(command.None)
		if s.lacks != nil {
			a.Lacks = uint8(s.lacks(call.shard))
		}
		call.answer(a)
	}
}

// hop serves the calls that are under way.
func (r *rig) hop(serve func(*leaderCall)) {
	r.endTurn()
	calls := r.calls
	r.calls = nil
	for _, call := range calls {
		serve(call)
	}
	r.pass(slowHop)
}

// Only a new watch waits for the moves that have been announced.
func TestAWaitReliesOnNoWatchThatIsOlderThanItself(t *testing.T) {
	defer func(usual int) { kernel.FanWidth = usual }(kernel.FanWidth)
	kernel.FanWidth *= 2 // A wait also watches for loads.
	r, shards := newRig(t, wire.LatestVersion), &watchedShards{}
	early, late := r.connect(1), r.connect(2)
	early.send(wire.Request{Op: wire.OpWait, Pattern: encode(tuple.Int)})
	r.hop(shards.serve)
	shards.matchAt, shards.watches = noShard, nil
	late.send(wire.Request{Op: wire.OpWait, Pattern: encode(tuple.Int)})
	late.hopsToReply(shards.serve)
	require.GreaterOrEqual(t, len(shards.watches), noShard)
}

func TestAWaitDoesNotJoinARoundTwoThatHasBegun(t *testing.T) {
	defer func(usual int) { kernel.FanWidth = usual }(kernel.FanWidth)
	kernel.FanWidth *= 2 // A wait also watches for loads.
	r, shards := newRig(t, wire.LatestVersion), &watchedShards{matchAt: noShard}
	early, late := r.connect(1), r.connect(2)
	early.send(wire.Request{Op: wire.OpWait, Pattern: encode(tuple.Int)})
	r.hop(shards.serve)
	late.send(wire.Request{Op: wire.OpWait, Pattern: encode(tuple.Int)})
	r.hop(shards.serve)
	early.expectReply()
	late.expectNoReply()
}

func TestAWaitSaysOnlyWhatEveryShardLacks(t *testing.T) {
	const both = wire.LacksParked | wire.LacksOtherNumbers
	for _, c := range []struct {
		pattern       []byte
		ofShard, want wire.Lack
	}{
		{encode(tuple.Int), both, both},
		{encode(tuple.Int), wire.LacksOtherNumbers, wire.LacksOtherNumbers},
		{encode(tuple.Int), 0, 0},
		{encode("job", tuple.Int), both, wire.LacksParked},
	} {
		shards := &watchedShards{matchAt: noShard, lacks: func(shard uint32) wire.Lack {
			if shard == 9 {
				return c.ofShard
			}
			return both
		}}
		w := newRig(t, wire.LatestVersion).connect(1)
		w.send(wire.Request{Op: wire.OpWait, Pattern: c.pattern})
		_, reply := w.hopsToReply(shards.serve)
		require.Equal(t, c.want, reply.Lacks)
	}
}
