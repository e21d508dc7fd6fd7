package test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

// batchLog is a handler that finishes every job, and keeps the size of each batch.
type batchLog struct {
	mu    sync.Mutex
	sizes []int
}

func (l *batchLog) succeed(_ context.Context, jobs []*sl.BatchJob) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sizes = append(l.sizes, len(jobs))
	for _, job := range jobs {
		job.Effects = effectsOf(job.Tuple)
	}
	return nil
}

func hasJob(jobs []*sl.BatchJob, id int64) bool {
	return slices.ContainsFunc(jobs, func(job *sl.BatchJob) bool { return job.Tuple.Int(1) == id })
}

func TestBatchesAreFullWhileJobsArePlenty(t *testing.T) {
	large := sl.Pattern{"job", sl.Int, sl.String}
	for _, kind := range []string{"narrow", "keyed", "wide"} {
		t.Run(kind, func(t *testing.T) {
			s := newSpace(t, map[string]map[string]int{"keyed": {"job": 1}}[kind])
			if kind == "wide" {
				_, err := s.SetBag(s.ctx, large, sl.BagSettings{Width: sl.Wide})
				require.NoError(t, err)
			}
			for some := range slices.Chunk(manyJobs(3100), 100) {
				for i := range some {
					some[i] = append(some[i], strings.Repeat("C", 2000))
				}
				require.NoError(t, s.OutMany(s.ctx, some))
			}
			var log batchLog
			require.NoError(t, s.WorkBatches(s.ctx, large, 1000, log.succeed, sl.WithSlots(2), sl.WithBatchWait(0), sl.UntilDone()))
			require.ElementsMatch(t, []int{1000, 1000, 1000, 100}, log.sizes)
			s.requireDoneOnce(3100)
		})
	}
}

func TestABatchWaitsForJobsThatTrickleInAndHandsThemBackAtAStop(t *testing.T) {
	s := newSpace(t, nil)
	s.out("param", 7)
	working, stop := context.WithCancel(s.ctx)
	var log batchLog
	var reads []sl.Tuple
	ended := make(chan error)
	go func() {
		ended <- s.another().WorkBatches(working, intJobs, 3, func(ctx context.Context, jobs []*sl.BatchJob) error {
			reads = jobs[2].Reads
			return log.succeed(ctx, jobs)
		}, sl.WithSlots(4), sl.WithBatchWait(time.Hour), sl.WithReads(sl.Pattern{"param", sl.Int}))
	}()
	for id := range 5 {
		s.out("job", id)
		require.Eventually(t, func() bool {
			counts, _ := s.Count(s.ctx, intJobs)
			return counts == sl.Counts{Claimed: int64(id+1) % 3}
		}, time.Minute, time.Millisecond)
	}
	stop()
	require.NoError(t, <-ended)
	require.Equal(t, []int{3}, log.sizes)
	require.Equal(t, []sl.Tuple{{"param", int64(7)}}, reads)
	s.requireAllBack(intJobs, 2)
}

func TestOnlyTheBadJobOfABatchIsCharged(t *testing.T) {
	const bad = 63
	for name, spoil := range map[string]func(context.Context, []*sl.BatchJob) error{
		"error": func(context.Context, []*sl.BatchJob) error { return errPoison },
		"panic": func(_ context.Context, jobs []*sl.BatchJob) error {
			if len(jobs) > 1 {
				panic("poison")
			}
			return errPoison
		},
		"its own error": func(_ context.Context, jobs []*sl.BatchJob) error {
			jobs[slices.IndexFunc(jobs, func(job *sl.BatchJob) bool { return job.Tuple.Int(1) == bad })].Err = errPoison
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			require.NoError(t, s.OutMany(s.ctx, manyJobs(bad+1)))
			var log batchLog
			var charged []sl.Tuple
			err := s.WorkBatches(s.ctx, intJobs, 64, func(ctx context.Context, jobs []*sl.BatchJob) error {
				if _ = log.succeed(ctx, jobs); jobs[0].Failures > 0 {
					charged = append(charged, jobs[0].Tuple)
				}
				if hasJob(jobs, bad) {
					return spoil(ctx, jobs)
				}
				return nil
			}, sl.WithTries(2), sl.WithBatchWait(0), sl.UntilDone())
			require.ErrorIs(t, err, sl.ErrParked)
			require.Equal(t, []sl.Tuple{job(bad)}, slices.CompactFunc(charged, slices.Equal))
			s.requireCounts(intJobs, sl.Counts{Parked: 1})
			s.requireDoneOnce(bad)
		})
	}
}

func TestAWorkerThatFailsEveryBatchStopsAndSparesTheJobs(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(12)))
	err := s.WorkBatches(s.ctx, intJobs, 4, func(context.Context, []*sl.BatchJob) error { return errPoison }, sl.WithTries(1), sl.UntilDone())
	require.ErrorIs(t, err, sl.ErrWorkerBroken)
	s.requireAllBack(intJobs, 12)
}

func TestThePanicOfOneJobHandsBackTheRestOfItsBatch(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(8)))
	require.PanicsWithValue(t, "poison", func() {
		_ = s.WorkBatches(s.ctx, intJobs, 8, func(ctx context.Context, jobs []*sl.BatchJob) error {
			if hasJob(jobs, 2) {
				panic("poison")
			}
			return new(batchLog).succeed(ctx, jobs)
		})
	})
	s.requireDoneOnce(2)
	s.requireAllBack(intJobs, 6)
}

func TestABatchBesideSteering(t *testing.T) {
	s := newSpace(t, nil)
	owner := s.another()
	require.NoError(t, s.OutMany(s.ctx, manyJobs(6)))
	require.NoError(t, s.Out(s.ctx, job(9), sl.WithPriority(5)))
	working, stop := context.WithCancel(s.ctx)
	defer stop()
	require.NoError(t, s.WorkBatches(working, intJobs, 3, func(ctx context.Context, jobs []*sl.BatchJob) error {
		if jobs[0].Priority == 0 {
			stop()
			return new(batchLog).succeed(ctx, jobs)
		}
		left, err := owner.InpMany(s.ctx, intJobs, 100)
		require.NoError(t, err)
		require.Equal(t, manyJobs(6)[2:], left, "no job is held ahead")
		require.NoError(t, owner.EmptySpace(s.ctx, s.name))
		require.NoError(t, owner.OutMany(s.ctx, manyJobs(2)))
		return new(batchLog).succeed(ctx, jobs)
	}, sl.WithRecord(), sl.WithBatchWait(0)))
	owner.requireDoneOnce(2)
	tries, err := owner.Slowest(s.ctx, intJobs, 10)
	require.NoError(t, err)
	require.Len(t, tries, 2, "the records of an emptied space go with it")
}

func TestJobsThatSayLaterLoseNoTryAndBreakNoWorker(t *testing.T) {
	const jobs, rounds = 40, 7
	for _, isBatch := range []bool{false, true} {
		t.Run(fmt.Sprint("batches=", isBatch), func(t *testing.T) {
			s := newSpace(t, nil)
			require.NoError(t, s.OutMany(s.ctx, manyJobs(jobs)))
			var runs [jobs]atomic.Int32
			handle := func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
				if runs[job.Int(1)].Add(1) <= rounds {
					return effectsOf(job), fmt.Errorf("the service said 429: %w", sl.Later(0))
				}
				return effectsOf(job), nil
			}
			pattern, options := sl.Pattern{"job", sl.Int}, []sl.Option{sl.WithSlots(3), sl.WithTries(1), sl.UntilDone()}
			if isBatch {
				require.NoError(t, s.WorkBatches(s.ctx, pattern, 8, func(ctx context.Context, batch []*sl.BatchJob) error {
					for _, job := range batch {
						job.Effects, job.Err = handle(ctx, job.Tuple)
					}
					return nil
				}, append(options, sl.WithBatchWait(0))...))
			} else {
				require.NoError(t, s.Work(s.ctx, pattern, handle, options...))
			}
			s.requireDoneOnce(jobs)
		})
	}
}
