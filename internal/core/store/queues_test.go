package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// campaignRig is one node of a campaign in batches: each shard has a backlog of jobs, and a
// queue of results that collectors drain.
type campaignRig struct {
	*rig
	shards []*Shard
	// logged counts the jobs since the last checkpoint.
	logged, checkpoints int
}

const (
	jobsPerBatch = 64
	// jobsPerLog is about how many jobs fill the log that calls for a checkpoint.
	jobsPerLog = 200_000
)

func newCampaignRig(b *testing.B, shards, jobs int) *campaignRig {
	r := &campaignRig{rig: diskRig(b), shards: make([]*Shard, shards)}
	for i := range r.shards {
		r.shards[i], _ = r.engine.Shard(uint32(i))
	}
	for job := range jobs {
		r.shards[job%shards].Append(jobKey, 1, encode("job", scatter(job), fmt.Sprintf("%x%x%x", rand.Uint64(), rand.Uint64(), rand.Uint64())))
		r.saveAllIfDue()
	}
	r.saveAll()
	r.diskBytes()
	return r
}

func (r *campaignRig) saveAllIfDue() {
	if r.engine.Unsaved() >= checkpointBytes || r.logged >= jobsPerLog {
		r.saveAll()
	}
}

func (r *campaignRig) saveAll() {
	r.engine.Checkpoint(r.shards, make([][]byte, len(r.shards)), func(err error) { require.NoError(r.tb, err) })
	r.settle()
	r.logged, r.checkpoints = 0, r.checkpoints+1
}

// run does jobs while the collectors leave the results of the last lagJobs in their bags.
func (r *campaignRig) run(jobs, lagJobs int) {
	var taken, results []byte
	for job := range jobsPerBatch {
		results = appendResults(results, job, resultsPerJob)
	}
	const resultsPerTake = 4096
	for batch := range jobs / jobsPerBatch {
		r.shard = r.shards[rand.IntN(len(r.shards))]
		taken, _ = r.takeHead(jobKey, jobsPerBatch, taken)
		r.shard.Append(resultKey, jobsPerBatch*resultsPerJob, results)
		if int(r.shard.Bag(resultKey).Live) > resultsPerTake+lagJobs*resultsPerJob/len(r.shards) {
			taken, _ = r.takeHead(resultKey, resultsPerTake, taken)
		}
		if batch%16 == 0 {
			r.settle()
		}
		if batch%128 == 0 {
			r.tick()
		}
		r.logged += jobsPerBatch
		r.saveAllIfDue()
	}
}

func processTime() time.Duration {
	var usage syscall.Rusage
	mustSucceed(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkScaleQueues does half of a backlog of jobs, with collectors that are close behind,
// far behind or absent. Its processor time includes Pebble's compactions.
func BenchmarkScaleQueues(b *testing.B) {
	jobs := *scaleTuples * 2
	for _, shards := range []int{3, 64} {
		for _, lagJobs := range []int{20_000, 150_000, 600_000, jobs} {
			b.Run(fmt.Sprintf("shards=%d,lag=%d", shards, lagJobs), func(b *testing.B) {
				r := newCampaignRig(b, shards, 2*jobs)
				before, start := r.engine.disk.db.Metrics(), processTime()
				r.checkpoints, r.engine.coldReads = 0, 0
				r.run(jobs, lagJobs)
				disk := r.diskBytes()
				after := r.engine.disk.db.Metrics()
				perJob := func(amount uint64, unit string) { b.ReportMetric(float64(amount)/float64(jobs), unit) }
				perJob(uint64(processTime()-start), "cpu-ns")
				perJob(after.Total().TableBytesIngested-before.Total().TableBytesIngested, "saved-B")
				perJob(after.Total().TableBytesCompacted-before.Total().TableBytesCompacted, "compacted-B")
				b.ReportMetric(float64(after.BlockCache.Misses-before.BlockCache.Misses)*1000/float64(jobs), "reads/1000")
				b.ReportMetric(float64(r.engine.coldReads), "cold-reads")
				b.ReportMetric(float64(r.checkpoints), "checkpoints")
				b.ReportMetric(float64(after.Total().TablesCount), "tables")
				b.ReportMetric(float64(disk>>20), "disk-MiB")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

func TestManyDrainsShareTheCache(t *testing.T) {
	const bags, blocksEach = 32, 48
	r := memoryRig(t, 48<<20) // Its cache holds a sixth of the blocks, and a third of a whole window for each bag.
	filler := string(make([]byte, r.tuning.blockBytes-100))
	var keys []BagKey
	for i := range bags {
		one := encode(i, filler)
		keys = append(keys, keyOf(1, one))
		r.shard.Append(keys[i], blocksEach, slices.Repeat(one, blocksEach))
	}
	r.checkpoint()
	r.reopen()
	for range blocksEach {
		for _, k := range keys {
			_, count := r.takeHead(k, 1, nil)
			require.Equal(t, 1, count)
			r.tick()
			require.LessOrEqual(t, r.engine.cachedBytes, 2*r.tuning.cacheBytes)
		}
	}
	require.LessOrEqual(t, r.engine.coldReads, 2*bags, "blocks were evicted between being read ahead and being taken")
}

func TestALargeSpanOfAColdBagIsWhole(t *testing.T) {
	const wanted = 40_000
	r := memoryRig(t, 64<<20)
	r.fillResults(10_000, resultsPerJob)
	r.reopen()
	var reader Reader
	for range 5 {
		first, end, count, _ := reader.Span(r.shard, resultKey, 0, wanted, math.MaxInt)
		for waits := 0; count == 0; waits++ {
			require.Less(t, waits, 3)
			r.settle()
			first, end, count, _ = reader.Span(r.shard, resultKey, 0, wanted, math.MaxInt)
		}
		require.Equal(t, wanted, count)
		r.shard.Remove(resultKey, first, end, nil)
	}
	require.Zero(t, r.engine.coldReads)
}
