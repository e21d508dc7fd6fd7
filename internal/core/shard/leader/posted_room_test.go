package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// newLimitedRig has two shards, which have booked an empty space.
func newLimitedRig(t *testing.T) *wideRig {
	w := newWideRig(t, 1, 2)
	w.limit(space, wire.Version5)
	w.tick()
	w.at(0, &command.Booking{Shard: 2, Term: 1, Sizes: command.Sizes{{Space: space}}})
	w.pass(500 * time.Millisecond)
	return w
}

// groupOf has one member, whose home is shard 1.
func groupOf(id uint64, memberBytes int) *command.Out {
	members := command.Run{Count: 1, Tuples: encode("m", make([]byte, memberBytes)), Schedule: wire.Schedule{Member: true}, FanIn: command.FanIn{ID: id, Home: 1}}
	return &command.Out{Parcel: command.Parcel{Runs: []command.Run{members}}}
}

// While members count twice, only half of the room that is left can be given out.
func TestGroupsThatFillAQuotaAreAllDecidedSoon(t *testing.T) {
	w := newLimitedRig(t)
	began, stored := w.now, uint64(0)
	for ; ; stored++ {
		answer := w.start(0, w.request(groupOf(stored+1, 500)))
		for answer.Outcome.Status == command.Undecided {
			require.Less(t, w.now-began, 1500*time.Millisecond, "after %d groups", stored)
			w.pass(20 * time.Millisecond)
		}
		if answer.Outcome.Status != command.Done || stored > 20 {
			require.Equal(t, command.Refused, answer.Outcome.Status)
			break
		}
	}
	require.EqualValues(t, 20, stored)
}

func TestGroupsThatFillAQuotaAreDecidedWhileTheCatalogKeepsChanging(t *testing.T) {
	w := newLimitedRig(t)
	state := catalog.State{Shards: 3, ClusterVersion: wire.Version5, Version: w.view.Version, Spaces: []catalog.Space{{ID: space, Name: "limited", MaxBytes: 10_000}}}
	for id, began := uint64(1), w.now; ; id++ {
		answer := w.start(0, w.request(groupOf(id, 500)))
		for answer.Outcome.Status == command.Undecided {
			require.Less(t, w.now-began, 3*time.Second, "at group %d", id)
			state.Version++
			w.view = topology.NewView(new(state))
			w.pass(20 * time.Millisecond)
		}
		if answer.Outcome.Status != command.Done {
			require.Equal(t, command.Refused, answer.Outcome.Status)
			require.EqualValues(t, 21, id)
			return
		}
	}
}

func TestGroupsThatPassThroughASpaceDoNotStarveALargeWrite(t *testing.T) {
	w := newLimitedRig(t)
	var large *command.Answer
	for id := range uint64(40) {
		if id == 10 {
			large = w.start(1, w.request(&command.Out{Parcel: command.Parcel{Shard: 1, Runs: []command.Run{{Count: 1, Tuples: encode("large", make([]byte, 9000))}}}}))
		}
		w.start(0, w.request(groupOf(id+1, 500)))
		w.pass(100 * time.Millisecond)
		w.at(1, w.request(&command.Take{Pattern: encode("m", tuple.Bytes), IfNone: command.Probe, Move: command.Discard()}))
	}
	require.Equal(t, command.Done, large.Outcome.Status)
}

func TestAShardSaysWhetherItHasBookedWhatItHolds(t *testing.T) {
	w := newLimitedRig(t)
	lacks := func() int64 {
		var sizes command.Sizes
		require.NoError(t, wire.Decode(w.at(1, new(command.Measure)).Body, &sizes))
		return -sizes[0].Ahead
	}
	w.shards[1].frozen = true
	w.start(0, w.request(groupOf(1, 5000)))
	w.pass(100 * time.Millisecond)
	w.shards[0].slow, w.shards[1].frozen = true, false
	w.pass(100 * time.Millisecond)
	require.InDelta(t, 5000, lacks(), 100)
	w.shards[0].slow = false
	w.pass(100 * time.Millisecond)
	require.Zero(t, lacks())
}
