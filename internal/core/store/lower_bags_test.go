package store

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// coldPriorities has one tuple at each even priority, and only on disk.
func coldPriorities(t *testing.T) (*rig, BagKey) {
	r, job := memoryRig(t, 64<<20), encode("job", 1)
	k := keyOf(1, job)
	for priority := uint8(0); priority <= limits.Priority; priority += 2 {
		r.shard.Append(k.At(priority), 1, job)
	}
	r.checkpoint()
	r.reopen()
	return r, k
}

// findJobs searches the bags from one priority down to another.
func findJobs(r *rig, reader *Reader, k BagKey, highest, lowest int) (found, waits int) {
	for priority := highest; priority >= lowest; r.settle() {
		reader.Find(r.shard, k.At(uint8(priority)), pattern("job", tuple.Int), 0, new(math.MaxInt), func(uint64, []byte) bool { found++; return true })
		if reader.Waiting() {
			waits++
		} else {
			priority--
		}
	}
	return found, waits
}

func TestASearchWaitsOnceForTheBagsOfAllPriorities(t *testing.T) {
	r, k := coldPriorities(t)
	var reader Reader
	found, waits := findJobs(r, &reader, k, limits.Priority, 0)
	require.Equal(t, 5, found)
	require.Equal(t, 1, waits)
}

func TestASearchSeesChangesToTheLowerBagsThatItHasRead(t *testing.T) {
	for _, isSaved := range []bool{false, true} {
		r, k := coldPriorities(t)
		var reader Reader
		findJobs(r, &reader, k, limits.Priority, 8)
		r.shard.Append(k.At(3), 1, encode("job", 2))
		r.shard.Append(k.At(4), 1, encode("job", 3))
		if isSaved {
			r.checkpoint()
			r.shard.bags[k.At(3)].leave()
			r.shard.bags[k.At(4)].leave()
		}
		found, _ := findJobs(r, &reader, k, 7, 0)
		require.Equal(t, 6, found)
	}
}
