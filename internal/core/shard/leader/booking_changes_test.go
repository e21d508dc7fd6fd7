package leader_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestTheLogHasOnlyWhatABookingChanges(t *testing.T) {
	const spaces = 1000
	for _, version := range []uint32{wire.Version6, wire.Version7} {
		w, sizes := newWideRigAt(t, 1, 2, version), make(command.Sizes, spaces)
		w.limit(space, version)
		for i := range sizes {
			sizes[i] = command.Size{Space: uint64(100 + i), Bytes: int64(i)}
		}
		for serial := range uint64(4) {
			sizes = slices.Clone(sizes)
			sizes[serial*333].Bytes += 5000
			before := len(w.shards[0].log)
			w.at(0, &command.Booking{Shard: 2, Term: 1, Serial: serial, Sizes: sizes})
			logged := len(slices.Concat(w.shards[0].log[before:]...))
			require.Equal(t, version == wire.Version7 && serial > 0, logged < spaces, "%d bytes", logged)
		}

		w.replay()
		var booked command.Booked
		asked := slices.Clone(sizes)
		_, err := booked.UnmarshalMsg(w.at(0, &command.Booking{Shard: 1, Term: 99, Sizes: asked}).Body)
		require.NoError(t, err)
		require.Len(t, booked.Totals, spaces)
		for i, total := range booked.Totals {
			require.Equal(t, sizes[i].Bytes, total.Bytes)
		}
	}
}
