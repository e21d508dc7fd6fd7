package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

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

func (s *watchedShards) moveMatch(to uint32) {
	s.matchAt = to
	for _, call := range s.watches {
		if call.shard == to && call.command.(*command.Watch).Area == wire.Waiting {
			call.answer(status(command.Done))
		}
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

func TestThoseWhoLookAgainKeepTheWatchesThatAreDry(t *testing.T) {
	const looks = 20
	defer func(usual int) { fanWidth = usual }(fanWidth)
	fanWidth *= 2 // A wait also watches for loads.
	for _, op := range []wire.Op{wire.OpWait, wire.OpInp} {
		r, shards := newRig(t, wire.LatestVersion), &watchedShards{}
		var workers []*worker
		for look := range uint32(looks) {
			workers = append(workers, r.connect(uint64(1+look)))
			workers[look].send(wire.Request{Op: op, Pattern: encode(tuple.Int)})
			r.hop(shards.serve)
			shards.moveMatch(look)
			workers[0].expectNoReply()
		}
		require.Less(t, len(shards.watches), 70+3*looks)
		shards.matchAt = noShard
		hops, reply := workers[0].hopsToReply(shards.serve)
		require.Empty(t, reply.Code)
		require.LessOrEqual(t, hops, 3, "a pause, the last shard and round two")
		require.Empty(t, workers[looks-1].expectReply().Code)
	}
}

func TestAProbeThatNobodyJoinsAgainEnds(t *testing.T) {
	r, shards := newRig(t, wire.LatestVersion), &watchedShards{}
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpWait, Pattern: encode(tuple.Int)})
	r.hop(shards.serve)
	w.cancel()
	r.pass(3 * workMemory)
	require.Empty(t, r.gateway.probes)
	require.Zero(t, r.gateway.places.used)
	require.True(t, shards.watches[len(shards.watches)-1].withdrawn)
}

func TestAWaitDoesNotJoinARoundTwoThatHasBegun(t *testing.T) {
	defer func(usual int) { fanWidth = usual }(fanWidth)
	fanWidth *= 2 // A wait also watches for loads.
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
