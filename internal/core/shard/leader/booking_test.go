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

// limit gives a space a quota of 10,000 bytes, in a cluster that has one shard more than the rig.
func (w *wideRig) limit(id uint64, version uint32) {
	w.view = topology.NewView(&catalog.State{
		Shards: uint32(len(w.shards)) + 1, ClusterVersion: version, Spaces: []catalog.Space{{ID: id, Name: "limited", MaxBytes: 10_000}},
	})
	w.host.ListBag = func(uint64, tuple.Signature, func(error)) {}
}

func TestClaimsStayRefusedWhileShardZeroChangesItsLeader(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.at(1, w.request(outOf(item{"job", 0, 0})))
	w.limit(space, wire.Version5)
	w.tick()
	w.at(0, &command.Booking{Shard: 2, Term: 1, Sizes: command.Sizes{{Space: space, Bytes: 20_000}}})
	w.pass(400 * time.Millisecond)
	w.elect(0, true)
	w.pass(400 * time.Millisecond)
	claim := func() command.Status {
		return w.at(1, w.request(&command.Take{Pattern: anyJobTuple, Lease: new(wire.Lease)})).Outcome.Status
	}
	require.Equal(t, command.Refused, claim())
	w.pass(2 * time.Second)
	require.Equal(t, command.Done, claim(), "claims go by the shards that are up")
}

func TestANewLeaderHoldsClaimsUntilItKnowsTheSize(t *testing.T) {
	for _, elected := range [][]uint32{{1}, {0, 1}} {
		w := newWideRig(t, 1, 2)
		w.at(1, w.request(outOf(item{"job", 0, 0})))
		w.limit(space, wire.Version5)
		w.tick()
		large := &command.Booking{Shard: 2, Term: 1, Sizes: command.Sizes{{Space: space, Bytes: 20_000}}}
		w.at(0, large)
		w.pass(400 * time.Millisecond)
		for _, shard := range elected {
			w.elect(shard, true)
		}
		claim := w.at(1, w.request(&command.Take{Pattern: anyJobTuple, Lease: new(wire.Lease)}))
		w.at(0, large)
		w.pass(600 * time.Millisecond)
		require.Equal(t, command.Refused, claim.Outcome.Status, "elected: %v", elected)
	}
}

func TestANewLeaderGrantsClaimsWhileShardZeroIsDown(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.at(1, w.request(outOf(item{"job", 0, 0})))
	w.at(1, w.request(outOf(item{"job", 0, 1})))
	w.limit(space, wire.Version5)
	w.pass(400 * time.Millisecond)
	w.shards[0].replica.Follow()
	w.elect(1, true)
	claim := w.at(1, w.request(&command.Take{Pattern: anyJobTuple, Lease: new(wire.Lease)}))
	require.Equal(t, command.Done, w.at(1, w.request(&command.Take{Pattern: anyJobTuple})).Outcome.Status, "a take never waits")
	w.pass(2100 * time.Millisecond)
	require.Equal(t, command.Done, claim.Outcome.Status)
}

func TestAWriteThatFitsPassesOneThatAwaitsItsRefusal(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.limit(space, wire.Version5)
	w.tick()
	half := &command.Booking{Shard: 2, Term: 1, Sizes: command.Sizes{{Space: space, Bytes: 5000}}}
	w.at(0, half)
	w.pass(400 * time.Millisecond)
	out := func(bytes int) *command.Answer {
		run := command.Run{Count: 1, Tuples: encode("a", make([]byte, bytes))}
		return w.at(1, w.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}))
	}
	large := out(8000)
	require.Equal(t, command.Done, out(5).Outcome.Status)
	require.Equal(t, command.Undecided, large.Outcome.Status)
	w.pass(100 * time.Millisecond)
	w.at(0, half)
	w.pass(400 * time.Millisecond)
	require.Equal(t, command.Refused, large.Outcome.Status)
}
