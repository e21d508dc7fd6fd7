package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// BenchmarkScreen runs b.N empty jobs with 22 results each, on three nodes with default settings.
func BenchmarkScreen(b *testing.B) {
	b.Run("plain", func(b *testing.B) { benchmarkScreen(b, false, 0) })
	b.Run("capped", func(b *testing.B) { benchmarkScreen(b, true, 0) })
	b.Run("watched", func(b *testing.B) { benchmarkScreen(b, false, 3) })
}

func benchmarkScreen(b *testing.B, isCapped bool, readers int) {
	const resultsPerJob, keep, workers, prime = 22, 10_000, 24, 2654435761
	s := newSpaceAt(b, clustertest.Start(b, localcluster.Options{Shards: 64}).Addrs(), nil)
	s.ctx = b.Context()
	results, total := sl.Pattern{"result", sl.Int, sl.Int, sl.Float}, b.N*resultsPerJob
	if isCapped {
		_, err := s.SetBag(s.ctx, results, sl.BagSettings{Keep: keep, Lowest: true})
		require.NoError(b, err)
	}
	var jobs []sl.Tuple
	for id := range b.N {
		if jobs = append(jobs, job(id)); len(jobs) == 10_000 || id == b.N-1 {
			require.NoError(b, s.OutMany(s.ctx, jobs))
			jobs = nil
		}
	}
	// The scores are the numbers below total, shuffled.
	dock := func(_ context.Context, job sl.Tuple) (effects sl.Effects, _ error) {
		for pose := range int64(resultsPerJob) {
			score := (job[1].(int64)*resultsPerJob + pose) * prime % int64(total)
			effects.Outs = append(effects.Outs, sl.Tuple{"result", job[1], pose, float64(score)})
		}
		return effects, nil
	}
	b.ResetTimer()
	var working, reading errgroup.Group
	for range workers {
		worker := s.another()
		working.Go(func() error { return worker.Work(s.ctx, anyJob, dock, sl.WithSlots(64), sl.UntilDone()) })
	}
	for range readers {
		w := s.another().Watch(results, "")
		reading.Go(func() error { return readAtLeast(s.ctx, w, total) })
	}
	require.NoError(b, working.Wait())
	b.StopTimer()
	ended := time.Now()
	require.NoError(b, reading.Wait())
	b.ReportMetric(time.Since(ended).Seconds(), "s-behind")
	b.ReportMetric(float64(total)/b.Elapsed().Seconds(), "results/s")

	best, err := s.Top(s.ctx, results, sl.Ranking{Field: 3, Max: keep, Lowest: true})
	require.NoError(b, err)
	require.Len(b, best, min(keep, total))
	for i, found := range best {
		require.EqualValues(b, i, found[3])
	}
	counts, err := s.Count(s.ctx, results)
	require.NoError(b, err)
	b.ReportMetric(float64(counts.Waiting), "stored")
}
