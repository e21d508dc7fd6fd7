package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Shard 2 stands for one that release 0.4 leads, which takes all booked room for stored tuples.
func TestMembersAreBookedOnceDuringAnUpgrade(t *testing.T) {
	const memberBytes = 50_000
	w := newWideRigAt(t, 1, 2, wire.Version4)
	members := command.Run{Count: 1, Tuples: encode("m", make([]byte, memberBytes)), Schedule: wire.Schedule{Member: true}, FanIn: command.FanIn{ID: 1, Home: 1}}
	out := &command.Out{Parcel: command.Parcel{Runs: []command.Run{members}}}
	limited := catalog.Space{ID: space, Name: "limited", MaxBytes: 1 << 20}
	w.view = topology.NewView(&catalog.State{Shards: 3, ClusterVersion: wire.Version4, Spaces: []catalog.Space{limited}})
	w.start(0, &command.Book{Shard: 2})
	w.pass(500 * time.Millisecond)
	stored := w.start(0, out)
	w.pass(500 * time.Millisecond)
	require.Equal(t, command.Done, stored.Outcome.Status)

	var booked command.Sizes
	require.NoError(t, wire.Decode(w.at(0, &command.Book{Shard: 2}).Body, &booked))
	require.InDelta(t, memberBytes, booked[0].Bytes-booked[0].Ahead, 100)
}

// groupOf has one member, whose home is shard 1.
func groupOf(id uint64, memberBytes int) *command.Out {
	members := command.Run{Count: 1, Tuples: encode("m", make([]byte, memberBytes)), Schedule: wire.Schedule{Member: true}, FanIn: command.FanIn{ID: id, Home: 1}}
	return &command.Out{Parcel: command.Parcel{Runs: []command.Run{members}}}
}

// While members count twice, only half of the room that is left can be given out.
func TestGroupsThatFillAQuotaAreAllDecidedSoon(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.limit(space, wire.Version5)
	w.tick()
	w.at(0, &command.Booking{Shard: 2, Term: 1, Sizes: command.Sizes{{Space: space}}})
	w.pass(500 * time.Millisecond)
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
