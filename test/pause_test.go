package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

func (s *space) requirePaused(change func(context.Context, sl.Pattern) ([]string, error), p sl.Pattern, want ...string) {
	s.t.Helper()
	paused, err := change(s.ctx, p)
	require.NoError(s.t, err)
	require.Equal(s.t, want, paused)
}

func (s *space) requireNoClaim(p sl.Pattern, opts ...sl.Option) {
	s.t.Helper()
	_, err := s.Claim(s.briefly(), p, opts...)
	require.ErrorIs(s.t, err, sl.ErrTimeout)
}

func TestAPauseStopsOnlyNewClaims(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		for id := range 6 {
			require.NoError(t, s.Out(s.ctx, job(id), sl.WithPriority(id%2)))
		}
		finished, released := s.claim(jobs), s.claim(jobs)
		s.requirePaused(s.Pause, anyJob, `("job", ?int)`)
		require.NoError(t, finished.Finish(s.ctx, sl.Effects{Outs: []sl.Tuple{job(6)}}))
		require.NoError(t, released.Release(s.ctx))
		s.requireNoClaim(jobs)
		s.requireNoClaim(jobs, sl.WithID("named"))
		s.requireNoClaim(sl.Pattern{"job", 6})

		ended := make(chan error, 1)
		go func() {
			nothing := func(context.Context, sl.Tuple) (sl.Effects, error) { return sl.Effects{}, nil }
			ended <- s.another().Work(s.ctx, jobs, nothing, sl.WithIdleLimit(20*time.Millisecond))
		}()
		require.ErrorIs(t, s.Wait(s.briefly(), jobs), sl.ErrTimeout)
		_, err := s.In(s.ctx, jobs)
		require.NoError(t, err)
		s.requireCounts(jobs, sl.Counts{Waiting: 5})

		s.requirePaused(s.Unpause, anyJob)
		require.ErrorIs(t, <-ended, sl.ErrTimeout)
		s.requireCounts(jobs, sl.Counts{})
	})
}

func TestAnOpenClaimPassesOverAPausedBag(t *testing.T) {
	s := newSpace(t, nil)
	open := sl.Pattern{sl.Any, sl.Any}
	s.requirePaused(s.Pause, anyJob, `("job", ?int)`)
	require.NoError(t, s.EmptySpace(s.ctx, s.name))
	require.NoError(t, s.Out(s.ctx, job(1), sl.WithPriority(9)))
	s.out("job", 0.5) // The pause covers it.
	const otherBags = 100
	for bag := range otherBags { // Some are on the paused bag's shard.
		s.out(bag, 1)
	}
	for range otherBags {
		require.NotEqual(t, "job", s.claim(open).Tuple[0])
	}
	s.requireNoClaim(open)
}

func TestAPauseIsOfWholeBagsAndEndsAsAWhole(t *testing.T) {
	s := newSpace(t, nil)
	_, err := s.Pause(s.ctx, sl.Pattern{"job", 1})
	require.ErrorIs(t, err, sl.ErrInvalid)
	s.requirePaused(s.Pause, sl.Pattern{sl.String, sl.Int}, `(?string, ?int)`)
	s.out(job(1)...)
	_, err = s.Unpause(s.ctx, anyJob)
	require.ErrorContains(t, err, "unpause (?string, ?int)")
	s.requireNoClaim(anyJob)
	s.requirePaused(s.Unpause, sl.Pattern{sl.Any, sl.Any})
	s.claim(anyJob)
}
