package test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
)

func (s *space) setQuota(bytes int64) (size int64) {
	s.t.Helper()
	info, err := s.SetSpace(s.ctx, s.name, sl.SpaceSettings{MaxBytes: &bytes})
	require.NoError(s.t, err)
	require.Equal(s.t, bytes, info.MaxBytes)
	return *info.Bytes
}

func (s *space) requireOverQuota(err error) {
	s.t.Helper()
	require.ErrorIs(s.t, err, sl.ErrDiskFull)
	require.ErrorContains(s.t, err, "has a quota of")
	require.ErrorContains(s.t, err, s.name)
}

// jobWork is what the cluster says of the space's bag of jobs.
func (s *space) jobWork() admin.Work {
	bags, err := s.Bags(s.ctx)
	require.NoError(s.t, err)
	own, err := s.SetSpace(s.ctx, s.name, sl.SpaceSettings{Share: new(1)})
	require.NoError(s.t, err)
	return bags.Bags[slices.IndexFunc(bags.Bags, func(bag admin.Bag) bool { return bag.Space == own.ID })].Work
}

func TestABagSaysWhyItsJobsCannotStart(t *testing.T) {
	s := newSpace(t, nil).widen() // A wide bag is always listed.
	s.out(job(0)...)
	require.Zero(t, s.jobWork())
	s.setQuota(1)
	s.requirePaused(s.Pause, anyJob, `("job", ?int)`)
	require.Equal(t, admin.Work{Paused: true, OverQuota: true}, s.jobWork())
}

func TestASpaceThatItsJobsHaveFilledStillRuns(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		s.setQuota(1000)
		stored := 0
		for ; !errors.Is(s.Out(s.ctx, job(stored)), sl.ErrDiskFull); stored++ {
			require.Less(t, stored, 200)
		}
		require.InDelta(t, 1000, s.setQuota(1000), 20)
		require.NoError(t, s.Work(s.ctx, jobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
			return sl.Effects{Outs: []sl.Tuple{{"r", job[1], true}}}, nil
		}, sl.UntilDone()))
		s.requireCounts(sl.Pattern{"r", sl.Int, sl.Bool}, sl.Counts{Waiting: int64(stored)})
	})
}

func TestAQuotaRefusesOnlyGrowthAndFurtherJobs(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		for id := range 4 {
			s.out(job(id)...)
		}
		sum := sl.Pattern{"sum", sl.Int, true}
		s.out("sum", 0, true)
		finished, failed := s.claim(jobs), s.claim(jobs)
		s.setQuota(1)

		s.requireOverQuota(s.Out(s.ctx, job(9), sl.WithID("again")))
		_, err := s.Claim(s.ctx, jobs)
		s.requireOverQuota(err)
		_, err = s.Claim(s.ctx, jobs, sl.WithID("claim"))
		s.requireOverQuota(err)
		_, _, err = s.Update(s.ctx, sl.Add(sum, 1, 1))
		require.NoError(t, err)
		require.NoError(t, finished.Finish(s.ctx, sl.Effects{Outs: []sl.Tuple{{"result", 0, true}}}))
		require.NoError(t, failed.Release(s.ctx))
		_, err = s.In(s.ctx, jobs)
		require.NoError(t, err)

		s.setQuota(0)
		require.NoError(t, s.Out(s.ctx, job(9), sl.WithID("again")))
		s.claim(jobs, sl.WithID("claim"))
		s.requireCounts(jobs, sl.Counts{Waiting: 2, Claimed: 1})
	})
}

func TestAnEmptiedSpaceKeepsItsQuotaAndHasRoomAgain(t *testing.T) {
	s := newSpace(t, nil)
	rows := make([]sl.Tuple, 20_000) // so many travel as columns
	for i := range rows {
		rows[i] = sl.Tuple{"row", 1000 + i, 0.5}
	}
	const rowBytes = 1 + 4 + 3 + 9
	require.NoError(t, s.OutMany(s.ctx, rows))
	taken, err := s.InMany(s.ctx, sl.Pattern{"row", sl.Int, sl.Float}, 9000)
	require.NoError(t, err)
	require.EqualValues(t, rowBytes*(len(rows)-len(taken)), s.setQuota(1000))

	require.NoError(t, s.EmptySpace(s.ctx, s.name))
	s.out("row", 1000, 0.5)
	spaces, err := s.Usage(s.ctx)
	require.NoError(t, err)
	own := spaces[slices.IndexFunc(spaces, func(info sl.SpaceInfo) bool { return info.Name == s.name })]
	require.Equal(t, [2]int64{rowBytes, 1000}, [2]int64{*own.Bytes, own.MaxBytes})
}

// A move takes its batches on all shards at once.
func TestAMoveFromManyShardsStopsNearItsTargetsQuota(t *testing.T) {
	const quota, rowBytes, rows = 1 << 20, 1000, 8000
	source := newSpace(t, map[string]int{"row": 1})
	target := newSpaceAt(t, source.addrs, nil)
	target.setQuota(quota)
	var all []sl.Tuple
	for key := range rows {
		all = append(all, sl.Tuple{"row", key, make([]byte, rowBytes)})
	}
	for batch := range slices.Chunk(all, 2000) {
		require.NoError(t, source.OutMany(source.ctx, batch))
	}
	anyRow := sl.Pattern{"row", sl.Int, sl.Bytes}
	_, err := source.Move(source.ctx, anyRow, sl.ToSpace(target.name))
	require.ErrorContains(t, err, "has a quota of")
	require.InDelta(t, quota, target.setQuota(quota), quota/5)
	require.Equal(t, rows, len(source.scan(anyRow))+len(target.scan(anyRow)))
}
