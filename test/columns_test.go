package test

import (
	"cmp"
	"context"
	"reflect"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	sl "github.com/shardline/shardline"
)

var anyScore = sl.Pattern{"score", sl.Int, sl.Int, sl.Float}

func score(id, pose int) sl.Tuple {
	return sl.Tuple{"score", int64(id) << 32, int64(pose), float64(id) + float64(pose)/100}
}

// scores returns the results of some jobs, which travel and are stored as columns.
func scores(from, to int) (tuples []sl.Tuple) {
	for id := from; id < to; id++ {
		for pose := range 22 {
			tuples = append(tuples, score(id, pose))
		}
	}
	return tuples
}

// outScores makes two requests, since the library sends its first as rows.
func (s *space) outScores(jobs int, opts ...sl.Option) {
	require.NoError(s.t, s.OutMany(s.ctx, scores(0, 1), opts...))
	require.NoError(s.t, s.OutMany(s.ctx, scores(1, jobs), opts...))
}

func TestEveryCallFindsTheRowsOfColumns(t *testing.T) {
	for name, keys := range map[string]map[string]int{"plain": nil, "keyed by job": {"score": 1}, "keyed by pose": {"score": 2}} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, keys)
			const jobs = 200
			var waiting errgroup.Group
			for _, p := range []sl.Pattern{
				{"score", 150 << 32, 7, sl.Float}, {"score", sl.Int, sl.Int, sl.Where(sl.Float).Gt(150.065).Lt(150.075)},
			} {
				waiting.Go(func() error {
					found, err := s.Rd(s.ctx, p)
					require.Equal(t, score(150, 7), found)
					return err
				})
			}
			s.outScores(jobs)
			require.NoError(t, waiting.Wait())
			s.requireCounts(sl.Pattern{"score", sl.Int, 3, sl.Float}, sl.Counts{Waiting: jobs})
			require.ElementsMatch(t, scores(9, 10), s.scan(sl.Pattern{"score", 9 << 32, sl.Int, sl.Float}))
			best, err := s.Top(s.ctx, anyScore, sl.Ranking{Field: 3, Max: 1})
			require.NoError(t, err)
			require.Equal(t, []sl.Tuple{score(jobs-1, 21)}, best)
			claim := s.claim(sl.Pattern{"score", 5 << 32, 5, sl.Float})
			require.Equal(t, score(5, 5), claim.Tuple)
			require.NoError(t, claim.Release(s.ctx))

			left := map[[2]int64]float64{}
			for _, tuple := range scores(0, jobs) {
				left[[2]int64{tuple.Int(1), tuple.Int(2)}] = tuple.Float(3)
			}
			for most := 1; len(left) > 0; most *= 13 {
				batch, err := s.InBatch(s.ctx, anyScore, min(most, 5000))
				require.NoError(t, err)
				for row := range batch.Rows() {
					key := [2]int64{row.Int(1), row.Int(2)}
					require.Contains(t, left, key)
					require.Equal(t, left[key], row.Float(3))
					delete(left, key)
				}
				most = min(most, 5000)
			}
			s.requireCounts(anyScore, sl.Counts{})
		})
	}
}

func TestATakenBatchCanBeExtendedAndWrittenAgain(t *testing.T) {
	s := newSpace(t, nil)
	s.outScores(200)
	batch, err := s.InBatch(s.ctx, anyScore, 5000)
	require.NoError(t, err)
	var rows sl.Batch
	for row := range batch.Rows() {
		rows.Text(row.Text(0)).Int(row.Int(1)).Int(row.Int(2)).Float(row.Float(3)).End()
	}
	require.Equal(t, rows.Size(), batch.Size())
	for _, b := range []*sl.Batch{batch, &rows} {
		b.Text("score").Int(200 << 32).Int(0).Float(200).End()
		require.NoError(t, s.OutBatch(s.ctx, b, sl.WithID("again")))
	}
	require.Equal(t, append(scores(0, 200), score(200, 0)), s.scan(anyScore))
}

func TestDelayedColumnsFallDue(t *testing.T) {
	s := newSpace(t, nil)
	s.outScores(3, sl.WithDelay(time.Millisecond), sl.WithPriority(3))
	for _, want := range scores(0, 3) {
		got, err := s.In(s.ctx, sl.Pattern{"score", want[1], want[2], sl.Float})
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}

func TestALostTakeOfColumnsIsPutBack(t *testing.T) {
	s := newSpace(t, nil)
	s.outScores(200)
	_, _, err := s.loseAnswer("score", func(ctx context.Context, s *space) error {
		_, err := s.InBatch(ctx, anyScore, 5000)
		return err
	})
	got, err := s.InpMany(s.ctx, anyScore, 5000, sl.WithID(regexp.MustCompile(`undo-take-\S+`).FindString(err.Error())))
	require.NoError(t, err)
	require.Equal(t, scores(0, 200), got)
}

func TestJoinedFinishesCountOnceBesideALostAndARefusedOne(t *testing.T) {
	finishBesideALostAndARefusedOne(t, 3000, ahead)
}

func TestALoneSlotsFinishesCountOnceBesideALostAndARefusedOne(t *testing.T) {
	finishBesideALostAndARefusedOne(t, 120)
}

func finishBesideALostAndARefusedOne(t *testing.T, jobs int, options ...sl.Option) {
	lost, refused, winner := jobs/3, jobs*2/3, jobs*5/6
	s, best := newSpace(t, nil), sl.Pattern{"best", sl.Int}
	require.NoError(t, s.OutMany(s.ctx, manyJobs(jobs)))
	other := s.another()
	takeBack := sync.OnceValue(func() error {
		_, err := other.TakeBack(s.ctx, other.held(sl.Pattern{"job", lost})...)
		return err
	})
	require.ErrorIs(t, s.Work(s.ctx, intJobs, func(_ context.Context, job sl.Tuple) (_ sl.Effects, err error) {
		id := int(job.Int(1))
		mine := sl.Tuple{"best", min(id, 2*winner-id)}
		switch id {
		case lost:
			err = takeBack()
		case refused: // Only the node knows that the type is wrong.
			mine[1] = 0.5
		}
		return sl.Effects{Outs: scores(id, id+1), Updates: []sl.Update{sl.KeepMax(best, 1, mine).OrCreate(sl.Tuple{"best", -1})}}, err
	}, append(options, sl.WithTries(2), sl.UntilDone())...), sl.ErrParked)

	s.requireCounts(intJobs, sl.Counts{Parked: 1})
	require.Equal(t, []sl.Tuple{{"best", int64(winner)}}, s.scan(best))
	found := s.scan(anyScore)
	slices.SortFunc(found, func(a, b sl.Tuple) int { return cmp.Compare(a.Float(3), b.Float(3)) })
	require.True(t, reflect.DeepEqual(append(scores(0, refused), scores(refused+1, jobs)...), found), "%d scores", len(found))
}
