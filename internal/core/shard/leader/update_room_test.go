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

func TestAnUpdateThatWaitsForRoomHoldsUpNoFinish(t *testing.T) {
	for name, updates := range map[string][2]wire.Update{"on a part": {settingBytes(0, 1000), settingBytes(1, 1)}, "of a new sum": {adding(5, 1, 0), adding(5, 1, 0)}} {
		t.Run(name, func(t *testing.T) {
			w := newWideRig(t, 1, 2)
			w.putRelative(1, 0, []byte{})
			w.putRelative(1, 1, []byte{})
			finish := w.finishing(0, updates[1])
			w.withholdRoom()
			growing := w.at(0, w.updating(updates[0]))
			finished := w.at(0, finish)
			w.pass(3 * time.Second)
			require.Equal(t, command.Done, finished.Outcome.Status)
			require.Equal(t, name == "on a part", growing.Outcome.Status == command.Undecided, "only a finish's own tuple needs no room")

			w.grantRoom()
			require.Equal(t, command.Done, growing.Outcome.Status)
		})
	}
}

// withholdRoom sets a quota under which no room is granted, since shard 2, which the rig lacks, has yet to book.
func (w *wideRig) withholdRoom() {
	w.view = topology.NewView(&catalog.State{
		Shards: 3, ClusterVersion: wire.Version5, Spaces: []catalog.Space{{ID: space, Name: "limited", MaxBytes: 1 << 20}},
	})
	w.host.ListBag = func(uint64, tuple.Signature, func(error)) {}
	w.pass(100 * time.Millisecond)
}

func (w *wideRig) grantRoom() {
	w.at(0, &command.Booking{Shard: 2, Term: 1, Sizes: command.Sizes{{Space: space}}})
	w.pass(2 * time.Second)
}

func settingBytes(key, bytes int) wire.Update {
	return wire.Update{Kind: wire.Set, Pattern: encode("a", key, tuple.Bytes), Operand: encode("a", key, make([]byte, bytes)), Initial: encode("a", key, []byte{})}
}

func TestALargeUpdateNeedsRoomBesideASmallFinish(t *testing.T) {
	for name, sizes := range map[string][]int{"alone": {1000}, "behind a small one": {1, 1000}} {
		t.Run(name, func(t *testing.T) {
			w := newWideRig(t, 1, 2)
			w.putRelative(1, 0, []byte{})
			finish := w.finishing(0, settingBytes(5, 1))
			w.withholdRoom()
			var large *command.Answer
			for _, size := range sizes {
				large = w.at(0, w.updating(settingBytes(5, size)))
			}
			w.at(0, finish)
			w.pass(3 * time.Second)
			require.Equal(t, command.Undecided, large.Outcome.Status)
			w.grantRoom()
			require.Equal(t, command.Done, large.Outcome.Status)
		})
	}
}

func TestAFinishPassesDeferredUpdatesOfAnotherBatchAndThoseKeepTheirOrder(t *testing.T) {
	overlapping := settingBytes(0, 1)
	overlapping.Pattern = encode("a", tuple.Int, tuple.Bytes)
	for name, updates := range map[string][2]wire.Update{
		"a full batch": {settingBytes(0, 600_000), settingBytes(0, 1)}, "an overlapping pattern": {settingBytes(0, 1000), overlapping},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWideRig(t, 1, 2)
			w.putRelative(1, 0, []byte{})
			finish := w.finishing(0, updates[1])
			w.withholdRoom()
			first, second := w.updating(updates[0]), w.updating(overlapping)
			command.RequestOf(second).Client, command.RequestOf(second).Slot = command.RequestOf(first).Client, command.RequestOf(first).Slot+1
			growing, later, finished := w.at(0, first), w.at(0, second), w.at(0, finish)
			w.pass(3 * time.Second)
			require.Equal(t, command.Done, finished.Outcome.Status)
			require.Equal(t, command.Undecided, growing.Outcome.Status)
			require.Equal(t, command.Undecided, later.Outcome.Status)
			w.grantRoom()
			require.Equal(t, command.Done, growing.Outcome.Status)
			require.Equal(t, command.Done, later.Outcome.Status)
		})
	}
}
