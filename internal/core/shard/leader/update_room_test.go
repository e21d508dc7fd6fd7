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

// No room is granted while shard 2, which the rig lacks, has yet to book.
func TestAnUpdateThatWaitsForRoomHoldsUpNoFinish(t *testing.T) {
	set := func(key, bytes int) wire.Update {
		return wire.Update{Kind: wire.Set, Pattern: encode("a", key, tuple.Bytes), Operand: encode("a", key, make([]byte, bytes)), Initial: encode("a", key, []byte{})}
	}
	for name, updates := range map[string][2]wire.Update{"on a part": {set(0, 1000), set(1, 1)}, "of a new sum": {adding(5, 1, 0), adding(5, 1, 0)}} {
		t.Run(name, func(t *testing.T) {
			w := newWideRig(t, 1, 2)
			w.putRelative(1, 0, []byte{})
			w.putRelative(1, 1, []byte{})
			finish := w.finishing(0, updates[1])
			w.view = topology.NewView(&catalog.State{
				Shards: 3, ClusterVersion: wire.Version5, Spaces: []catalog.Space{{ID: space, Name: "limited", MaxBytes: 1 << 20}},
			})
			w.host.ListBag = func(uint64, tuple.Signature, func(error)) {}
			w.pass(100 * time.Millisecond)
			growing := w.at(0, w.updating(updates[0]))
			finished := w.at(0, finish)
			w.pass(3 * time.Second)
			require.Equal(t, command.Done, finished.Outcome.Status)
			require.Equal(t, name == "on a part", growing.Outcome.Status == command.Undecided, "only a finish's own tuple needs no room")

			w.at(0, &command.Booking{Shard: 2, Term: 1, Sizes: command.Sizes{{Space: space}}})
			w.pass(2 * time.Second)
			require.Equal(t, command.Done, growing.Outcome.Status)
		})
	}
}
