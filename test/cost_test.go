package test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

// BenchmarkJob shows the library's allocations for one job with a read and a result. Its times are mostly the cluster's.
func BenchmarkJob(b *testing.B) {
	var results sl.Batch
	dock := func(job sl.Tuple) sl.Effects {
		results.Reset()
		results.Text("result").Int(job.Int(1)).End()
		return sl.Effects{Batch: &results}
	}
	withBox := sl.WithReads(sl.Pattern{"box", sl.String})
	prepare := func(b *testing.B) *space {
		s := newSpaceAt(b, sharedAddrs(b), nil)
		s.out("box", "22.5")
		for left := 3*b.N + 10; left > 0; left -= 100_000 {
			require.NoError(b, s.OutMany(s.ctx, manyJobs(min(left, 100_000))))
		}
		b.ReportAllocs()
		b.ResetTimer()
		return s
	}
	b.Run("FinishAndClaim", func(b *testing.B) {
		s := prepare(b)
		claim := s.claim(intJobs, withBox)
		for range b.N {
			var err error
			if claim, err = claim.FinishAndClaim(s.ctx, dock(claim.Tuple)); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("Work", func(b *testing.B) {
		s := prepare(b)
		ctx, stop := context.WithCancel(s.ctx)
		defer stop()
		left := b.N
		require.NoError(b, s.Work(ctx, intJobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
			left--
			if left == 0 {
				stop()
			}
			return dock(job), nil
		}, withBox))
	})
}
