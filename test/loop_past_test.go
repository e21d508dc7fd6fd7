package test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// pastOf asks what a loop of release 0.5 would.
func (s *space) pastOf(p sl.Pattern) uint8 {
	encoded, err := tuple.Append(nil, p...)
	require.NoError(s.t, err)
	reply, err := loop.NewSpace(session.Of(s.Client)).Call(s.ctx, &wire.Request{Op: wire.OpCount, Pattern: encoded})
	require.NoError(s.t, err)
	if reply.Count+reply.Claimed+reply.Parked > 0 {
		return wire.PastSome
	}
	return reply.Past
}

func TestALoopLearnsFromItsShardsWhetherItsPatternHadAJob(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		require.Equal(t, wire.PastNone, s.pastOf(jobs))
		s.out("job", 1)
		require.Equal(t, wire.PastSome, s.pastOf(jobs))
		require.NoError(t, s.claim(jobs).Finish(s.ctx, sl.Effects{}))
		require.Equal(t, wire.PastSome, s.pastOf(jobs))
		require.Equal(t, wire.PastNone, s.pastOf(sl.Pattern{"jobs", sl.Any}))
	})
}

func TestOtherJobsOfItsBagAreNoPastOfAPattern(t *testing.T) {
	routes(t, func(t *testing.T, s *space, _ sl.Pattern) {
		finish := func(p sl.Pattern) { require.NoError(t, s.claim(p).Finish(s.ctx, sl.Effects{})) }
		s.out("job", "egfr", 1)
		s.out("job", "kras", 2)
		s.out("job", "braf", 3)
		finish(sl.Pattern{"job", "braf", 3})
		finish(sl.Pattern{"job", "kras", sl.Int})
		finish(sl.Pattern{sl.Any, "egfr", sl.Any})
		for _, p := range []sl.Pattern{{"job", "kras", sl.Int}, {sl.Any, "egfr", sl.Any}, {"job", "braf", 3}} {
			require.Equal(t, wire.PastSome, s.pastOf(p), "%v", p)
		}
		for _, p := range []sl.Pattern{{"job", "KRAS", sl.Int}, {sl.Any, "EGFR", sl.Any}, {"job", "kras", 1}} {
			require.NotEqual(t, wire.PastSome, s.pastOf(p), "%v", p)
		}
	})
}

func TestAStageMayFollowAPartOfWhatOtherWorkersDid(t *testing.T) {
	s := newSpace(t, nil)
	s.out("dock", 7)
	require.NoError(t, s.claim(sl.Pattern{"dock", sl.Int}).Finish(s.ctx, sl.Effects{Outs: []sl.Tuple{{"job", 7}}}))
	upstream := sl.Pattern{"dock", sl.Where(sl.Int).Ge(5)}
	require.Equal(t, wire.PastUnknown, s.pastOf(upstream))
	require.NoError(t, s.Work(s.ctx, intJobs, succeed, sl.UntilDone(), sl.After(upstream), sl.AllowEmpty()))
}

func TestAWaitThatMissesItsJobsFails(t *testing.T) {
	s := newSpace(t, nil)
	s.out("job", 1, 2)
	require.ErrorIs(t, s.Wait(s.ctx, sl.Pattern{"job", sl.Int, sl.Float}), sl.ErrJobsLeft)
	require.NoError(t, s.claim(sl.Pattern{"job", sl.Int, sl.Int}).Finish(s.ctx, sl.Effects{}))
	require.ErrorIs(t, s.Wait(s.ctx, sl.Pattern{"job", 1, 2}), sl.ErrPastUnknown)
}

func TestAnEmptyBatchIsDoneInASpaceWithoutJobs(t *testing.T) {
	s := newSpace(t, nil)
	ctx, cancel := context.WithTimeout(s.ctx, 20*time.Second)
	defer cancel()
	require.NoError(t, s.Wait(ctx, sl.Pattern{strings.Repeat("x", 600)}), "a long name")
	require.NoError(t, s.Wait(ctx, sl.Pattern{"raw", sl.Int}), "an empty batch")
	s.out("raw", 1)
	require.NoError(t, s.claim(sl.Pattern{"raw", sl.Int}).Finish(s.ctx, sl.Effects{}))
	require.NoError(t, s.Wait(ctx, sl.Pattern{"hit", sl.Int}, sl.After(sl.Pattern{"raw", sl.Int})), "a filter that passes nothing")
}
