package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	sl "github.com/shardline/shardline"
)

func TestRacingSetsLeaveOneTupleAtEveryInstant(t *testing.T) {
	s := newSpace(t, nil)
	p := sl.Pattern{"cutoff", sl.Int}
	var group errgroup.Group
	for writer := range 8 {
		group.Go(func() error {
			for round := range 20 {
				if _, _, err := s.Update(s.ctx, sl.Set(p, sl.Tuple{"cutoff", 100*writer + round})); err != nil {
					return err
				}
				if counts, err := s.Count(s.ctx, p); err != nil || counts.Waiting != 1 {
					return fmt.Errorf("counted %+v: %w", counts, err)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	require.EqualValues(t, 19, s.scan(p)[0].Int(1)%100)
}

func TestASetChangesOnlyItsMatchAndRunsOnce(t *testing.T) {
	s := newSpace(t, nil)
	set := func(name string, value int64, opts ...sl.Option) error {
		_, _, err := s.Update(s.ctx, sl.Set(sl.Pattern{"param", name, sl.Int}, sl.Tuple{"param", name, value}), opts...)
		return err
	}
	require.NoError(t, set("a", 1, sl.WithID("first")))
	require.NoError(t, set("b", 2))
	require.NoError(t, set("a", 3))
	require.NoError(t, set("a", 1, sl.WithID("first")))
	_, _, err := s.Update(s.ctx, sl.Set(sl.Pattern{"param", "a", sl.Int}, sl.Tuple{"param", "b", 4}))
	require.ErrorIs(t, err, sl.ErrInvalid)
	require.Equal(t, []sl.Tuple{{"param", "b", int64(2)}, {"param", "a", int64(3)}}, s.scan(sl.Pattern{"param", sl.String, sl.Int}))
}

func TestAFinishSetsABestScoreBackAndTheNextBeatsIt(t *testing.T) {
	s := newSpace(t, nil)
	p := sl.Pattern{"best", sl.Int}
	best := func(score int64) sl.Tuple { return sl.Tuple{"best", score} }
	keep := func(score int64) sl.Update { return sl.KeepMax(p, 1, best(score)).OrCreate(best(0)) }
	for i, step := range []struct {
		update sl.Update
		want   int64
	}{{sl.Set(p, best(9)), 9}, {keep(5), 9}, {sl.Set(p, best(1)), 1}, {keep(5), 5}} {
		require.NoError(t, s.Out(s.ctx, sl.Tuple{"job", i}))
		claim, err := s.Claim(s.ctx, sl.Pattern{"job", sl.Int})
		require.NoError(t, err)
		require.NoError(t, claim.Finish(s.ctx, sl.Effects{Updates: []sl.Update{step.update}}))
		require.Equal(t, []sl.Tuple{best(step.want)}, s.scan(p), "step %d", i)
	}
}
