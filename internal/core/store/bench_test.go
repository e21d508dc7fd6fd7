package store

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

const (
	resultsPerJob   = 22
	checkpointBytes = 64 << 20
)

var (
	resultKey = keyOf(1, encode("result", 0, 0, 0.0))
	jobKey    = keyOf(1, encode("job", 0, ""))
)

// scatter turns counting numbers into distinct IDs in no order.
func scatter(i int) int64 { return int64(uint32(i) * 2654435761) }

// appendResults appends count results of one job, with scores that do not compress.
func appendResults(batch []byte, job, count int) []byte {
	for pose := range count {
		batch = msgp.AppendString(msgp.AppendArrayHeader(batch, 4), "result")
		batch = msgp.AppendInt(msgp.AppendUint64(batch, uint64(scatter(job))), pose)
		batch = msgp.AppendFloat64(batch, math.Float64frombits(rand.Uint64()))
	}
	return batch
}

func diskRig(b *testing.B) *rig {
	return newRig(b, vfs.Default, b.TempDir(), newTuning(DefaultMemoryBytes))
}

// upkeep does what a node would between operations, off the benchmark's clock.
func (r *rig) upkeep(b *testing.B) {
	if len(r.pending) > 0 || r.engine.Unsaved() > checkpointBytes {
		b.StopTimer()
		r.saveIfDue()
		r.tick()
		b.StartTimer()
	}
}

func (r *rig) saveIfDue() {
	if r.engine.Unsaved() > checkpointBytes {
		r.checkpoint()
	}
}

func (r *rig) takeHead(k BagKey, count int, dst []byte) ([]byte, int) {
	first, end, _, _ := r.shard.Span(k, 0, count, math.MaxInt)
	return r.shard.Remove(k, first, end, dst[:0])
}

func BenchmarkAppend22Results(b *testing.B) {
	r, batch := diskRig(b), appendResults(nil, 1, resultsPerJob)
	b.ReportAllocs()
	for b.Loop() {
		r.shard.Append(resultKey, resultsPerJob, batch)
		r.upkeep(b)
	}
}

// BenchmarkCollect22Results appends results that a collector takes soon afterwards.
func BenchmarkCollect22Results(b *testing.B) {
	r, batch := diskRig(b), appendResults(nil, 1, resultsPerJob)
	var out []byte
	b.ReportAllocs()
	for job := 0; b.Loop(); job++ {
		r.shard.Append(resultKey, resultsPerJob, batch)
		if job%500 == 0 {
			out, _ = r.takeHead(resultKey, math.MaxInt, out)
		}
	}
}

// BenchmarkQueue appends a job, reserves one 4,000 ahead of the head, and removes the head.
func BenchmarkQueue(b *testing.B) {
	r, job := diskRig(b), encode("job", 123456, "CC(=O)OC1=CC=CC=C1C(=O)O")
	for range 100_000 {
		r.shard.Append(jobKey, 1, job)
	}
	var out []byte
	b.ReportAllocs()
	for head := uint64(1); b.Loop(); head++ {
		r.shard.Append(jobKey, 1, job)
		r.shard.Span(jobKey, head+4000, 1, 1<<20)
		out, _ = r.shard.Remove(jobKey, head, head+1, out[:0])
	}
}

func BenchmarkEmptyAndRefill(b *testing.B) {
	r, job := diskRig(b), encode("job", 123456, "CCO")
	var out []byte
	b.ReportAllocs()
	for b.Loop() {
		r.shard.Append(jobKey, 1, job)
		out, _ = r.takeHead(jobKey, 1, out)
	}
}

// fillCounters makes a bag of counters, and returns a pattern for each.
func (r *rig) fillCounters(count int) (BagKey, []*tuple.Pattern) {
	k, patterns := keyOf(1, encode("counter", 0, 0)), make([]*tuple.Pattern, count)
	for i := range patterns {
		r.shard.Append(k, 1, encode("counter", i, 0))
		patterns[i] = pattern("counter", i, tuple.Int)
	}
	return k, patterns
}

func (r *rig) first(k BagKey, p *tuple.Pattern) (found uint64) {
	budget := math.MaxInt
	r.shard.Find(k, p, 0, &budget, func(seq uint64, _ []byte) bool {
		found = seq
		return false
	})
	return found
}

func BenchmarkUpdateCounter(b *testing.B) {
	for _, count := range []int{1, 5000, 200_000} {
		b.Run(strconv.Itoa(count), func(b *testing.B) {
			r := diskRig(b)
			k, patterns := r.fillCounters(count)
			var out []byte
			b.ReportAllocs()
			for b.Loop() {
				seq := r.first(k, patterns[rand.IntN(count)])
				out, _ = r.shard.Remove(k, seq, seq+1, out[:0])
				r.shard.Append(k, 1, out)
				r.upkeep(b)
			}
		})
	}
}

func BenchmarkFindParameter(b *testing.B) {
	r := diskRig(b)
	k, patterns := r.fillCounters(1000)
	b.ReportAllocs()
	for b.Loop() {
		r.first(k, patterns[rand.IntN(len(patterns))])
	}
}

// stopwatch splits time into that on the loop and that in background work.
type stopwatch struct {
	rig     *rig
	start   time.Time
	offLoop time.Duration
}

func (r *rig) stopwatch() stopwatch { return stopwatch{r, time.Now(), r.offLoop} }

func (s stopwatch) report(b *testing.B, name string, count int) {
	offLoop := s.rig.offLoop - s.offLoop
	b.ReportMetric(float64(time.Since(s.start)-offLoop)/float64(count), name+"-loop-ns")
	b.ReportMetric(float64(offLoop)/float64(count), name+"-background-ns")
}
