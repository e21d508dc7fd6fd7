package store

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

const siftedTuples, rareGap = 200_000, 5000

var rare = pattern("r", tuple.Int, tuple.Where(tuple.Float).Lt(-9))

// newSiftRig has ("r", i, score) on disk, where every rareGap'th score is low and most others are NaN.
func newSiftRig(t *testing.T) (*rig, BagKey) {
	r := memoryRig(t, 64<<20)
	var batch []byte
	for i := range siftedTuples {
		score := []float64{math.NaN(), math.NaN(), 1}[i%3]
		if (i+1)%rareGap == 0 {
			score = -10
		}
		batch = append(batch, encode("r", i, score)...)
	}
	k := keyOf(1, batch)
	r.shard.Append(k, siftedTuples, batch)
	r.checkpoint()
	r.reopen()
	return r, k
}

// sift returns the numbers of up to `most` matches.
func (r *rig) sift(reader *Reader, k BagKey, p *tuple.Pattern, from uint64, most int) (seqs []uint64) {
	for done := false; !done && len(seqs) < most; r.settle() {
		budget := 8192
		from, done = reader.Find(r.shard, k, p, from, &budget, func(seq uint64, _ []byte) bool {
			seqs = append(seqs, seq)
			return len(seqs) < most
		})
	}
	return seqs
}

func TestAnOrderSparesBlocksThatHaveOnlyNaNBesideOtherValues(t *testing.T) {
	r, k := newSiftRig(t)
	for range 4 {
		require.Len(t, r.sift(new(Reader), k, rare, 0, math.MaxInt), siftedTuples/rareGap)
	}
	require.Zero(t, r.engine.coldReads)
	seqs, cost := r.find(k, rare)
	require.Len(t, seqs, siftedTuples/rareGap)
	require.Less(t, cost, 10*len(seqs))
	_, cost = r.find(k, pattern("r", tuple.Int, tuple.Where(tuple.Float).Gt(1)))
	require.Less(t, cost, 10)
}

func TestAMatchThatWasTakenAndSavedAfterSiftingIsNotFound(t *testing.T) {
	r, k := newSiftRig(t)
	var reader Reader
	for from, next := uint64(0), uint64(rareGap); next < siftedTuples/2; from, next = next+1, next+2*rareGap {
		require.Equal(t, []uint64{next}, r.sift(&reader, k, rare, from, 1))
		r.shard.Remove(k, next+rareGap, next+rareGap+1, nil)
		r.checkpoint()
		r.engine.tuning.cacheBytes = 0
		r.tick()
		r.tick()
	}
}

func TestMoreSearchesThanCoresAllEnd(t *testing.T) {
	r, k := newSiftRig(t)
	readers, from, ended := make([]Reader, 9), make([]uint64, 9), make([]bool, 9)
	for found := 0; found < len(readers)*siftedTuples/rareGap; r.settle() {
		require.Contains(t, ended, false)
		for i := range readers {
			budget := 8192
			from[i], ended[i] = readers[i].Find(r.shard, k, rare, from[i], &budget, func(uint64, []byte) bool { found++; return true })
		}
		require.LessOrEqual(t, r.engine.sifts.running, r.tuning.indexCores)
	}
}

func TestCheckpointsDoNotMakeASearchFetchEachMatch(t *testing.T) {
	r, k := newSiftRig(t)
	r.engine.tuning.indexBytes = -1 // With no room for an index, it goes on sifting.
	var reader Reader
	from := r.sift(&reader, k, rare, 0, 1)[0] + 1
	cached := len(r.shard.bags[k].blocks)
	for range siftedTuples / rareGap / 2 {
		r.shard.Append(k, 1, encode("r", 0, 1.0))
		r.checkpoint()
		from = r.sift(&reader, k, rare, from, 1)[0] + 1
	}
	require.LessOrEqual(t, len(r.shard.bags[k].blocks), cached+1)
}

func TestBlocksThatAreLargerThanAPieceAreSiftedInFewRounds(t *testing.T) {
	r, k := newSiftRig(t)
	r.engine.tuning.shortScan, r.engine.tuning.segmentTuples = 4, 16
	var reader Reader
	for rounds, from, done := 0, uint64(0), false; !done; r.settle() {
		rounds++
		require.Less(t, rounds, 200)
		from, done = reader.Find(r.shard, k, pattern("r", tuple.Int, tuple.Where(tuple.Float).Gt(1)), from, new(8192), nil)
	}
}

func TestAScanWaitsSeldomWhereMemoryHasEveryOtherBlock(t *testing.T) {
	r, k := newSiftRig(t)
	const period = 8000 // Whole blocks go in its first half, and the one after them stays in memory.
	for seq := uint64(1); seq < siftedTuples; seq += period {
		r.shard.Remove(k, seq, seq+period/2, nil)
	}
	r.checkpoint()
	r.reopen()
	for seq := uint64(1 + period/2); seq < siftedTuples; seq += period {
		r.shard.Remove(k, seq, seq+1, nil)
	}
	var reader Reader
	found, waits := 0, 0
	for from, done := uint64(0), false; !done; r.settle() {
		waits++
		from, done = reader.FindInOrder(r.shard, k, pattern("r", tuple.Int, tuple.Float), from, new(math.MaxInt), func(uint64, []byte) bool { found++; return true })
	}
	require.EqualValues(t, r.shard.Bag(k).Live, found)
	require.Less(t, waits, 15)
}
