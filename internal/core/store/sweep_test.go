package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestASweepInPiecesOutlivesPiecesThatHaveNoRoom(t *testing.T) {
	const pieces = 8
	fs := &fillingFS{FS: vfs.NewMem()}
	fs.freeMiB.Store(2000)
	r := newRig(t, fs, "store", newTuning(64<<20))
	d := r.engine.disk
	// Each piece is a table of its own, with a newer one above it.
	for range 2 {
		for piece := range pieces {
			key := []byte{byte(kindBulk), byte(piece)}
			require.NoError(t, d.db.Set(key, noise(piece, 3<<20), pebble.NoSync))
			require.NoError(t, d.db.Flush())
		}
	}
	all := []sweepRange{{key: []byte{0}, end: []byte{0xff}}}
	fs.freeMiB.Store(1)
	r.engine.NoteDiskUsage(usageWith(1))
	r.tick()
	for range 3 {
		require.Len(t, d.compact(all, true), 1)
	}
	fs.freeMiB.Store(2000)
	require.Empty(t, d.compact(all, true))
	require.Less(t, r.tableBytes(), uint64(pieces*4<<20))
}
