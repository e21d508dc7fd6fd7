package store

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func usageWith(freeMiB uint64) vfs.DiskUsage {
	return vfs.DiskUsage{AvailBytes: freeMiB << 20, TotalBytes: 4 << 30}
}

func (r *rig) tableBytes() uint64 { return r.engine.disk.db.Metrics().Table.Local.LiveSize }

func (r *rig) pass(ticks int) {
	for range ticks {
		r.tick()
	}
}

// drainMost leaves a table of 4 MiB, most of which has been taken.
func (r *rig) drainMost() {
	const jobs = 20_000
	r.shard.Append(resultKey, jobs*resultsPerJob, appendResults(nil, 1, jobs*resultsPerJob))
	r.checkpoint()
	r.engine.tuning.ownTableBytes = 1 << 30
	r.takeHead(resultKey, jobs*resultsPerJob*9/10, nil)
	r.checkpoint()
}

func TestAPartlyDrainedBagFreesItsDiskWhenIdleOrShortOfRoom(t *testing.T) {
	for name, c := range map[string]struct {
		freeMiB uint64
		ticks   int
	}{"idle": {2000, onceIdle + upkeepTicks}, "short of room": {300, upkeepTicks}} {
		t.Run(name, func(t *testing.T) {
			r := memoryRig(t, 64<<20)
			r.drainMost()
			r.engine.NoteDiskUsage(usageWith(c.freeMiB))
			r.pass(c.ticks)
			require.Less(t, r.tableBytes(), uint64(1<<20))
		})
	}
}

func TestIndexesLeaveTheReserveAloneAndGoOnWhenThereIsRoom(t *testing.T) {
	r := memoryRig(t, 2<<20)
	r.fillResults(10_000, resultsPerJob)
	r.engine.NoteDiskUsage(usageWith(300))
	r.buildIndex()
	require.Zero(t, r.storedKeys(kindPage))
	seqs, _ := r.find(resultKey, moleculePattern(9_999))
	require.Len(t, seqs, resultsPerJob)

	r.engine.NoteDiskUsage(usageWith(400))
	r.buildIndex()
	require.Positive(t, r.storedKeys(kindPage))
}

func TestAnIndexIsNotWrittenIfItsRoomHasGoneByItsTurn(t *testing.T) {
	fs := &fillingFS{FS: vfs.NewMem()}
	fs.freeMiB.Store(300)
	r := newRig(t, fs, "store", newTuning(2<<20))
	r.fillResults(10_000, resultsPerJob)
	r.engine.NoteDiskUsage(usageWith(400))
	r.buildIndex()
	require.Zero(t, r.storedKeys(kindPage))

	fs.freeMiB.Store(400)
	r.pass(11 * upkeepTicks)
	require.Positive(t, r.storedKeys(kindPage))
}

func TestTheSweepOfAWideBagFreesEachPartAsItGoes(t *testing.T) {
	const parts, partMiB = 24, 3
	r, fs := fillingRig(t)
	fs.freeMiB.Store(200)
	var shards []*Shard
	for group := range uint32(parts) {
		if group > 0 {
			r.shard, _ = r.engine.Shard(group + 1)
		}
		r.fillBlobs(partMiB)
		r.takeHead(blobKey, 1200, nil)
		shards = append(shards, r.shard)
	}
	r.engine.NoteDiskUsage(usageWith(200))
	r.engine.Checkpoint(shards, make([][]byte, parts), func(err error) { require.NoError(t, err) })
	for len(r.pending) > 0 {
		r.step(0)
		require.Less(t, r.engine.disk.db.Metrics().Table.ZombieSize, uint64(4*partMiB<<20), "tables that were replaced and cannot be deleted yet")
	}
	require.Less(t, r.tableBytes(), uint64(parts*partMiB<<20)*2/3)
}

func TestACheckpointComesWhileItStillFitsOnTheDisk(t *testing.T) {
	r := memoryRig(t, DefaultMemoryBytes)
	r.shard.Put(1, "a named take", make([]byte, 30<<20))
	require.False(t, r.engine.Backlogged())
	r.engine.NoteDiskUsage(usageWith(100))
	require.True(t, r.engine.Backlogged())
	require.False(t, r.engine.OutOfRoom())
}

// fillingFS reports the free space that the test sets.
type fillingFS struct {
	vfs.FS
	freeMiB atomic.Uint64
}

func (f *fillingFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return usageWith(f.freeMiB.Load()), nil
}

func TestCompactionsLeaveTheLastOfTheDiskToCheckpoints(t *testing.T) {
	fs := &fillingFS{FS: vfs.NewMem()}
	fs.freeMiB.Store(50)
	r := newRig(t, fs, "store", newTuning(64<<20))
	r.engine.NoteDiskUsage(usageWith(200))
	r.tick()
	for _, key := range []string{"a", "b"} {
		r.shard.Put(1, key, appendResults(nil, 1, 300_000))
		r.shard.Put(1, "c", []byte(key))
		r.checkpoint()
	}
	compact := func() error { return r.engine.disk.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false) }
	require.ErrorIs(t, compact(), syscall.ENOSPC)
	require.NoError(t, r.engine.Err())

	// A disk that has had little room for a while lets them use more of it, but never all.
	fs.freeMiB.Store(15)
	r.engine.NoteDiskUsage(usageWith(15))
	r.pass(2 * peakTicks)
	require.ErrorIs(t, compact(), syscall.ENOSPC)
	fs.freeMiB.Store(20)
	require.NoError(t, compact())
}

func TestADipInFreeSpaceIsWaitedOut(t *testing.T) {
	r := memoryRig(t, 64<<20)
	for range 2 {
		r.engine.NoteDiskUsage(usageWith(20))
		r.pass(dipTicks - 1)
		require.True(t, r.engine.Backlogged())
		require.False(t, r.engine.OutOfRoom())
		r.engine.NoteDiskUsage(usageWith(200))
		r.tick()
		require.False(t, r.engine.Backlogged())
	}
	r.engine.NoteDiskUsage(usageWith(20))
	r.pass(dipTicks)
	require.False(t, r.engine.Backlogged())
	require.True(t, r.engine.OutOfRoom())
}
