package store

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

func (r *rig) storedKeys(k kind) (count int) {
	r.engine.scan([]byte{byte(k)}, []byte{byte(k + 1)}, func(_, _ []byte) bool {
		count++
		return true
	})
	return count
}

func TestHashesAndSievesKnowEveryEncoding(t *testing.T) {
	for _, field := range [][]byte{
		{7}, {0xcc, 7}, {0xd1, 0, 7}, {0xcf, 0, 0, 0, 0, 0, 0, 0, 7}, {0xd3, 0xff, 0, 0, 0, 0, 0, 0, 7},
		{0xa0}, {0xa1, 'x'}, {0xdb, 0, 0, 0, 1, 'x'}, msgp.AppendString(nil, strings.Repeat("s", 256)),
		msgp.AppendBytes(nil, nil), msgp.AppendFloat32(nil, 1), msgp.AppendFloat64(nil, 1), msgp.AppendBool(nil, true),
	} {
		for _, header := range [][]byte{{0x92}, {0xdc, 0, 2}, {0xdd, 0, 0, 0, 2}} {
			encoded := slices.Concat(header, field, field)
			require.False(t, newSieve(tuple.MustParsePattern(encoded)).rejects(encoded))
			var h hasher
			require.Equal(t, h.ofFields(tuple.Fields(encoded, nil), 2), h.ofTuple(encoded, 2))
		}
	}
}

func TestTuplesTakenBeforeACheckpointNeverReachTheDisk(t *testing.T) {
	r := memoryRig(t, 64<<20)
	r.shard.Append(resultKey, 50_000, appendResults(nil, 1, 50_000))
	_, count := r.takeHead(resultKey, math.MaxInt, nil)
	require.Equal(t, 50_000, count)
	require.Less(t, r.engine.Unsaved(), int64(64<<10))
	r.checkpoint()
	require.Less(t, r.engine.disk.db.Metrics().Total().TableBytesIngested, uint64(4<<10))
}

func TestTakeAfterManyTakesReadsOneBlock(t *testing.T) {
	r := memoryRig(t, 64<<20)
	r.fillResults(10_000, resultsPerJob)
	for range 20 {
		r.takeHead(resultKey, 10_000, nil)
		r.checkpoint()
	}
	r.reopen()
	first, _, _, _ := r.shard.Span(resultKey, 0, 1, 1)
	require.EqualValues(t, 200_001, first)
	require.Equal(t, 1, r.engine.coldReads)
}

func TestAColdBagIsFetchedOnceForManyChanges(t *testing.T) {
	r := memoryRig(t, 64<<20)
	r.fillResults(10, resultsPerJob)
	r.checkpoint()
	r.reopen()
	needs := r.shard.Needs()
	for seq := range uint64(100) {
		needs.Bag(resultKey)
		needs.Tuples(resultKey, seq, seq+1)
	}
	require.Len(t, needs.readings, 1)
}

func TestScatteredTuplesShareTheirFetches(t *testing.T) {
	const tuples, gap = 100_000, 37
	r := memoryRig(t, 256<<20)
	r.fillResults(tuples/resultsPerJob, resultsPerJob)
	r.checkpoint()
	r.reopen()
	r.shard.Bag(resultKey)
	needs := r.shard.Needs()
	for seq := uint64(1); seq < tuples; seq += gap {
		needs.Tuples(resultKey, seq, seq+1)
	}
	require.Less(t, len(needs.readings), tuples/gap/10)
	require.True(t, needs.Fetch(func() {}))
	r.settle()
	before := r.engine.coldReads
	for seq := uint64(1); seq < tuples; seq += gap {
		_, count := r.shard.Remove(resultKey, seq, seq+1, nil)
		require.Equal(t, 1, count)
	}
	require.Equal(t, before, r.engine.coldReads)
}

func TestDrainReadsAhead(t *testing.T) {
	r := memoryRig(t, 256<<20)
	r.fillResults(20_000, resultsPerJob)
	r.reopen()
	for r.shard.Bag(resultKey).Live > 0 {
		r.takeHead(resultKey, 2000, nil)
		r.settle()
	}
	require.Less(t, r.engine.coldReads, 10, "of over 600 blocks")
}

func TestFreedDataFreesTheDisk(t *testing.T) {
	for name, free := range map[string]func(*rig){
		"drain":   func(r *rig) { r.takeHead(resultKey, math.MaxInt, nil); r.checkpoint() },
		"drop":    func(r *rig) { r.shard.DropSpace(1); r.checkpoint() },
		"destroy": func(r *rig) { r.engine.Destroy(1, func(error) {}); r.settle() },
	} {
		t.Run(name, func(t *testing.T) {
			r := memoryRig(t, 64<<20)
			r.engine.tuning.ownTableBytes = 4 << 20
			r.fillResults(20_000, resultsPerJob)
			// These share a table with a shard that stays.
			r.shard.Append(resultKey, 150_000, appendResults(nil, 1, 150_000))
			shards := []*Shard{nil, r.shard, nil}
			for _, group := range []uint32{0, 2} {
				shards[group], _ = r.engine.Shard(group)
				shards[group].Append(resultKey, 1000, appendResults(nil, 1, 1000))
			}
			r.engine.Checkpoint(shards, make([][]byte, len(shards)), func(err error) { require.NoError(t, err) })
			r.settle()
			require.NoError(t, r.engine.disk.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
			tableBytes := func() uint64 { return r.engine.disk.db.Metrics().Table.Local.LiveSize }
			require.Greater(t, tableBytes(), uint64(5<<20))
			free(r)
			for range 3 * upkeepTicks {
				r.tick()
			}
			require.Eventually(t, func() bool { return tableBytes() < 100<<10 }, time.Minute, time.Millisecond)
		})
	}
}

func TestShrunkenRecordsFreeTheDisk(t *testing.T) {
	r := memoryRig(t, 64<<20)
	keys := []string{"a", "b", "c"}
	for i, key := range keys {
		r.shard.Put(1, key, appendResults(nil, i, 100_000))
	}
	r.checkpoint()
	tableBytes := func() uint64 { return r.engine.disk.db.Metrics().Table.Local.LiveSize }
	require.Greater(t, tableBytes(), uint64(2<<20))
	for _, key := range keys {
		r.shard.Shrink(1, key, []byte{1})
	}
	r.checkpoint()
	for range 3 * upkeepTicks {
		r.tick()
	}
	require.Less(t, tableBytes(), uint64(100<<10))
}

func TestMemoryStaysWithinTheBudget(t *testing.T) {
	const budget = 8 << 20
	r := memoryRig(t, budget)
	for i := range 60_000 {
		own := encode(i, "one of a kind")
		r.shard.Append(keyOf(1, own), 1, own)
		r.shard.Append(resultKey, 10, appendResults(nil, i, 10))
		r.shard.Put(1, string(own), own)
		if r.engine.Backlogged() {
			r.checkpoint()
		}
		if i%500 == 0 {
			r.tick()
			require.Less(t, r.engine.cachedBytes+r.engine.unsavedBytes+r.tuning.pebbleCacheBytes, int64(budget))
		}
	}
	require.EqualValues(t, 600_000, r.shard.Bag(resultKey).Live)
}

func TestLargestTuplesAndFirstFields(t *testing.T) {
	r := memoryRig(t, 4<<20)
	var tuples [][]byte
	for _, last := range []string{"c", "a", "b"} {
		big := encode(strings.Repeat("k", limits.TupleBytes-16)+last, 1)
		r.shard.Append(keyOf(1, big), 2, slices.Concat(big, big))
		r.checkpoint()
		tuples = append(tuples, big)
	}
	slices.SortFunc(tuples, bytes.Compare)
	r.reopen()
	s, k := r.copyTo(2), BagKey("")
	for _, big := range tuples {
		k, _ = s.NextBag(1, 0, pattern(tuple.String, 1), k)
		require.True(t, k == keyOf(1, big) && readAll(s, k) == string(big)+string(big))
	}
}

func TestSmallBagIsIndexedOnTheLoop(t *testing.T) {
	r := memoryRig(t, DefaultMemoryBytes)
	k, patterns := r.fillCounters(3000)
	for round := range 3 {
		total := 0
		for i, p := range patterns {
			seqs, cost := r.find(k, p)
			require.Len(t, seqs, 1)
			if total += cost; round > 0 {
				require.Less(t, cost, 128, "a search indexes only a few new tuples")
			}
			r.shard.Remove(k, seqs[0], seqs[0]+1, nil)
			r.shard.Append(k, 1, encode("counter", i, round))
		}
		require.Less(t, total/len(patterns), 40)
	}
}

func TestLargeBagIndexIsBuiltKeptAndDropped(t *testing.T) {
	const jobs = 10_000
	r := memoryRig(t, 2<<20)
	r.fillResults(jobs, resultsPerJob)
	lookUp := func() {
		for job := 0; job < 2*jobs; job += 97 {
			seqs, cost := r.find(resultKey, moleculePattern(job))
			require.Len(t, seqs, resultsPerJob*int(flagNumber(job < jobs)))
			require.Less(t, cost, jobs*resultsPerJob/40)
		}
	}
	r.buildIndex()
	lookUp()
	require.Positive(t, r.storedKeys(kindPage))

	r.reopen()
	require.Greater(t, r.engine.largeIndexes[0].covered, uint64(jobs*resultsPerJob/2))
	r.buildIndex()
	lookUp()

	r.now += r.tuning.storedLife
	for range upkeepTicks {
		r.tick()
	}
	require.Zero(t, r.storedKeys(kindPage)+r.storedKeys(kindIndex)+len(r.engine.indexes))
}

// Followers check only the tuples added since a search, and should build nothing.
func TestSearchesNearTheTailBuildNoIndex(t *testing.T) {
	r := memoryRig(t, 2<<20)
	r.fillResults(1000, resultsPerJob)
	for range 1000 {
		budget := math.MaxInt
		r.shard.Find(resultKey, moleculePattern(-1), r.shard.Bag(resultKey).Tail-1000, &budget, nil)
	}
	require.Empty(t, r.engine.indexes)
}

func TestHotPathsDoNotAllocate(t *testing.T) {
	r := memoryRig(t, DefaultMemoryBytes)
	k, patterns := r.fillCounters(1)
	var out []byte
	require.Zero(t, testing.AllocsPerRun(1000, func() {
		seq := r.first(k, patterns[0])
		out, _ = r.shard.Remove(k, seq, seq+1, out[:0])
		r.shard.Append(k, 1, out)
	}))
}
