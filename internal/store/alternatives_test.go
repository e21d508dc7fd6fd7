package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// These benchmarks measure layouts that were weighed against the chosen ones.

// BenchmarkLayoutBlockSize runs the engine with blocks from one tuple up.
func BenchmarkLayoutBlockSize(b *testing.B) {
	for _, size := range []int{1, 1 << 10, 4 << 10, 16 << 10, 60 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			t := newTuning(DefaultMemoryBytes)
			t.blockBytes, t.blockTuples = size, 4096
			r, jobs := newRig(b, vfs.Default, b.TempDir(), t), *scaleTuples/resultsPerJob
			count := jobs * resultsPerJob
			watch := r.stopwatch()
			r.fillResults(jobs, resultsPerJob)
			watch.report(b, "fill", count)
			r.reportSize(b, "fill", count)
			r.reopen()
			r.reportLatency(b, "cold-read", func() {
				seq := 1 + rand.Uint64N(uint64(count))
				r.shard.Read(resultKey, seq, seq+1, nil)
			})
			r.reopen()
			watch = r.stopwatch()
			for r.shard.Bag(resultKey).Live > 0 {
				r.takeHead(resultKey, 4096, nil)
				r.settle()
			}
			watch.report(b, "drain", count)
		})
	}
}

// BenchmarkLayoutKeyPerTuple uses Pebble in the usual way, with batches and memtables.
func BenchmarkLayoutKeyPerTuple(b *testing.B) {
	db, err := pebble.Open(b.TempDir(), &pebble.Options{DisableWAL: true, MemTableSize: 64 << 20, CacheSize: 256 << 20})
	require.NoError(b, err)
	defer func() { require.NoError(b, db.Close()) }()
	key := func(seq int) []byte { return home{1, 1}.key(kindBlock, 1, 1, uint64(seq)) }
	count, start := *scaleTuples, time.Now()
	for seq := 0; seq < count; {
		batch := db.NewBatch()
		for rest := appendResults(nil, seq/resultsPerJob, resultsPerJob); len(rest) > 0; seq++ {
			size := tupleSize(rest)
			require.NoError(b, batch.Set(key(seq), rest[:size], nil))
			rest = rest[size:]
		}
		require.NoError(b, batch.Commit(pebble.NoSync))
		require.NoError(b, batch.Close())
	}
	b.ReportMetric(float64(time.Since(start))/float64(count), "fill-loop-ns")
	require.NoError(b, db.Flush())
	total := db.Metrics().Total()
	b.ReportMetric(float64(db.Metrics().Table.Local.LiveSize)/float64(count), "disk-B")
	b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted)/float64(count), "written-B")
	start = time.Now()
	var out []byte
	for head := 0; head < count; head += 4096 {
		it, err := db.NewIter(&pebble.IterOptions{LowerBound: key(head), UpperBound: key(head + 4096)})
		require.NoError(b, err)
		batch := db.NewBatch()
		for out = out[:0]; len(out) == 0 && it.First() || it.Next(); {
			out = append(out, it.Value()...)
			_ = batch.Delete(it.Key(), nil)
		}
		require.NoError(b, it.Close())
		require.NoError(b, batch.Commit(pebble.NoSync))
	}
	b.ReportMetric(float64(time.Since(start))/float64(count), "drain-loop-ns")
}

// BenchmarkLayoutRemoval removes one tuple in 200 at random, with masks or by rewriting blocks.
func BenchmarkLayoutRemoval(b *testing.B) {
	for _, rewrite := range []bool{false, true} {
		b.Run(fmt.Sprint("rewrite=", rewrite), func(b *testing.B) {
			r, count := diskRig(b), *scaleTuples
			r.fillResults(count/resultsPerJob, resultsPerJob)
			written := func() uint64 {
				r.diskBytes()
				total := r.engine.disk.db.Metrics().Total()
				return total.TableBytesIngested + total.TableBytesCompacted
			}
			before, watch := written(), r.stopwatch()
			for i := range count / 200 {
				seq := 1 + rand.Uint64N(uint64(count-100))
				r.shard.bag(resultKey).seek(seq).rewrite = rewrite
				r.shard.Remove(resultKey, seq, seq+1, nil)
				if r.saveIfDue(); i%500 == 0 {
					r.tick()
				}
			}
			r.checkpoint()
			watch.report(b, "remove", count/200)
			b.ReportMetric(float64(written()-before)/float64(count/200), "written-B")
		})
	}
}

// BenchmarkLayoutIndex writes random postings a million at a time, grouped into
// keys by their top bits, with the segment first or last in the key.
func BenchmarkLayoutIndex(b *testing.B) {
	for _, layout := range []struct {
		bits         int
		segmentFirst bool
	}{{32, false}, {18, false}, {14, false}, {10, false}, {14, true}} {
		b.Run(fmt.Sprintf("bits=%d,segmentFirst=%v", layout.bits, layout.segmentFirst), func(b *testing.B) {
			r, segments := diskRig(b), uint64(*scaleTuples>>20)
			key := func(partition uint32, segment uint64) []byte {
				if layout.segmentFirst {
					return binary.BigEndian.AppendUint32(home{1, 1}.key(kindPosting, 1, 1, 2, segment), partition)
				}
				return appendNumbers(binary.BigEndian.AppendUint32(home{1, 1}.key(kindPosting, 1, 1, 2), partition), segment)
			}
			partitionOf := func(p posting) uint32 { return uint32(p >> (62 - layout.bits)) }
			start, postings := time.Now(), make([]posting, 1<<20)
			var sorting time.Duration
			for segment := range segments {
				began := time.Now()
				for i := range postings {
					postings[i] = newPosting(rand.Uint64(), uint64(i))
				}
				slices.Sort(postings)
				sorting += time.Since(began)
				w := r.engine.disk.newTables(&r.tuning)
				for rest := postings; len(rest) > 0; {
					var value []byte
					partition := partitionOf(rest[0])
					for ; len(rest) > 0 && partitionOf(rest[0]) == partition; rest = rest[1:] {
						value = rest[0].appendTo(value)
					}
					w.add(edit{key: key(partition, segment), value: value})
				}
				require.NoError(b, w.ingest())
			}
			r.reportSize(b, "posting", int(segments<<20))
			b.ReportMetric(float64(time.Since(start)-sorting)/float64(segments<<20), "write-and-compact-ns")
			r.reportLatency(b, "lookup", func() {
				partition := partitionOf(newPosting(rand.Uint64(), 0))
				if !layout.segmentFirst {
					r.engine.scan(key(partition, 0), key(partition, segments), func(_, _ []byte) bool { return true })
					return
				}
				for segment := range segments {
					r.engine.get(key(partition, segment))
				}
			})
		})
	}
}
