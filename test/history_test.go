package test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
)

func TestEachFinishedJobHasOneRecord(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		require.NoError(t, s.OutMany(s.ctx, manyJobs(100)))
		require.NoError(t, s.Work(s.ctx, jobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
			if job.Int(1) == 50 && sl.ClaimOf(ctx).Failures == 0 {
				return sl.Effects{}, errPoison
			}
			return succeed(ctx, job)
		}, sl.WithRecord(), sl.UntilDone()))
		endings := map[string]int{}
		for try, err := range s.History(s.ctx, jobs) {
			require.NoError(t, err)
			endings[try.Ending+" "+try.Error]++
		}
		require.Equal(t, map[string]int{"finished ": 100, "failed poison": 1}, endings)
		s.requireDoneOnce(100)
	})
}

func TestARecordFailsNoJobOrFinishOfTheLargestSize(t *testing.T) {
	s := newSpace(t, nil)
	long := strings.Repeat("x", limits.TupleBytes-20)
	s.out("job", long)
	require.NoError(t, s.Work(s.ctx, sl.Pattern{"job", sl.String}, func(context.Context, sl.Tuple) (sl.Effects, error) {
		return sl.Effects{Outs: slices.Repeat([]sl.Tuple{{"pose", long}}, limits.RequestBytes/limits.TupleBytes)}, nil
	}, sl.WithRecord(), sl.UntilDone()))
	tries, err := s.Slowest(s.ctx, sl.Pattern{"job", sl.String}, 5)
	require.NoError(t, err)
	require.Len(t, tries, 1)
	require.Equal(t, "finished", tries[0].Ending)
	require.Equal(t, []any{"job", long[:16<<10]}, tries[0].Job)
}
