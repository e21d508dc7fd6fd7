package store

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// scoredBag is ("r", id, score). Its IDs and scores are each the numbers below its size, and the scores are in no order.
type scoredBag struct {
	*rig
	key BagKey
	// seqOf has the number of the tuple with each score.
	seqOf []uint64
}

func (r *rig) newScoredBag(space uint64, size int) *scoredBag {
	b := &scoredBag{rig: r, key: keyOf(space, encode("r", 0, 0)), seqOf: make([]uint64, size)}
	for id, score := range rand.New(rand.NewPCG(1, space)).Perm(size) {
		b.seqOf[score] = r.shard.Append(b.key, 1, encode("r", id, score))
	}
	return b
}

func scoreOrdinal(score int) tuple.Ordinal { return tuple.OrdinalAt(encode(score), 0) }

// firstBand returns the best band of about so many tuples among the scores up to limit, and how often it has waited.
func (b *scoredBag) firstBand(most, limit int) (band tuple.Interval, waits int) {
	var reader Reader
	for ; ; waits++ {
		band, _ = reader.CutBand(b.shard, b.key, tuple.Ranking{Field: 2, Most: most}, tuple.Interval{High: scoreOrdinal(limit)}, math.MaxUint64, new(math.MaxInt))
		if !reader.Waiting() {
			return band, waits
		}
		for reader.Waiting() {
			b.turn()
		}
	}
}

func (b *scoredBag) within(band tuple.Interval) []uint64 {
	return b.sift(new(Reader), b.key, pattern("r", tuple.Int, tuple.Int).Within(2, band), 0, math.MaxInt)
}

func TestABandHasAboutAsManyTuplesAsAreAskedFor(t *testing.T) {
	const size = 200_000
	for name, memory := range map[string]int64{"in memory": DefaultMemoryBytes, "stored": 16 << 20} {
		t.Run(name, func(t *testing.T) {
			r := memoryRig(t, memory)
			b := r.newScoredBag(1, size)
			r.checkpoint()
			for _, limit := range []int{size - 1, size / 2} {
				for _, most := range []int{1, 10, 1000} {
					band, _ := b.firstBand(most, limit)
					found := b.within(band)
					require.Subset(t, found, b.seqOf[limit+1-most:limit+1])
					require.LessOrEqual(t, len(found), 2*most)
					r.pass(5)
				}
			}
			require.Equal(t, name == "stored", r.storedKeys(kindPage) > 0)
		})
	}
}

func TestTheBestThatHaveBeenTakenAreLookedAtOnce(t *testing.T) {
	const size, taken = 100_000, 10
	r := memoryRig(t, DefaultMemoryBytes)
	b := r.newScoredBag(1, size)
	for best := size - 1; best > size-3000; best -= taken {
		band, _ := b.firstBand(3*taken, size)
		require.Subset(t, b.within(band), b.seqOf[best+1-taken:best+1])
		for _, seq := range b.seqOf[best+1-taken : best+1] {
			r.shard.Remove(b.key, seq, seq+1, nil)
		}
	}
}

func TestManyFirstTopsShareOneBuild(t *testing.T) {
	r := memoryRig(t, DefaultMemoryBytes)
	b := r.newScoredBag(1, 100_000)
	r.checkpoint()
	r.reopen()
	r.shard.Bag(b.key) // Its record is in memory from now on.
	readers := make([]Reader, 50)
	for i := range readers {
		readers[i].CutBand(r.shard, b.key, tuple.Ranking{Field: 2, Most: 1}, tuple.EveryNumber(tuple.Int), math.MaxUint64, new(math.MaxInt))
		require.True(t, readers[i].Waiting())
	}
	require.Len(t, r.pending, 1)
	r.turn()
	_, waits := b.firstBand(1, 100_000)
	require.Zero(t, waits)
	require.False(t, slices.ContainsFunc([]*Reader{&readers[0], &readers[49]}, (*Reader).Waiting))
}

// Each wait costs a turn of a loop that may be busy, and the fault check bounds how long a request takes.
func TestTheFirstTopOfColdLargeTuplesWaitsAFewTimes(t *testing.T) {
	const size = 20_000
	r := memoryRig(t, 128<<20)
	b := &scoredBag{rig: r}
	for id, score := range rand.New(rand.NewPCG(1, 1)).Perm(size) {
		b.key = r.storeAt(0, "r", id, score, make([]byte, 1024))
	}
	r.checkpoint()
	r.reopen()
	band, waits := b.firstBand(3, size/2)
	var reader Reader
	found := 0
	for from, done := uint64(0), false; !done; {
		from, done = reader.Find(r.shard, b.key, pattern("r", tuple.Int, tuple.Int, tuple.Bytes).Within(2, band), from, new(math.MaxInt), func(uint64, []byte) bool { found++; return true })
		for ; reader.Waiting(); waits++ {
			r.turn()
		}
	}
	require.Equal(t, 3, found)
	require.LessOrEqual(t, waits, 5)
}

// The parts of a wide bag were once indexed in memory for as long as each was small, and then pushed one another out (bug 1840).
func TestIndexesThatTogetherOutgrowMemoryAreNotBuiltAgain(t *testing.T) {
	const parts, size = 20, 15_000
	r := memoryRig(t, 64<<20)
	var bags []*scoredBag
	for space := range uint64(parts) {
		bags = append(bags, r.newScoredBag(1+space, size))
	}
	r.checkpoint()
	for round := range 12 {
		for _, b := range bags {
			seqs, cost := r.find(b.key, pattern("r", tuple.Int, round))
			require.Equal(t, b.seqOf[round:round+1], seqs)
			if r.pass(2); round > 5 {
				require.Less(t, cost, size/10)
				require.LessOrEqual(t, r.engine.indexMemory.total(), r.tuning.indexBytes)
			}
		}
	}
	require.Positive(t, r.storedKeys(kindPage))
}

func TestALookUpReadsNothingOfTheRunsThatLackItsValue(t *testing.T) {
	const size, lookUps = 200_000, 1000
	r := memoryRig(t, 16<<20)
	b := r.newScoredBag(1, size)
	r.checkpoint()
	r.shard.WantIndex(b.key, 1<<2)
	r.pass(100)
	r.reopen()
	mayMatch := func(score int) bool { return r.shard.MayMatch(1, b.key, pattern("r", tuple.Int, score), new(0)) }
	for range 3 { // It fetches the filters, and indexes what had not been stored.
		r.sift(new(Reader), b.key, pattern("r", tuple.Int, -1), 0, 1)
		r.pass(10)
	}
	require.Greater(t, r.engine.largeIndexes[0].stored, 5)
	falseHopes := 0
	for i := range lookUps {
		require.True(t, mayMatch(i*size/lookUps))
		falseHopes += int(flagNumber(mayMatch(size + i)))
	}
	require.Less(t, falseHopes, lookUps/5)
	require.Empty(t, r.pending)
}

func TestAStoredRunHasTheTuplesThatACrashBringsBack(t *testing.T) {
	const size = 3000
	r := memoryRig(t, 16<<20)
	r.tuning.loopTuples, r.tuning.indexBytes = 100, 1<<10
	r.reopen()
	b := r.newScoredBag(1, size)
	r.checkpoint()
	r.shard.Remove(b.key, b.seqOf[7], b.seqOf[7]+1, nil)
	for range 5 {
		r.find(b.key, pattern("r", tuple.Int, -1))
	}
	require.Positive(t, r.engine.indexMemory.loose)
	r.pass(10)
	r.reopen()
	seqs, _ := r.find(b.key, pattern("r", tuple.Int, 7))
	require.Equal(t, b.seqOf[7:8], seqs)
}

func TestAnIndexOfTheLastReleaseIsReplaced(t *testing.T) {
	const size, fields = 30_000, 1 << 2
	r := memoryRig(t, 16<<20)
	b := r.newScoredBag(1, size)
	r.checkpoint()
	bag := r.shard.bag(b.key)
	record, posting := bag.diskKey(kindIndex, fields), bag.diskKey(kindPage, fields, 77)
	r.engine.enqueueEdits([]edit{{key: record, value: append(appendVarints(nil, 1, size, size), b.key...)}, {key: posting, value: []byte{1}}}, func(error) {})
	r.settle()
	r.reopen()
	r.pass(20)
	for _, key := range [][]byte{record, posting} {
		_, found := r.engine.get(key)
		require.False(t, found)
	}
	seqs, cost := r.find(b.key, pattern("r", tuple.Int, 7))
	require.Equal(t, b.seqOf[7:8], seqs)
	require.Less(t, cost, size/3)
}
