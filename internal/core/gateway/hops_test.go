package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// slowHop is about how long a call takes on full processors. So a request has only some ten in a row.
const slowHop = 400 * time.Millisecond

// hopsToReply serves all the calls that are under way, hop after hop, until the worker has a reply.
func (w *worker) hopsToReply(serve func(*leaderCall)) (hops int, _ wire.Reply) {
	r := w.rig
	for r.endTurn(); len(w.replies) == 0; r.endTurn() {
		hops++
		require.Less(r.t, hops, 200)
		calls := r.calls
		r.calls = nil
		r.pass(slowHop)
		for _, call := range calls {
			serve(call)
		}
	}
	return hops, w.expectReply()
}

func TestAListingOfClaimsPassesEmptyShardsAllAtOnce(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, request := r.connect(1), wire.Request{Op: wire.OpHeld, Pattern: encode(tuple.Int)}
	serve := func(call *leaderCall) {
		a := command.Answer{Outcome: command.Outcome{Status: command.Done}, Shown: new(command.Shown)}
		switch {
		case call.shard != 20 && call.shard != 50:
		case call.command.(*command.Held).Max == 0:
			a.Cursor = wire.Append(nil, &command.HeldCursor{})
		default:
			a.Outcome.Tuples, a.Shown.Held = encode(1), []command.HeldJob{{Holding: wire.Holding{Shard: call.shard}}}
		}
		call.answer(a)
	}
	var listed []wire.Holding
	total := 0
	for more := true; more; more = len(request.Cursor) > 0 {
		w.send(request)
		hops, page := w.hopsToReply(serve)
		total, listed, request.Cursor = total+hops, append(listed, page.Held...), page.Cursor
	}
	require.Equal(t, []wire.Holding{{Shard: 20}, {Shard: 50}}, listed)
	require.LessOrEqual(t, total, 11)
}

func TestASlowListingOfNoClaimsEndsItsPageWithACursor(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, request := r.connect(1), wire.Request{Op: wire.OpHeld, Pattern: encode(tuple.Int)}
	asked := map[uint32]bool{}
	serve := func(call *leaderCall) {
		if len(asked) == 0 {
			r.pass(kernel.LongestPage)
		}
		asked[call.shard] = true
		call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done}, Shown: new(command.Shown)})
	}
	for _, hasCursor := range []bool{true, false} {
		w.send(request)
		_, page := w.hopsToReply(serve)
		require.Empty(t, page.Code)
		require.Equal(t, hasCursor, len(page.Cursor) > 0)
		request.Cursor = page.Cursor
	}
	require.Len(t, asked, int(r.placement.Shards))
}

// movingShards have no match. Before each of the first passes of rechecks, one of them loses its watch.
type movingShards struct {
	losses int
	// saysDryAgain has it make the watch anew first, as a new leader does.
	saysDryAgain    bool
	watches         [64]*leaderCall
	tokens          [64]uint64
	watched, marked int
}

func (d *movingShards) sayDry(shard uint32) {
	d.tokens[shard]++
	d.watches[shard].answer(command.Answer{Outcome: command.Outcome{Status: command.Dry}, Token: d.tokens[shard]})
}

func (d *movingShards) serve(call *leaderCall) {
	if watch, ok := call.command.(*command.Watch); ok {
		if d.watched++; watch.Marked {
			d.marked++
		}
		d.watches[call.shard] = call
		d.sayDry(call.shard)
		return
	}
	if d.losses > 0 && call.shard == uint32(d.losses) && !d.watches[call.shard].command.(*command.Watch).Marked {
		d.losses--
		if d.tokens[call.shard]++; d.saysDryAgain {
			d.sayDry(call.shard)
		}
	}
	if call.command.(*command.Recheck).Token == d.tokens[call.shard] {
		call.answer(status(command.None))
	} else {
		call.answer(status(command.Missed))
	}
}

func TestAProbesHopsAndMarksAreBoundedWhileLeadersMove(t *testing.T) {
	for name, c := range map[string]struct {
		shards                movingShards
		hops, watched, marked int
	}{
		"no leader moves":     {movingShards{}, 2, 64, 0},
		"one leader moves":    {movingShards{losses: 1, saysDryAgain: true}, 3, 64, 0},
		"one watch is lost":   {movingShards{losses: 1}, 4, 65, 1},
		"leaders keep moving": {movingShards{losses: 60, saysDryAgain: true}, 5, 128, 64},
	} {
		t.Run(name, func(t *testing.T) {
			w := newRig(t, wire.LatestVersion).connect(1)
			w.send(wire.Request{Op: wire.OpRdp, Pattern: encode(tuple.Int)})
			hops, reply := w.hopsToReply(c.shards.serve)
			require.Empty(t, reply.Code)
			require.Equal(t, []int{c.hops, c.watched, c.marked}, []int{hops, c.shards.watched, c.shards.marked})
		})
	}
}

func TestProbesLogMarksFromTheStartOnlyWhileOthersHaveNeededThem(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	marksOf := func(shards movingShards) int {
		w.send(wire.Request{Op: wire.OpRdp, Pattern: encode(tuple.Int)})
		_, reply := w.hopsToReply(shards.serve)
		require.Empty(t, reply.Code)
		return shards.marked
	}
	require.Zero(t, marksOf(movingShards{}))
	r.replaceLeader(7)
	r.endTurn()
	require.Zero(t, marksOf(movingShards{})+marksOf(movingShards{}), "one new leader costs the other shards nothing")
	marksOf(movingShards{losses: 60, saysDryAgain: true})
	require.Equal(t, 64, marksOf(movingShards{}))
	r.pass(time.Second)
	require.Zero(t, marksOf(movingShards{}))
}

func TestRequestsThatNeedEveryShardAskThemAllAtOnce(t *testing.T) {
	defer func(usual int) { kernel.FanWidth = usual }(kernel.FanWidth)
	kernel.FanWidth = 5
	r := newRig(t, wire.LatestVersion)
	members := slices.Repeat([]catalog.Member{{State: catalog.Active}}, kernel.FanWidth)
	r.view = topology.NewView(&catalog.State{Shards: 64, Members: members, Spaces: []catalog.Space{{ID: 1, Name: "default"}}, ClusterVersion: wire.LatestVersion})
	r.pass(env.TickInterval)
	for _, op := range []wire.Op{wire.OpCount, wire.OpWait} {
		r.calls = nil
		r.connect(uint64(op)).send(wire.Request{Op: op, Pattern: encode(tuple.Int)})
		r.endTurn()
		atOnce := len(r.calls)
		r.pass(time.Second)
		require.Len(t, r.calls, atOnce)
	}
}

func TestANewLeadersWatchStandsInIfNoMatchCameBetween(t *testing.T) {
	const nextEntry = 10
	for dryFrom, want := range map[uint64]int{nextEntry: 66, nextEntry + 1: 129, 0: 129} {
		r := newRig(t, wire.LatestVersion)
		w := r.connect(1)
		w.send(wire.Request{Op: wire.OpRdp, Pattern: encode(tuple.Int)})
		dry := command.Answer{Outcome: command.Outcome{Status: command.Dry}, Token: 1, DryFrom: 1, NextEntry: nextEntry}
		r.hop(func(call *leaderCall) { call.answer(dry) })
		r.replaceLeader(7)
		dry.Token, dry.DryFrom = 2, dryFrom
		rechecks := 0
		var watch *leaderCall
		_, reply := w.hopsToReply(func(call *leaderCall) {
			recheck, ok := call.command.(*command.Recheck)
			if !ok {
				require.Nil(t, watch, "it is made anew only once")
				watch = call
				return
			}
			if rechecks++; call.shard != 7 || recheck.Token == 2 {
				call.answer(status(command.None))
			} else if watch != nil {
				call.answer(status(command.Missed))
				watch.answer(dry)
			}
		})
		require.Empty(t, reply.Code)
		require.Equal(t, want, rechecks)
	}
}

func TestAScansPageJoinsTheSmallShardsThatHaveItsPriority(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, request := r.connect(1), wire.Request{Op: wire.OpScan, Pattern: encode(tuple.Int)}
	serve := func(call *leaderCall) {
		a := found(encode(call.shard), 1)
		switch a.Outcome.Notes = []wire.Note{{Failures: call.shard}}; call.shard {
		case 10, 20:
		case 30:
			a.Outcome.Priority = 1
		case 50:
			if call.command.Kind() == command.KindGlance {
				a = status(command.Missed)
			}
		default:
			a = status(command.Done)
		}
		call.answer(a)
	}
	var pages []wire.Reply
	total := 0
	for more := true; more; more = len(request.Cursor) > 0 {
		w.send(request)
		hops, page := w.hopsToReply(serve)
		total, request.Cursor = total+hops, page.Cursor
		pages = append(pages, wire.Reply{Tuples: page.Tuples, Count: page.Count, Priority: page.Priority, Notes: page.Notes})
	}
	require.Equal(t, []wire.Reply{
		{Tuples: slices.Concat(encode(10), encode(20)), Count: 2, Notes: []wire.Note{{Failures: 10}, {Index: 1, Failures: 20}}},
		{Tuples: encode(30), Count: 1, Priority: 1, Notes: []wire.Note{{Failures: 30}}},
		{Tuples: encode(50), Count: 1, Notes: []wire.Note{{Failures: 50}}},
	}, pages)
	require.Equal(t, 6, total)
}
