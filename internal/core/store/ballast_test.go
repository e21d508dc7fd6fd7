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
	r.engine.NoteDiskUsage(usageWith(7))
	r.pass(upkeepTicks)
	require.Equal(t, 1, piecesIn(t, fs), "a part of what one start got is kept for the next")
}

// smallFS has a fixed size, of which the store's tables take their part.
type smallFS struct {
	vfs.FS
	bytes atomic.Uint64
}

func (f *smallFS) usedBytes() (used uint64) {
	for _, dir := range []string{"store", "store/staging"} {
		names, _ := f.List(dir)
		for _, name := range names {
			if info, err := f.Stat(f.PathJoin(dir, name)); err == nil && strings.HasSuffix(name, ".sst") {
				used += uint64(info.Size())
			}
		}
	}
	return used
}

func (f *smallFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage, size := usageWith(0), f.bytes.Load()
	usage.AvailBytes = size - min(size, f.usedBytes())
	return usage, nil
}

func TestCheckpointsLeaveRoomForTheOneThatDropsASpace(t *testing.T) {
	fs := &smallFS{FS: vfs.NewMem()}
	fs.bytes.Store(4 << 20)
	r := newRig(t, fs, "store", newTuning(64<<20))
	r.shard.Put(1, "fits", noise(0, 1<<20))
	r.checkpoint()
	r.shard.Put(1, "takes the rest", noise(1, 3<<20-10_000))
	require.ErrorIs(t, r.tryCheckpoint(), syscall.ENOSPC)
	r.shard.DropSpace(1)
	r.checkpoint()

	fs.bytes.Store(0) // and yet it takes writes
	r.shard.Put(2, "over a soft quota", noise(2, 1<<20))
	r.checkpoint()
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
		require.NoError(t, occupy(wrap(file), ballastPieceBytes))
		require.NoError(t, file.Close())
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.GreaterOrEqual(t, max(info.Size(), 512*info.Sys().(*syscall.Stat_t).Blocks), int64(ballastPieceBytes))
	}
}

// openTablesFS counts the tables that are open for writing.
type openTablesFS struct {
	vfs.FS
	open atomic.Int64
}

type countedFile struct {
	vfs.File
	fs *openTablesFS
}

func (f *openTablesFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	f.open.Add(1)
	return countedFile{file, f}, nil
}

func (f countedFile) Close() error {
	f.fs.open.Add(-1)
	return f.File.Close()
}

func TestATableThatDidNotFitIsClosedAndSoGivesItsRoomBack(t *testing.T) {
	for _, failing := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		fs := &openTablesFS{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == failing && strings.Contains(op.Path, "staging") {
				return syscall.ENOSPC
			}
			return nil
		}))}
		r := newRig(t, fs, "store", newTuning(64<<20))
		r.shard.Put(1, "large", noise(0, 1<<20))
		require.ErrorIs(t, r.tryCheckpoint(), syscall.ENOSPC)
		require.Zero(t, fs.open.Load())
	}
}
