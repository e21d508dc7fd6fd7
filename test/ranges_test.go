package test

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

func TestRangesInEveryOperation(t *testing.T) {
	t.Parallel()
	for name, keys := range map[string]map[string]int{"plain": nil, "keyed": {"score": 1}} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, keys)
			score := func(id int64, value float64) sl.Tuple { return sl.Tuple{"score", id, value} }
			good := sl.Pattern{"score", sl.Int, sl.Where(sl.Float).Lt(-9)}
			require.NoError(t, s.OutMany(s.ctx, []sl.Tuple{score(1, -9), score(2, math.NaN()), score(3, 4)}))
			_, found, err := s.Inp(s.ctx, good)
			require.NoError(t, err)
			require.False(t, found)
			require.NoError(t, s.Wait(s.ctx, good, sl.AllowEmpty()))

			claimed := make(chan *sl.Claim)
			go func() {
				claim, _ := s.Claim(s.ctx, good, sl.WithReads(sl.Pattern{"limit", sl.Field(1), sl.Where(sl.Int).Gt(1)}))
				claimed <- claim
			}()
			s.out("limit", 4, 1)
			s.out("limit", 4, 2)
			s.out(score(4, -9.5)...)
			claim := <-claimed
			require.Equal(t, score(4, -9.5), claim.Tuple)
			require.Equal(t, []sl.Tuple{{"limit", int64(4), int64(2)}}, claim.Reads)
			s.requireCounts(good, sl.Counts{Claimed: 1})
			s.requireCounts(sl.Pattern{"score", sl.Int, sl.Where(sl.Float).Ge(-9)}, sl.Counts{Waiting: 2})
			require.ErrorIs(t, s.Wait(s.briefly(), good), sl.ErrTimeout)
			require.NoError(t, claim.Release(s.ctx))
			require.Equal(t, []sl.Tuple{score(4, -9.5)}, s.scan(good))

			best, err := s.Top(s.ctx, sl.Pattern{"score", sl.Int, sl.Float}, sl.Ranking{Field: 2, Max: 10, Lowest: true})
			require.NoError(t, err)
			require.Equal(t, []sl.Tuple{score(4, -9.5), score(1, -9), score(3, 4)}, best)

			tickets := sl.Pattern{"tickets", sl.Where(sl.Int).Gt(0)}
			s.out("tickets", 1)
			_, _, err = s.Update(s.ctx, sl.Add(tickets, 1, -1))
			require.NoError(t, err)
			_, _, err = s.Update(s.briefly(), sl.Add(tickets, 1, -1))
			require.ErrorIs(t, err, sl.ErrTimeout)
		})
	}
}

func TestARangeOverFirstFields(t *testing.T) {
	s := newSpace(t, nil)
	var all []sl.Tuple
	for id := int64(-300); id < 300; id++ {
		all = append(all, sl.Tuple{id, id % 7})
	}
	require.NoError(t, s.OutMany(s.ctx, all))
	near := sl.Pattern{sl.Where(sl.Int).Ge(-20).Lt(30), sl.Int}
	s.requireCounts(near, sl.Counts{Waiting: 50})
	require.ElementsMatch(t, all[280:330], s.scan(near))
	best, err := s.Top(s.ctx, near, sl.Ranking{Max: 2})
	require.NoError(t, err)
	require.Equal(t, []sl.Tuple{all[329], all[328]}, best)
	var taken []sl.Tuple
	for len(taken) < 50 {
		batch, err := s.InMany(s.ctx, near, 100)
		require.NoError(t, err)
		taken = append(taken, batch...)
	}
	require.ElementsMatch(t, all[280:330], taken)
	s.requireCounts(sl.Pattern{sl.Int, sl.Int}, sl.Counts{Waiting: 550})
}

func TestTopRefusesWhatItCannotRankOrSend(t *testing.T) {
	s := newSpace(t, map[string]int{"pose": 1})
	poses := sl.Pattern{"pose", sl.Int, sl.Bytes}
	for id := range 9 {
		s.out("pose", id, bytes.Repeat([]byte{1}, 500_000))
	}
	best, err := s.Top(s.ctx, poses, sl.Ranking{Field: 1, Max: 8})
	require.NoError(t, err)
	require.Len(t, best, 8)
	for ranking, want := range map[sl.Ranking]error{
		{Field: 1, Max: 9}: sl.ErrTooLarge, {Field: 1, Max: 1 << 20}: sl.ErrTooLarge,
		{Field: 2, Max: 1}: sl.ErrInvalid, {Field: 3, Max: 1}: sl.ErrInvalid, {Field: 1}: sl.ErrInvalid,
	} {
		_, err := s.Top(s.ctx, poses, ranking)
		require.ErrorIs(t, err, want, "%+v", ranking)
	}
}
