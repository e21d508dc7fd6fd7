package test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
)

func (s *space) spanOf(p sl.Pattern) int {
	s.t.Helper()
	bag, err := s.Bag(s.ctx, p)
	require.NoError(s.t, err)
	return len(bag.Shards)
}

func (s *space) awaitSpan(p sl.Pattern, shards int) {
	s.t.Helper()
	for s.spanOf(p) != shards {
		time.Sleep(10 * time.Millisecond)
	}
}

func TestABagWidensAtAMillionTuplesUnlessItWasUpdated(t *testing.T) {
	s := newSpace(t, nil)
	_, _, err := s.Update(s.ctx, sl.Add(sl.Pattern{"sum", sl.Int}, 1, 1).OrCreate(sl.Tuple{"sum", 0}))
	require.NoError(t, err)
	const batch = 50_000
	fill := func(name string, count int) {
		for range count / batch {
			require.NoError(t, s.OutMany(s.ctx, slices.Repeat([]sl.Tuple{{name, 1}}, batch)))
		}
	}
	fill("sum", limits.NarrowTuples)
	fill("modest", limits.NarrowTuples-batch)
	fill("job", limits.NarrowTuples)
	s.awaitSpan(intJobs, sharedShards)
	require.Equal(t, 1, s.spanOf(sl.Pattern{"sum", sl.Int}))
	require.Equal(t, 1, s.spanOf(sl.Pattern{"modest", sl.Int}))
	require.NoError(t, s.DropSpace(s.ctx, s.name))
}

func TestOutsSpreadOverAWideBagAndResultsStayBesideTheirJobs(t *testing.T) {
	const batches, batch = 16, 64
	padding := make([]byte, 1100)
	jobs, results := sl.Pattern{"job", sl.Int, sl.Bytes}, sl.Pattern{"result", sl.Int}
	for name, isNamed := range map[string]bool{"named": true, "unnamed": false} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			for _, p := range []sl.Pattern{jobs, results} {
				require.NoError(t, s.setWidth(p, sl.Wide))
				s.awaitSpan(p, sharedShards)
			}
			for i := range batches {
				var tuples []sl.Tuple
				for j := range batch {
					tuples = append(tuples, sl.Tuple{"job", i*batch + j, padding})
				}
				if !isNamed {
					require.NoError(t, s.OutMany(s.ctx, tuples))
					continue
				}
				for range 2 {
					require.NoError(t, s.OutMany(s.ctx, tuples, sl.WithID(fmt.Sprint(i))))
				}
			}
			s.requireCounts(jobs, sl.Counts{Waiting: batches * batch})
			require.NoError(t, s.Work(s.ctx, jobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
				return sl.Effects{Outs: []sl.Tuple{{"result", job[1]}}}, nil
			}, sl.UntilDone()))
			s.requireCounts(results, sl.Counts{Waiting: batches * batch})
			require.Greater(t, s.shardsWith(results), 1)

			require.NoError(t, s.setWidth(jobs, sl.Ordered))
			s.awaitSpan(jobs, 1)
			require.NoError(t, s.Out(s.ctx, sl.Tuple{"job", 0, padding}), "its hint names a part that has closed")
			s.requireCounts(jobs, sl.Counts{Waiting: 1})
		})
	}
}

// A column block of numbers in order has only a few bytes, however many they are.
func TestNumberedJobsSpreadOverAllParts(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.setWidth(intJobs, sl.Wide))
	s.awaitSpan(intJobs, sharedShards)
	for range 2 * sharedShards {
		require.NoError(t, s.OutMany(s.ctx, manyJobs(10_000)))
	}
	for range sharedShards { // Each take empties one shard.
		batch, err := s.InpBatch(s.ctx, intJobs, limits.BatchTuples)
		require.NoError(t, err)
		require.NotZero(t, batch.Len())
	}
}
