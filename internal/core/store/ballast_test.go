package store

import (
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func piecesIn(t *testing.T, fs vfs.FS) int {
	names, err := fs.List("store")
	require.NoError(t, err)
	return len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, ballastName) }))
}

func TestADiskThatFillsAtOneStrokeHasRoomForACheckpointAndAStart(t *testing.T) {
	r, fs := fillingRig(t)
	r.engine.NoteDiskUsage(usageWith(2000))
	r.pass(upkeepTicks)
	require.Equal(t, leastPieces, piecesIn(t, fs))
	r.shard.Put(1, "unsaved", noise(0, 20<<20))
	r.pass(upkeepTicks)
	held := piecesIn(t, fs)

	r.engine.NoteDiskUsage(usageWith(0))
	r.tick()
	require.Equal(t, 1, piecesIn(t, fs))
	require.Greater(t, (held-1)*ballastPieceBytes, 20<<20)
	r.checkpoint()
	r.engine.NoteDiskUsage(usageWith(24))
	r.pass(2 * layAgainTicks)
	require.Equal(t, 1, piecesIn(t, fs), "what was given back is not taken again")
	r.engine.NoteDiskUsage(usageWith(100))
	r.pass(upkeepTicks)
	require.Equal(t, leastPieces, piecesIn(t, fs))
	r.reopen()
	require.Zero(t, piecesIn(t, fs))
}

func TestBallastThatABurstNeededIsGivenBack(t *testing.T) {
	for _, c := range []struct {
		freeMiB uint64
		ticks   int
	}{{2000, surplusTicks + upkeepTicks}, {300, 1}} {
		r, fs := fillingRig(t)
		r.engine.NoteDiskUsage(usageWith(2000))
		r.shard.Put(1, "unsaved", noise(0, 20<<20))
		r.pass(upkeepTicks)
		r.checkpoint()
		require.Greater(t, piecesIn(t, fs), leastPieces)
		r.engine.NoteDiskUsage(usageWith(c.freeMiB))
		r.pass(c.ticks)
		require.Equal(t, leastPieces, piecesIn(t, fs))
	}
}

func TestUnderAQuotaThatItCannotSeeAStoreIsFullUntilItHasItsBallastAgain(t *testing.T) {
	var mostPieces atomic.Int64
	mostPieces.Store(100)
	memory := vfs.NewMem()
	fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, ballastName) && int64(piecesIn(t, memory)) >= mostPieces.Load() {
			return syscall.EDQUOT
		}
		return nil
	}))
	r := newRig(t, fs, "store", newTuning(64<<20))
	passWithPlenty := func() {
		for range 2 * layAgainTicks {
			r.engine.NoteDiskUsage(usageWith(2000))
			r.tick()
		}
	}
	passWithPlenty()
	mostPieces.Store(leastPieces)
	r.engine.NoteRefusedRoom()
	passWithPlenty()
	require.Equal(t, 1, piecesIn(t, memory))
	require.Zero(t, r.engine.FreeBytes(), "new tuples would use up what was given back")
	require.True(t, r.engine.OutOfRoom())

	mostPieces.Store(100)
	passWithPlenty()
	require.Equal(t, leastPieces, piecesIn(t, memory))
	require.EqualValues(t, 2000<<20, r.engine.FreeBytes())
}

// unallocating is a file system that accepts a request for blocks and gives none.
type unallocating struct{ vfs.File }

func (unallocating) Preallocate(_, _ int64) error { return nil }

func TestBallastTakesRealBlocks(t *testing.T) {
	for _, wrap := range []func(vfs.File) vfs.File{func(f vfs.File) vfs.File { return f }, func(f vfs.File) vfs.File { return unallocating{f} }} {
		path := t.TempDir() + "/piece"
		file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, occupy(wrap(file)))
		require.NoError(t, file.Close())
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.GreaterOrEqual(t, max(info.Size(), 512*info.Sys().(*syscall.Stat_t).Blocks), int64(ballastPieceBytes))
	}
}
