package test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
)

func (s *space) next(w *sl.Watch) sl.Tuple {
	s.t.Helper()
	found, err := w.Next(s.ctx)
	require.NoError(s.t, err)
	return found
}

func TestEachReaderOfAWatchGetsEachMatchOnce(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		all := manyJobs(120)
		s.spread(all[:40])
		var readers errgroup.Group
		got := make([][]sl.Tuple, 4)
		for i := range got {
			other, w := s.another(), s.Watch(jobs, "")
			readers.Go(func() error {
				for range all {
					found, err := w.Next(s.ctx)
					if err != nil {
						return err
					}
					if got[i] = append(got[i], found); len(got[i])%(1+7*i) == 0 {
						w = other.Watch(jobs, w.Cursor())
					}
				}
				if extra, err := w.Next(s.briefly()); err == nil {
					return fmt.Errorf("reader %d has also got %v", i, extra)
				}
				return nil
			})
		}
		s.spread(all[40:80])
		_, err := s.Move(s.ctx, jobs, sl.WithPriority(3))
		require.NoError(t, err)
		s.spread(all[80:])
		require.NoError(t, readers.Wait())
		for _, tuples := range got {
			require.ElementsMatch(t, all, tuples)
		}
		s.requireCounts(jobs, sl.Counts{Waiting: int64(len(all))})
	})
}

func TestACursorThatCouldMissTuplesIsRefused(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(2)))
	w := s.Watch(anyJob, "")
	s.next(w)
	cursor := w.Cursor()
	for i := range len(cursor) - 1 {
		damaged := []byte(cursor)
		damaged[i] ^= 1
		_, err := s.Watch(anyJob, string(damaged)).Next(s.ctx)
		require.ErrorIs(t, err, sl.ErrInvalid)
	}
	_, err := newSpaceAt(t, s.addrs, nil).Watch(anyJob, cursor).Next(s.ctx)
	require.ErrorIs(t, err, sl.ErrNoSpace)

	s.next(w)
	var waiting errgroup.Group
	waiting.Go(func() error {
		_, err := w.Next(s.ctx)
		return err
	})
	require.NoError(t, s.EmptySpace(s.ctx, s.name))
	require.ErrorIs(t, waiting.Wait(), sl.ErrNoSpace)
	_, err = s.another().Watch(anyJob, cursor).Next(s.ctx)
	require.ErrorIs(t, err, sl.ErrNoSpace)
}

func TestAWatchOfTooManyBagsIsRefused(t *testing.T) {
	s := newSpace(t, nil)
	var own []sl.Tuple
	for id := range 4 * sharedShards * limits.WatchedBags {
		own = append(own, sl.Tuple{id})
	}
	require.NoError(t, s.OutMany(s.ctx, own))
	_, err := s.Watch(sl.Pattern{sl.Int}, "").Next(s.ctx)
	require.ErrorIs(t, err, sl.ErrTooLarge)
}

func readAtLeast(ctx context.Context, w *sl.Watch, count int) error {
	for count > 0 {
		batch, err := w.NextBatch(ctx)
		if err != nil {
			return err
		}
		count -= batch.Len()
	}
	return nil
}

// BenchmarkWatch times an out until every reader has all its tuples.
func BenchmarkWatch(b *testing.B) {
	for _, form := range []struct{ readers, tuples int }{{0, 1}, {1, 1}, {1000, 1}, {0, 50_000}, {1, 50_000}, {10, 50_000}} {
		b.Run(fmt.Sprintf("%d readers of %d", form.readers, form.tuples), func(b *testing.B) {
			s, jobs := newSpaceAt(b, sharedAddrs(b), nil).widen(), manyJobs(form.tuples)
			watches := make([]*sl.Watch, form.readers)
			for i := range watches {
				watches[i] = s.Watch(anyJob, "")
			}
			for b.Loop() {
				var readers errgroup.Group
				for _, w := range watches {
					readers.Go(func() error { return readAtLeast(s.ctx, w, len(jobs)) })
				}
				require.NoError(b, s.OutMany(s.ctx, jobs))
				require.NoError(b, readers.Wait())
			}
		})
	}
}
