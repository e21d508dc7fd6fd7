package store

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// noise is bytes that do not compress.
func noise(seed, size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(b)
	return b
}

func fillingRig(t *testing.T) (*rig, *fillingFS) {
	fs := &fillingFS{FS: vfs.NewMem()}
	fs.freeMiB.Store(2000)
	return newRig(t, fs, "store", newTuning(256<<20)), fs
}

var blobKey = keyOf(1, encode("blob", []byte{}))

// fillBlobs saves this many MiB of tuples of 1 KiB, and returns how many those are.
func (r *rig) fillBlobs(mib int) uint64 {
	for i := range mib << 10 {
		r.shard.Append(blobKey, 1, encode("blob", noise(i, 1<<10)))
	}
	r.checkpoint()
	return uint64(mib << 10)
}

func (r *rig) removeEvery(step, count uint64) {
	for seq := uint64(1); seq <= count; seq += step {
		r.shard.Remove(blobKey, seq, seq+1, nil)
	}
}

func (r *rig) ingestedBytes() uint64 { return r.engine.disk.db.Metrics().Total().TableBytesIngested }

func TestADroppedSpaceIsFreedWithoutACompaction(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		r, _ := fillingRig(t)
		// The keys of each checkpoint span those of the others, as the names of takes do.
		r.shard.Put(2, "kept", noise(0, 3<<20))
		for round := range 3 {
			for key := range 4 {
				r.shard.Put(1, strconv.Itoa(key*10+round), noise(key, 1<<20))
			}
			r.checkpoint()
		}
		r.shard.DropSpace(1)
		r.checkpoint()
		if restarts {
			r.reopen()
		}
		r.engine.NoteDiskUsage(usageWith(10))
		r.engine.purge()
		r.settle()
		require.Less(t, r.tableBytes(), uint64(4<<20))

		r.shard.Put(1, "0", []byte("new"))
		r.checkpoint()
		r.pass(2 * upkeepTicks)
		r.reopen()
		kept, _ := r.shard.Get(2, "kept")
		require.Equal(t, noise(0, 3<<20), kept)
		reused, _ := r.shard.Get(1, "0")
		require.Equal(t, "new", string(reused))
	}
}

func TestAPurgeSparesKeysThatWereWrittenWhileItLooked(t *testing.T) {
	r, _ := fillingRig(t)
	dead := r.engine.disk.emptySpans([]pebble.KeyRange{allKeys})
	require.NotEmpty(t, dead)
	r.shard.Put(1, "late", []byte("kept"))
	r.checkpoint()
	require.NoError(t, r.engine.disk.cutOut(dead))
	r.reopen()
	value, _ := r.shard.Get(1, "late")
	require.Equal(t, "kept", string(value))
}

func TestAStoreThatIsShortOfRoomAgreesWithItsModel(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			defer func() { require.NoError(t, w.engine.Close()) }()
			for step := range 6000 {
				if step%100 == 0 {
					w.engine.tuning.purgedBytes = 0
					w.engine.NoteDiskUsage(usageWith(pick[uint64](w, 10, 100, 300, 2000)))
				}
				w.step()
				require.NoError(t, w.engine.Err())
			}
			w.checkAtRest()
		})
	}
}

func TestScatteredTakesFreeAShortDisk(t *testing.T) {
	r, _ := fillingRig(t)
	count := r.fillBlobs(8)
	r.engine.NoteDiskUsage(usageWith(200))
	r.removeEvery(3, count)
	r.checkpoint()
	require.Less(t, r.tableBytes(), uint64(6<<20))
}

func TestTakesFromAllOverAShortDiskAreSweptInPieces(t *testing.T) {
	r, fs := fillingRig(t)
	count := r.fillBlobs(40)
	fs.freeMiB.Store(100)
	for seq := count / 8; seq < count; seq += count / 4 {
		r.shard.Remove(blobKey, seq, seq+100, nil)
	}
	r.checkpoint()
	levels, err := r.engine.disk.db.SSTables()
	require.NoError(t, err)
	for _, table := range slices.Concat(levels...) {
		spanned, err := r.engine.disk.db.EstimateDiskUsage(table.Smallest.UserKey, table.Largest.UserKey)
		require.NoError(t, err)
		require.Less(t, spanned, uint64(24<<20))
	}
}

func TestTheLastOfTheDiskGetsOnlyMasks(t *testing.T) {
	r, _ := fillingRig(t)
	count := r.fillBlobs(4)
	r.engine.NoteDiskUsage(usageWith(10))
	before := r.ingestedBytes()
	for seq := uint64(1); seq < count; seq += 4 {
		r.shard.Remove(blobKey, seq, seq+3, nil)
	}
	r.checkpoint()
	require.Less(t, r.ingestedBytes()-before, uint64(100<<10))
	r.reopen()
	_, left := r.shard.Read(blobKey, 0, count+1, nil)
	require.EqualValues(t, count/4, left)
}

func TestAFailedCheckpointDoesNotComeBackLarger(t *testing.T) {
	full := false
	r := newRig(t, failStaging(vfs.NewMem(), &full), "store", newTuning(256<<20))
	count := r.fillBlobs(4)
	before := r.ingestedBytes()
	r.removeEvery(10, count)
	full = true
	require.ErrorIs(t, r.tryCheckpoint(), syscall.ENOSPC)
	full = false
	r.checkpoint()
	require.Less(t, r.ingestedBytes()-before, uint64(100<<10))
}

func TestChangesWaitForTheSweepThatFreesTheirRoomButNotForEver(t *testing.T) {
	r, _ := fillingRig(t)
	count := r.fillBlobs(7)
	r.engine.NoteDiskUsage(usageWith(40))
	r.removeEvery(2, count)
	require.True(t, r.engine.Backlogged(), "before the checkpoint")

	r.engine.sweeps.running = true
	r.checkpoint()
	require.True(t, r.engine.Backlogged(), "while a sweep is stuck")
	r.pass(mostWaitTicks)
	require.False(t, r.engine.Backlogged())
}
