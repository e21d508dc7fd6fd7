package store

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// These benchmarks each run once, at a size that flags give:
//
//	go test ./internal/core/store -run - -bench Scale -benchtime 1x -tuples 100000000
var (
	scaleTuples = flag.Int("tuples", 1_000_000, "the size of the Scale benchmarks")
	scalePerJob = flag.Int("per-job", resultsPerJob, "results that share an ID in the Scale benchmarks")
)

func (r *rig) fillResults(jobs, perJob int) {
	var batch []byte
	for job := range jobs {
		batch = appendResults(batch[:0], job, perJob)
		r.shard.Append(resultKey, perJob, batch)
		r.saveIfDue()
	}
	r.checkpoint()
}

// diskBytes waits for Pebble's compactions to end, and returns its tables' size.
func (r *rig) diskBytes() uint64 {
	for quiet := 0; quiet < 10; time.Sleep(20 * time.Millisecond) {
		quiet++
		if r.engine.disk.db.Metrics().Compact.NumInProgress > 0 {
			quiet = 0
		}
	}
	r.engine.refreshView()
	return r.engine.disk.db.Metrics().Table.Local.LiveSize
}

func (r *rig) reportSize(b *testing.B, name string, count int) {
	b.ReportMetric(float64(r.diskBytes())/float64(count), name+"-disk-B")
	total := r.engine.disk.db.Metrics().Total()
	b.ReportMetric(float64(total.TableBytesIngested+total.TableBytesCompacted)/float64(count), name+"-written-B")
	b.ReportMetric(r.longestCapture.Seconds()*1000, name+"-capture-ms")
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), name+"-heap-MiB")
}

func (r *rig) reportLatency(b *testing.B, name string, op func()) {
	times := make([]time.Duration, 2000)
	for i := range times {
		start := time.Now()
		op()
		times[i] = time.Since(start)
		if i%20 == 0 {
			r.saveIfDue()
			r.tick()
		}
	}
	slices.Sort(times)
	b.ReportMetric(float64(times[len(times)/2].Microseconds()), name+"-p50-µs")
	b.ReportMetric(float64(times[len(times)*99/100].Microseconds()), name+"-p99-µs")
}

func moleculePattern(job int) *tuple.Pattern {
	return pattern("result", scatter(job), tuple.Int, tuple.Float)
}

// buildIndex asks for an absent molecule until its index covers the bag.
func (r *rig) buildIndex() {
	for from := uint64(0); len(r.engine.largeIndexes) == 0; {
		budget := 1 << 16
		next, done := r.shard.Find(resultKey, moleculePattern(-1), from, &budget, nil)
		from = next
		if done {
			from = 0
		}
	}
	for c, before := r.engine.largeIndexes[0], [2]uint64{}; before != [2]uint64{c.covered, uint64(c.stored)}; r.tick() {
		before = [2]uint64{c.covered, uint64(c.stored)}
	}
}

func BenchmarkScaleResults(b *testing.B) {
	r, jobs := diskRig(b), *scaleTuples / *scalePerJob
	count := jobs * *scalePerJob
	watch := r.stopwatch()
	r.fillResults(jobs, *scalePerJob)
	watch.report(b, "1-fill", count)
	r.reportSize(b, "1-fill", count)

	start := time.Now()
	r.reopen()
	require.EqualValues(b, count, r.shard.Bag(resultKey).Live)
	b.ReportMetric(time.Since(start).Seconds()*1000, "2-open-ms")

	watch = r.stopwatch()
	for from, done := uint64(0), false; !done; r.engine.evict() {
		budget := 1 << 14
		from, done = r.shard.Find(resultKey, moleculePattern(-1), from, &budget, nil)
		r.settle()
	}
	watch.report(b, "2-scan", count)

	watch = r.stopwatch()
	r.buildIndex()
	watch.report(b, "3-index", count)
	r.reportSize(b, "3-index", count)
	r.reportLatency(b, "4-present", func() {
		seqs, _ := r.find(resultKey, moleculePattern(rand.IntN(jobs)))
		require.Len(b, seqs, *scalePerJob)
	})
	r.reportLatency(b, "4-absent", func() { require.Zero(b, r.first(resultKey, moleculePattern(jobs+rand.IntN(jobs)))) })

	start = time.Now()
	r.copyTo(2)
	b.ReportMetric(float64(time.Since(start))/float64(count), "5-snapshot-ns")
	r.engine.Destroy(2, func(err error) { require.NoError(b, err) })

	r.reportLatency(b, "6-take-by-id", func() {
		seq := r.first(resultKey, moleculePattern(rand.IntN(jobs)))
		_, removed := r.shard.Remove(resultKey, seq, seq+1, nil)
		count -= removed
	})
	r.drain(b, count)
	b.ReportMetric(float64(r.diskBytes())/(1<<20), "8-drained-disk-MiB")
}

func (r *rig) drain(b *testing.B, count int) {
	var out []byte
	takeSingles := func(name string) {
		watch := r.stopwatch()
		for range count / 100 {
			out, _ = r.takeHead(resultKey, 1, out)
			r.settle()
		}
		watch.report(b, name, count/100)
	}
	takeSingles("7-first-takes")
	watch := r.stopwatch()
	for i := 0; r.shard.Bag(resultKey).Live > uint64(count/100+4096); i++ {
		out, _ = r.takeHead(resultKey, 4096, out)
		r.settle()
		if i%1024 == 1023 {
			r.checkpoint()
		}
	}
	watch.report(b, "7-drain", count)
	takeSingles("7-last-takes")
	r.takeHead(resultKey, math.MaxInt, out)
	r.checkpoint()
	for range 3 * upkeepTicks {
		r.tick()
	}
}

// BenchmarkScaleSignatures gives every tuple a signature of its own.
func BenchmarkScaleSignatures(b *testing.B) {
	r, count := diskRig(b), *scaleTuples
	each := func(name string, op func(i int)) {
		watch := r.stopwatch()
		for i := range count {
			op(i)
			if i%4096 == 0 {
				r.saveIfDue()
				r.tick()
			}
		}
		r.checkpoint()
		watch.report(b, name, count)
		r.reportSize(b, name, count)
	}
	each("1-fill", func(i int) {
		t := encode(scatter(i), 1.5)
		r.shard.Append(keyOf(1, t), 1, t)
	})
	open := pattern(tuple.Int, tuple.Float)
	var after BagKey
	each("2-count", func(int) {
		after, _ = r.shard.NextBag(1, 0, open, after)
		require.EqualValues(b, 1, r.shard.Bag(after).Live)
	})
	each("3-drain", func(int) {
		k, _ := r.shard.NextBag(1, 0, open, "")
		r.takeHead(k, 1, nil)
	})
	require.Empty(b, r.shard.Spaces())
}

// BenchmarkScaleRecords checks that each random name is new, and then stores it.
func BenchmarkScaleRecords(b *testing.B) {
	r, count := diskRig(b), *scaleTuples
	name := func(i int) string { return fmt.Sprintf("nload-%d", scatter(i)) }
	watch := r.stopwatch()
	for i := range count {
		key := name(i)
		if _, found := r.shard.Get(1, key); found {
			b.Fatalf("%s is there already", key)
		}
		r.shard.Put(1, key, appendNumbers(nil, rand.Uint64(), 0))
		if i%4096 == 0 {
			r.saveIfDue()
			r.tick()
		}
	}
	r.checkpoint()
	watch.report(b, "fill", count)
	r.reportSize(b, "fill", count)
	r.reportLatency(b, "present", func() { r.shard.Get(1, name(rand.IntN(count))) })
	r.reportLatency(b, "absent", func() { r.shard.Get(1, name(count+rand.IntN(count))) })
}

// BenchmarkScaleCampaign turns saved jobs into results, on one shard or spread
// over many, with checkpoints that are small or large.
func BenchmarkScaleCampaign(b *testing.B) {
	for _, c := range []struct{ shards, jobsPerCheckpoint int }{{1, 2000}, {1, 60_000}, {64, 60_000}} {
		b.Run(fmt.Sprintf("shards=%d,jobsPerCheckpoint=%d", c.shards, c.jobsPerCheckpoint), func(b *testing.B) {
			r, jobs := diskRig(b), *scaleTuples/resultsPerJob
			shards := make([]*Shard, c.shards)
			for i := range shards {
				shards[i], _ = r.engine.Shard(uint32(i))
			}
			each := func(jobsPerCheckpoint int, op func(job int)) {
				for job := range jobs {
					r.shard = shards[job%len(shards)]
					op(job)
					if (jobs-1-job)%jobsPerCheckpoint == 0 {
						r.engine.Checkpoint(shards, make([][]byte, len(shards)), func(err error) { require.NoError(b, err) })
					}
					r.settle()
					if job%1000 == 0 {
						r.tick()
					}
				}
			}
			each(1<<20, func(job int) {
				r.shard.Append(jobKey, 1, encode("job", scatter(job), fmt.Sprintf("%x", rand.Uint64())))
			})
			var buffer []byte
			watch := r.stopwatch()
			each(c.jobsPerCheckpoint, func(job int) {
				buffer, _ = r.takeHead(jobKey, 1, buffer)
				buffer = appendResults(buffer[:0], job, resultsPerJob)
				r.shard.Append(resultKey, resultsPerJob, buffer)
				r.shard.Put(0, fmt.Sprint("slot", job%500), appendNumbers(nil, rand.Uint64()))
			})
			watch.report(b, "job", jobs)
			r.reportSize(b, "result", jobs*resultsPerJob)
			b.ReportMetric(float64(r.engine.disk.db.Metrics().Total().TablesCount), "tables")
			b.ReportMetric(float64(r.engine.coldReads), "cold-reads")
		})
	}
}
