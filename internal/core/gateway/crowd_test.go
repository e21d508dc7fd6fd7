package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// crowdSize patterns on 64 shards make many times the calls that a gateway has under way.
const crowdSize, fewCalls = 1000, 8192

// crowdRig has a wide bag without matches, whose leaders answer only when they are told to.
type crowdRig struct {
	*spanRig
	// parked are the calls that have been told Dry.
	parked []*leaderCall
}

func ownJob(i int) []byte { return encode("job", i) }

func newCrowd(t *testing.T, op wire.Op, parts uint32) (*crowdRig, *worker) {
	r := &crowdRig{spanRig: newSpanRig(t).list()}
	r.widen(parts)
	first := r.connect(9)
	first.send(wire.Request{Op: wire.OpRdp, Pattern: anyJob})
	r.play(nil)
	w := r.connect(1)
	w.sendMany(0, crowdSize, func(i int) wire.Request { return wire.Request{Op: op, Pattern: ownJob(i)} })
	return r, w
}

func (r *crowdRig) widen(count uint32) {
	var parts []uint32
	for n := range count {
		parts = append(parts, r.part(n))
	}
	r.respan(parts...)
}

func patternOf(call *leaderCall) []byte {
	switch c := call.command.(type) {
	case *command.Watch:
		return c.Pattern
	case *command.Reserve:
		return c.Pattern
	}
	return nil
}

// step answers the calls that have come, and returns how many of them were left waiting, or -1 if there was none.
func (r *crowdRig) step() (parked int) {
	calls := r.takeCalls()
	for _, call := range calls {
		switch kind := call.command.Kind(); {
		case patternOf(call) != nil:
			call.answer(command.Answer{Outcome: command.Outcome{Status: command.Dry}, Token: 1, Epoch: r.epoch})
			r.parked, parked = append(r.parked, call), parked+1
		case kind == command.KindSpans:
			r.answerSpans(call)
		case kind == command.KindLocate:
			call.answer(status(command.Done))
		default:
			call.answer(status(command.Wide))
		}
	}
	if len(calls) == 0 {
		return -1
	}
	return parked
}

func (r *crowdRig) settle() {
	for parked := 0; parked >= 0; parked = r.step() {
		require.LessOrEqual(r.t, parked, fewCalls)
	}
}

func (r *crowdRig) waiting(pattern []byte) (count int) {
	for _, call := range r.parked {
		if !call.withdrawn && (pattern == nil || slices.Equal(patternOf(call), pattern)) {
			count++
		}
	}
	return count
}

func forWaiters(t *testing.T, test func(t *testing.T, op wire.Op)) {
	t.Run("rd", func(t *testing.T) { test(t, wire.OpRd) })
	t.Run("in", func(t *testing.T) { test(t, wire.OpIn) })
}

func TestACrowdOfWaitersComesAndGoesAFewAtATime(t *testing.T) {
	forWaiters(t, func(t *testing.T, op wire.Op) {
		r, w := newCrowd(t, op, 63)
		r.settle()
		require.Equal(t, crowdSize*64, r.waiting(nil))

		w.client.Close()
		for left, ticks := crowdSize*64, 0; left > 0; ticks++ {
			require.Less(t, time.Duration(ticks)*env.TickInterval, 5*time.Second)
			r.pass(env.TickInterval)
			r.endTurn()
			before := left
			left = r.waiting(nil)
			require.LessOrEqual(t, before-left, fewCalls)
		}
	})
}

func TestANewWaiterDoesNotQueueBehindACrowd(t *testing.T) {
	forWaiters(t, func(t *testing.T, op wire.Op) {
		r, w := newCrowd(t, op, 63)
		sameBag, otherBag := ownJob(-1), encode(tuple.String, "other")
		r.connect(2).send(wire.Request{Op: op, Pattern: otherBag})
		w.sendMany(crowdSize, crowdSize, func(i int) wire.Request { return wire.Request{Op: op, Pattern: ownJob(i)} })
		r.step()
		r.connect(3).send(wire.Request{Op: op, Pattern: sameBag})
		for range 3 {
			r.step()
		}
		require.Equal(t, 64, r.waiting(sameBag))
		require.Equal(t, 64, r.waiting(otherBag))
		require.Less(t, r.waiting(nil), crowdSize*64/2)
	})
}

func TestACrowdFollowsAWiderSpanAFewAtATimeAndKeepsWatchingMeanwhile(t *testing.T) {
	forWaiters(t, func(t *testing.T, op wire.Op) {
		r, w := newCrowd(t, op, 3)
		r.settle()
		r.widen(63)
		r.wake()
		r.step()
		middle := ownJob(crowdSize / 2)
		at := slices.IndexFunc(r.parked, func(call *leaderCall) bool { return slices.Equal(patternOf(call), middle) })
		require.Equal(t, 4, r.waiting(middle))
		r.parked[at].answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Count: 1, Tuples: middle}, Token: 7, Epoch: r.epoch})
		r.endTurn()
		require.Len(t, w.replies, 1)

		r.settle()
		r.pass(time.Second)
		for _, i := range []int{0, crowdSize/2 - 1, crowdSize/2 + 1, crowdSize - 1} {
			require.Equal(t, 64, r.waiting(ownJob(i)))
		}
	})
}

func TestShardsThatAreDownKeepNoWaiterFromTheOthers(t *testing.T) {
	forWaiters(t, func(t *testing.T, op wire.Op) {
		r, _ := newCrowd(t, op, 63)
		for range 5 * time.Second / env.TickInterval {
			r.calls = slices.DeleteFunc(r.takeCalls(), func(call *leaderCall) bool { return call.shard == r.part(0) || call.shard%2 != r.home%2 })
			r.step()
			r.pass(env.TickInterval)
		}
		atHome := 0
		for _, call := range r.parked {
			if call.shard == r.home && !call.withdrawn {
				atHome++
			}
		}
		require.Equal(t, crowdSize, atHome)
	})
}

func TestAMatchThatIsReservedForATakerWhoHasLeftIsGivenBack(t *testing.T) {
	r, w := newCrowd(t, wire.OpIn, 63)
	r.settle()
	w.client.Close()
	for r.waiting(nil) == crowdSize*64 {
		r.pass(env.TickInterval)
		r.endTurn()
	}
	at := slices.IndexFunc(r.parked, func(call *leaderCall) bool { return !call.withdrawn })
	require.GreaterOrEqual(t, at, 0)
	r.parked[at].answer(command.Answer{Outcome: command.Outcome{Status: command.Done}, Token: 7, Epoch: r.epoch})
	_, call := expectCall[*command.Decline](r.rig)
	require.Equal(t, r.parked[at].shard, call.shard)
}

func TestANewWaiterDoesNotQueueBehindACrowdThatLacksMemory(t *testing.T) {
	forWaiters(t, func(t *testing.T, op wire.Op) {
		d := &dryShards{rig: smallRig(t), stocked: map[string]bool{}}
		d.connect(1).sendMany(0, 600, func(i int) wire.Request { return wire.Request{Op: op, Pattern: encode(tuple.String, i)} })
		require.True(t, d.gateway.Places.HasQueue())
		late, own := d.connect(2), encode(tuple.String, -1)
		d.stocked[string(own)] = true
		late.send(wire.Request{Op: op, Pattern: own})
		d.run(time.Second)
		require.Len(t, late.replies, 1)
	})
}
