package store

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// watchedFS tells of each look at the free space.
type watchedFS struct {
	vfs.FS
	onLook atomic.Pointer[func()]
}

func (f *watchedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if look := f.onLook.Load(); look != nil {
		(*look)()
	}
	return usageWith(2000), nil
}

func TestACompactionsRoomIsBorrowedUntilItsInputsAreGone(t *testing.T) {
	const size = 4 << 20
	fs := &watchedFS{FS: vfs.NewMem()}
	r := newRig(t, fs, "store", newTuning(64<<20))
	var sawRunning atomic.Bool
	fs.onLook.Store(new(func() {
		if r.engine.Borrowed().Compacting > size/4 {
			sawRunning.Store(true)
		}
	}))
	for round := range 2 {
		for i := range size >> 12 {
			r.shard.Put(1, string([]byte{byte(i >> 8), byte(i), byte(round)}), noise(i, 1<<12))
		}
		r.checkpoint()
		defer r.engine.disk.newView().close()
	}
	require.NoError(t, r.engine.disk.db.Compact(t.Context(), allKeys.Start, allKeys.End, false))
	fs.onLook.Store(nil)
	require.True(t, sawRunning.Load())
	require.Greater(t, r.engine.Borrowed().Replaced, uint64(size/2))
}

func TestASnapshotThatFindsTheDiskShortTellsTheEngineAtOnce(t *testing.T) {
	r, fs := fillingRig(t)
	r.engine.NoteDiskUsage(usageWith(2000))
	r.fillBlobs(4)
	fs.freeMiB.Store(300)
	x, err := r.shard.Export()
	require.NoError(t, err)
	defer x.Close()
	im, err := r.engine.Import(9)
	require.NoError(t, err)
	defer im.Abort()
	for !r.engine.ShortOfRoom() {
		chunk, last, err := x.Next(1 << 20)
		require.NoError(t, err)
		require.False(t, last)
		require.NoError(t, im.Write(chunk))
		_, err = im.CheckRoom()
		require.NoError(t, err)
		r.engine.NoteRoomFoundBy(im)
	}
}
