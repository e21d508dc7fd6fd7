package test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
)

var anyRank = sl.Pattern{"score", sl.Int}

func TestAWideBagOfResultsKeepsItsBest(t *testing.T) {
	const keep = 10
	s := newSpace(t, nil).widen()
	_, err := s.SetBag(s.ctx, anyRank, sl.BagSettings{Width: sl.Wide, Keep: keep, Lowest: true})
	require.NoError(t, err)
	s.fill()
	require.NoError(t, s.Work(s.ctx, anyJob, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
		return sl.Effects{Outs: []sl.Tuple{{"score", job[1].(int64) * 7 % bagSize}}}, nil
	}, sl.UntilDone()))

	best, err := s.Top(s.ctx, anyRank, sl.Ranking{Field: 1, Max: keep, Lowest: true})
	require.NoError(t, err)
	require.Len(t, best, keep)
	for i, found := range best {
		require.EqualValues(t, i, found[1])
	}
	require.LessOrEqual(t, len(s.scan(anyRank)), keep*sharedShards)

	_, err = s.SetBag(s.ctx, anyJob, sl.BagSettings{Keep: keep, Confirm: true})
	require.ErrorContains(t, err, "a bag of jobs")
	for _, p := range []sl.Pattern{anyRank, {sl.Any, sl.Any}} {
		_, err = s.Claim(s.ctx, p)
		require.ErrorContains(t, err, "keeps only its best")
	}
}

func TestACapNeedsConsentToDeleteStoredTuples(t *testing.T) {
	s := newSpace(t, nil).widen()
	s.fill()
	settings := sl.BagSettings{Keep: 5, Field: 1, Lowest: true}
	_, err := s.SetBag(s.ctx, anyJob, settings)
	require.ErrorIs(t, err, sl.ErrInvalid)
	s.requireCounts(anyJob, sl.Counts{Waiting: bagSize})

	settings.Confirm = true
	info, err := s.SetBag(s.ctx, anyJob, settings)
	require.NoError(t, err)
	require.Equal(t, sl.BagSettings{Width: sl.Wide, Keep: 5, Field: 1, Lowest: true}, info.BagSettings)
	left := s.scan(anyJob)
	require.Len(t, left, 5*s.shardsWith(anyJob))
	require.Subset(t, left, manyJobs(5))

	for _, harmless := range []sl.BagSettings{info.BagSettings, {Keep: 6, Lowest: true}, {Width: sl.Auto}} {
		_, err = s.SetBag(s.ctx, anyJob, harmless)
		require.NoError(t, err)
	}
	for _, bad := range []sl.BagSettings{{Keep: 4, Lowest: true}, {Keep: 4}, {Keep: 9, Field: 2}, {Keep: -2}, {Lowest: true}, {}} {
		_, err = s.SetBag(s.ctx, anyJob, bad)
		require.ErrorIs(t, err, sl.ErrInvalid, "%+v", bad)
	}
	_, err = s.SetBag(s.ctx, anyJob, sl.BagSettings{Keep: limits.KeptTuples + 1})
	require.ErrorIs(t, err, sl.ErrTooLarge)
	require.ElementsMatch(t, left, s.scan(anyJob))
}

func TestACapRanksWhatAMoveBringsAndEndsWhenItsSpaceIsEmptied(t *testing.T) {
	s := newSpace(t, nil)
	_, err := s.SetBag(s.ctx, anyJob, sl.BagSettings{Keep: 3, Lowest: true})
	require.NoError(t, err)
	source := newSpaceAt(t, s.addrs, nil)
	require.NoError(t, source.OutMany(s.ctx, manyJobs(50)))
	_, err = source.Move(s.ctx, anyJob, sl.ToSpace(s.name))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return slices.EqualFunc(manyJobs(3), s.scan(anyJob), slices.Equal) }, maxWait, 10*time.Millisecond)

	require.NoError(t, s.EmptySpace(s.ctx, s.name))
	s = s.another()
	require.NoError(t, s.OutMany(s.ctx, manyJobs(50)))
	require.Len(t, s.scan(anyJob), 50)
}
