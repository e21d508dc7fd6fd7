package store

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Each wait costs a turn of a loop that may be busy, or a write with its syncs. So these tests count a search's
// waits, in a cold bag whose index is many times as large as a round, a write, and the memory for indexes.

const outsizedTuples = 16_000

func newOutsizedBag(t *testing.T) *scoredBag {
	r := memoryRig(t, 128<<20)
	r.tuning.smallBagTuples, r.tuning.shortScan, r.tuning.segmentTuples, r.tuning.runEntries = 16, 4, 64, 64
	r.tuning.loopTuples, r.tuning.pageEntries, r.tuning.indexBytes = 8, 4, 16<<10
	r.tuning.blockTuples = 4
	r.reopen()
	b := r.newScoredBag(1, outsizedTuples)
	r.checkpoint()
	r.reopen()
	return b
}

func (b *scoredBag) waitsToFind(p *tuple.Pattern) (matches, waits int) {
	var reader Reader
	for from, done := uint64(0), false; !done; {
		from, done = reader.Find(b.shard, b.key, p, from, new(math.MaxInt), func(uint64, []byte) bool { matches++; return true })
		for ; reader.Waiting(); waits++ {
			b.turn()
		}
	}
	return matches, waits
}

func TestTheFirstTopWaitsForAFewLargeRoundsAndWrites(t *testing.T) {
	b := newOutsizedBag(t)
	band, waits := b.firstBand(3, outsizedTuples)
	require.Subset(t, b.within(band), b.seqOf[outsizedTuples-3:])
	require.Less(t, len(b.within(band)), 10)
	require.Less(t, waits, 50)
	require.Less(t, b.storedKeys(kindIndex), 40)
}

func TestALookUpDoesNotWaitForAnIndexThatWaitsForTheDisk(t *testing.T) {
	b := newOutsizedBag(t)
	b.engine.indexWrites = mostIndexWrites // These never end.
	for score := range 10 {
		var reader Reader
		p, matches := pattern("r", tuple.Int, score), 0
		for from, done := uint64(0), false; !done; b.settle() {
			require.False(t, reader.Waiting())
			from, done = reader.Find(b.shard, b.key, p, from, new(math.MaxInt), func(uint64, []byte) bool { matches++; return true })
		}
		require.Equal(t, 1, matches)
	}
	require.False(t, b.engine.hasRoomToIndex())
}

func TestARangeThatHasMostOfABagIsReadAheadAndNotPageByPage(t *testing.T) {
	b := newOutsizedBag(t)
	b.shard.WantIndex(b.key, uint64(orderOf(1)))
	b.pass(1000)
	require.Zero(t, b.shard.liveBag(b.key).index(orderOf(1)).lag())
	b.reopen()
	matches, waits := b.waitsToFind(pattern("r", tuple.Where(tuple.Int).Ge(1000), tuple.Int))
	require.Equal(t, outsizedTuples-1000, matches)
	require.Less(t, waits, 200)
}

func TestATopWaitsForTheDiskLessLongThanReadingItsBagWouldTake(t *testing.T) {
	b := newOutsizedBag(t)
	b.engine.indexWrites = mostIndexWrites // These never end.
	var reader Reader
	values, band := tuple.Interval{High: scoreOrdinal(outsizedTuples)}, tuple.NoNumber
	readAheads, ticks := outsizedTuples/b.tuning.blockTuples/b.tuning.readAheadBlocks, 0
	for ; band != values; ticks++ {
		require.Less(t, ticks, readAheads)
		if b.tick(); !reader.Waiting() {
			if band, _ = reader.CutBand(b.shard, b.key, tuple.Ranking{Field: 2, Most: 3}, values, math.MaxUint64, new(math.MaxInt)); reader.Waiting() {
				band = tuple.NoNumber
			}
		}
	}
	require.GreaterOrEqual(t, ticks, readAheads/2)
}
