package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestANamedTakeFindsNoneWhileItLearnsOfEarlierAttempts(t *testing.T) {
	for _, c := range []struct {
		request wire.Request
		last    command.Outcome
		hops    int
	}{
		{wire.Request{Op: wire.OpInp}, command.Outcome{Status: command.Missed}, 3},
		{wire.Request{Op: wire.OpMove, ToPriority: new(uint8(1))}, command.Outcome{Status: command.Missed}, 3},
		{wire.Request{Op: wire.OpMove, ToPriority: new(uint8(1))}, command.Outcome{Status: command.Done, Count: 5}, 2},
	} {
		w, shards := newRig(t, wire.LatestVersion).connect(1), &watchedShards{matchAt: noShard}
		c.request.Name, c.request.Pattern = "a", encode(tuple.Int)
		w.send(c.request)
		hops, reply := w.hopsToReply(func(call *leaderCall) {
			switch asked := call.command.(type) {
			case *command.Home:
				call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Attempt: 1, Shard: 7}})
			case *command.Take:
				call.answer(command.Answer{Outcome: c.last})
			case *command.Advance:
				call.answer(status(asked.Ending))
			default:
				shards.serve(call)
			}
		})
		require.Empty(t, reply.Code)
		require.Equal(t, c.last.Count, reply.Count)
		require.Equal(t, c.hops, hops)
	}
}

func TestATimeOutClosesANamedShipmentOnlyOnceItsTargetIsSilent(t *testing.T) {
	for _, pattern := range [][]byte{encode("other", tuple.Int), encode(tuple.Int)} {
		for _, stalls := range []bool{false, true} {
			r, _ := startMove(t)
			r.areOnlyBusy = true // Otherwise the client would be sent elsewhere.
			r.hop(func(*leaderCall) {})
			w := r.connect(2)
			w.send(wire.Request{Op: wire.OpMove, Pattern: pattern, ToSpace: 2, Name: "a"})
			var shipment *leaderCall
			isClosed := false
			serve := func(call *leaderCall) {
				switch asked := call.command.(type) {
				case *command.Home:
					call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Attempt: 1, Shard: 7}})
				case *command.Ship:
					if asked.Name != "" {
						shipment = call
					}
				case *command.Close:
					isClosed = true
				}
			}
			for range 3 {
				r.hop(serve)
			}
			w.cancel()
			r.pass(time.Second)
			r.hop(serve)
			require.False(t, isClosed || shipment.withdrawn)
			if !stalls {
				shipment.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Count: 5}})
				require.EqualValues(t, 5, w.expectReply().Count)
				continue
			}
			shipment.ticket.AnswerStalled(3)
			r.pass(kernel.RunOnFor)
			r.hop(serve)
			require.False(t, isClosed, "the target may only be slow")
			r.servers[3].Close()
			r.links.Call(3, &command.CheckLeader{}, func(*command.Answer) {})
			for range 4 {
				r.links.Tick()
				r.pass(time.Second)
				r.hop(serve)
			}
			require.True(t, isClosed)
		}
	}
}

func TestANamedProbeRunsOnPastItsCancelUnlessAShardIsSilent(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		r := newRig(t, wire.LatestVersion)
		r.areOnlyBusy = true // Otherwise the client would be sent elsewhere.
		w := r.connect(1)
		w.send(wire.Request{Op: wire.OpInp, Pattern: encode(tuple.Int), Name: "a", Fresh: true})
		r.hop(func(call *leaderCall) {
			if call.command.Kind() == command.KindHome {
				call.answer(status(command.Done))
			}
		})
		w.cancel()
		if isSilent {
			r.servers[0].Close()
		} else {
			r.pass(kernel.RunOnFor - time.Second)
			w.expectNoReply()
		}
		r.pass(2 * time.Second)
		r.links.Tick()
		r.pass(time.Second)
		require.EqualValues(t, errcode.Timeout, w.expectReply().Code)
	}
}
