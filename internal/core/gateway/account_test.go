package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/memory"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// smallRig has the memory of the smallest node.
func smallRig(t *testing.T) *rig {
	r := newRig(t, wire.LatestVersion)
	r.gateway = New(r, r.links, r, 64<<20)
	return r
}

// sendMany sends a request in each slot from first on.
func (w *worker) sendMany(first, count int, request func(i int) wire.Request) {
	for i := first; i < first+count; i++ {
		next := request(i)
		next.Slot = uint32(i)
		w.send(next)
	}
}

func (w *worker) refusals() (count int) {
	for _, reply := range w.replies {
		if reply.Code == string(errcode.Overloaded) {
			count++
		}
	}
	return count
}

// dryShards plays leaders that have only the matches which it is told of.
type dryShards struct {
	*rig
	parked []*leaderCall
	// stocked has the patterns with a match on shard 5.
	stocked map[string]bool
}

func (d *dryShards) run(span time.Duration) (mostParked int) {
	for range span / env.TickInterval {
		d.pass(env.TickInterval)
		d.endTurn()
		calls := d.calls
		d.calls = nil
		for _, call := range calls {
			var pattern []byte
			switch c := call.command.(type) {
			case *command.Reserve:
				pattern = c.Pattern
			case *command.Watch:
				pattern = c.Pattern
			default:
				continue
			}
			if call.shard == 5 && d.stocked[string(pattern)] {
				delete(d.stocked, string(pattern))
				call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Count: 1, Tuples: encode("a", 1)}, Token: 7})
				continue
			}
			call.answer(command.Answer{Outcome: command.Outcome{Status: command.Dry}, Token: 1})
			d.parked = append(d.parked, call)
		}
		d.endTurn()
		waiting := d.parked[:0]
		for _, call := range d.parked {
			if !call.withdrawn {
				waiting = append(waiting, call)
			}
		}
		d.parked, mostParked = waiting, max(mostParked, len(waiting))
	}
	return mostParked
}

func TestPatternsTakeTurnsWithinTheirShareAndAllFindTheirMatches(t *testing.T) {
	for _, op := range []wire.Op{wire.OpIn, wire.OpRd} {
		d := &dryShards{rig: smallRig(t), stocked: map[string]bool{}}
		const patterns = 400
		w := d.connect(1)
		w.sendMany(0, patterns, func(i int) wire.Request { return wire.Request{Op: op, Pattern: encode(tuple.String, i)} })
		require.LessOrEqual(t, d.run(2*time.Second)*memory.ShardBytesHeld, d.gateway.Places.Limit)
		require.Empty(t, w.replies)
		for i := range patterns {
			d.stocked[string(encode(tuple.String, i))] = true
		}
		for range 5 {
			require.LessOrEqual(t, d.run(time.Second)*memory.ShardBytesHeld, d.gateway.Places.Limit)
		}
		require.Greater(t, len(w.replies), patterns/2)
		require.Zero(t, w.refusals())
		w.client.Close()
		d.run(5 * time.Second)
		require.Empty(t, d.parked)
		require.Zero(t, d.gateway.Places.Used+d.waitingMemory().Used)
		require.False(t, d.gateway.Places.HasQueue())
	}
}

func TestAFloodOfPatternsIsRefusedAndSparesWorkersAndSharedPatterns(t *testing.T) {
	d := &dryShards{rig: smallRig(t)}
	workers, flood, light := d.connect(1), d.connect(2), d.connect(3)
	job, result := encode(tuple.String, tuple.Int), encode(tuple.String, tuple.Float)
	workers.sendMany(0, 6000, func(int) wire.Request { return wire.Request{Op: wire.OpClaim, Pattern: job} })
	flood.sendMany(0, 1500, func(i int) wire.Request { return wire.Request{Op: wire.OpIn, Pattern: encode(tuple.String, i)} })
	require.Greater(t, flood.refusals(), 500)
	light.send(wire.Request{Op: wire.OpIn, Pattern: result})
	workers.sendMany(6000, 5000, func(int) wire.Request { return wire.Request{Op: wire.OpIn, Pattern: result} })
	d.run(2 * time.Second)
	require.Empty(t, workers.replies)
	require.Empty(t, light.replies)
	for range 50 {
		d.run(env.TickInterval)
		for _, pattern := range [][]byte{job, result} {
			require.True(t, d.gateway.wiring.take.HasPlacedPool(kernel.QueryKey{Space: 1, Pattern: string(pattern)}))
		}
	}
}

func TestLargeWaitersAreRefusedPastTheirShareAndAWonTakeIsStillDelivered(t *testing.T) {
	r := smallRig(t)
	w, long := r.connect(1), strings.Repeat("x", 100_000)
	w.sendMany(0, 100, func(i int) wire.Request { return wire.Request{Op: wire.OpRd, Pattern: encode("param", i, long)} })
	r.endTurn()
	require.LessOrEqual(t, (len(r.calls)-1)*kernel.PatternCopies*len(long), r.waitingMemory().Limit)
	require.Equal(t, 100-len(r.calls), w.refusals())

	won := encode("param", 0, long)
	for slot, outcome := range []command.Outcome{{Status: command.Done, Count: 1, Tuples: won}, command.Refuse(errcode.New(errcode.Overloaded, "full"))} {
		r.calls, w.replies = nil, nil
		w.send(wire.Request{Op: wire.OpIn, Slot: uint32(100 + slot), Pattern: won})
		closing, call := expectCall[*command.Close](r)
		require.Equal(t, command.Refused, closing.Ending)
		w.expectNoReply()
		call.answer(command.Answer{Outcome: outcome})
		reply := w.expectReply()
		require.Equal(t, outcome.Tuples, reply.Tuples)
		require.Equal(t, outcome.Code, reply.Code)
	}

	r.calls = nil
	r.connect(2).send(wire.Request{Op: wire.OpRd, Pattern: encode("param", 1)})
	expectCall[*command.Read](r)
}

func TestSlowCountsAndListingsKeepWithinTheirShare(t *testing.T) {
	for _, request := range []wire.Request{
		{Op: wire.OpCount, Pattern: encode("job", tuple.Any)},
		{Op: wire.OpAdmin, Name: "bags"},
	} {
		r := smallRig(t)
		r.connect(1).sendMany(0, 2000, func(int) wire.Request { return request })
		r.endTurn()
		require.NotEmpty(t, r.calls)
		_, fanned := r.gateway.Accounts()
		require.LessOrEqual(t, (len(r.calls)-int(r.placement.Shards))*memory.ShardBytesHeld, fanned.Limit)
	}
}

func TestADefaultNodeHasPlacesForFiveThousandPatterns(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	const patterns = 5000
	for i := range patterns {
		p := r.gateway.Places.NewPlace(nil, memory.FannedBytes(int(r.placement.Shards), len(encode(tuple.String, i, tuple.String))))
		require.True(t, r.gateway.Places.Enter(&p, 0), "pattern %d has to take turns", i)
	}
}

func TestASmallNodeAcceptsTheLargestOpenPattern(t *testing.T) {
	r := smallRig(t)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpIn, Pattern: encode(tuple.String, make([]byte, limits.TupleBytes-16))})
	r.endTurn()
	w.expectNoReply()
	require.NotEmpty(t, r.calls)
	require.LessOrEqual(t, len(r.calls)*limits.TupleBytes, kernel.FannedPatternBytes)
}

func TestASmallNodeLetsAClientBlockInAllItsSlots(t *testing.T) {
	w := smallRig(t).connect(1)
	w.sendMany(0, limits.Slots, func(i int) wire.Request { return wire.Request{Op: wire.OpRd, Pattern: encode("reply", i)} })
	require.Zero(t, w.refusals())
}

func TestSharesGrowOnlyIntoTheNodesFreeMemory(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	read := func(i int) wire.Request { return wire.Request{Op: wire.OpRd, Pattern: encode("reply", i)} }
	refusesOf := func(id uint64) int {
		w := r.connect(id)
		w.sendMany(0, limits.Slots, read)
		return w.refusals()
	}
	r.gateway.NoteFreeMemory(-1 << 30)
	require.Zero(t, refusesOf(1), "the smallest node's share is left")
	require.Positive(t, refusesOf(2))
	r.gateway.NoteFreeMemory(32 << 20)
	require.Zero(t, refusesOf(3))
	require.Positive(t, refusesOf(4))
}

func TestAPatternThatWasSizedForALargerShareStillGetsItsTurn(t *testing.T) {
	ps := memory.Places{Account: memory.Account{Limit: 100}}
	large := ps.NewPlace(nil, 50)
	ps.Limit = 10
	require.True(t, ps.Enter(&large, 0))
}

func TestIdleClientsDoNotShrinkThePartOfOneBesideAFlood(t *testing.T) {
	r := smallRig(t)
	for id := range uint64(2000) {
		r.connect(100 + id)
	}
	read := func(i int) wire.Request { return wire.Request{Op: wire.OpRd, Pattern: encode("reply", i)} }
	var flood *worker
	for id := uint64(1); flood == nil || flood.refusals() == 0; id++ {
		flood = r.connect(id)
		flood.sendMany(0, limits.Slots, read)
	}
	modest := r.connect(99)
	modest.sendMany(0, 200, read)
	require.Zero(t, modest.refusals())
}

func TestTakesThatAreSentAgainCancelledGetNoOtherClientRefused(t *testing.T) {
	r := smallRig(t)
	large := encode("other", strings.Repeat("x", 1000))
	r.connect(1).sendMany(0, limits.Slots, func(int) wire.Request { return wire.Request{Op: wire.OpIn, Pattern: large, Cancel: true} })
	r.endTurn()
	require.Greater(t, r.gateway.Backlog(), r.gateway.BacklogLimit())
	modest := r.connect(2)
	modest.sendMany(0, 200, func(i int) wire.Request { return wire.Request{Op: wire.OpRd, Pattern: encode("reply", i)} })
	require.Zero(t, modest.refusals())
}

// Equal probes share their calls, so those of a wide bag hold no more than those of a narrow one.
func TestAFullShareRefusesNoProbeOfABagBecauseItIsWide(t *testing.T) {
	r := newSpanRig(t).list()
	r.gateway = New(r.rig, r.links, r.rig, 64<<20)
	w := r.connect(1)
	large := encode("other", strings.Repeat("x", 1000))
	w.sendMany(0, 4000, func(int) wire.Request { return wire.Request{Op: wire.OpRd, Pattern: large} })
	require.Positive(t, w.refusals())
	w.replies = nil
	w.send(wire.Request{Op: wire.OpRdp, Slot: limits.Slots - 1, Pattern: anyJob})
	require.Zero(t, w.refusals())
}
