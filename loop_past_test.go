package shardline_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestALoopLearnsFromItsShardsWhetherItsPatternHadAJob(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		require.Equal(t, wire.PastNone, s.PastOf(s.ctx, jobs))
		s.out("job", 1)
		require.Equal(t, wire.PastSome, s.PastOf(s.ctx, jobs))
		require.NoError(t, s.claim(jobs).Finish(s.ctx, sl.Effects{}))
		require.Equal(t, wire.PastSome, s.PastOf(s.ctx, jobs))
		require.Equal(t, wire.PastNone, s.PastOf(s.ctx, sl.Pattern{"jobs", sl.Any}))
	})
}

func TestOtherJobsOfItsBagAreNoPastOfAPattern(t *testing.T) {
	routes(t, func(t *testing.T, s *space, _ sl.Pattern) {
		finish := func(p sl.Pattern) { require.NoError(t, s.claim(p).Finish(s.ctx, sl.Effects{})) }
		s.out("job", "egfr", 1)
		s.out("job", "kras", 2)
		s.out("job", "braf", 3)
		finish(sl.Pattern{"job", "braf", 3})
		finish(sl.Pattern{"job", sl.String, sl.Int})
		finish(sl.Pattern{"job", sl.String, sl.Int})
		for _, p := range []sl.Pattern{{"job", "kras", sl.Int}, {sl.Any, "egfr", sl.Any}, {"job", "braf", 3}} {
			require.Equal(t, wire.PastSome, s.PastOf(s.ctx, p), "%v", p)
		}
		for _, p := range []sl.Pattern{{"job", "KRAS", sl.Int}, {sl.Any, "EGFR", sl.Any}, {"job", "kras", 1}} {
			require.NotEqual(t, wire.PastSome, s.PastOf(s.ctx, p), "%v", p)
		}
	})
}

func TestAStageMayFollowAPartOfWhatOtherWorkersDid(t *testing.T) {
	s := newSpace(t, nil)
	s.out("dock", 7)
	require.NoError(t, s.claim(sl.Pattern{"dock", sl.Int}).Finish(s.ctx, sl.Effects{Outs: []sl.Tuple{{"job", 7}}}))
	upstream := sl.Pattern{"dock", sl.Where(sl.Int).Ge(5)}
	require.Equal(t, wire.PastUnknown, s.PastOf(s.ctx, upstream))
	require.NoError(t, s.Work(s.ctx, intJobs, succeed, sl.UntilDone(), sl.After(upstream)))
	require.Equal(t, wire.PastNone, s.PastOf(s.ctx, sl.Pattern{"dock", 8}), "a misspelt value is no such part")
}
