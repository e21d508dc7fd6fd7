package test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	sl "github.com/shardline/shardline"
)

func twoSpaces(t *testing.T, jobs int) (a, b *space) {
	a, b = newSpace(t, nil), newSpaceAt(t, sharedAddrs(t), nil)
	for id := range jobs {
		a.out(job(id)...)
		b.out(job(id)...)
	}
	return a, b
}

func TestOneWorkerRunsEachJobOfSeveralSpacesInASlotOfItsOwn(t *testing.T) {
	t.Parallel()
	for name, opts := range map[string][]sl.Option{"one slot": nil, "four": {sl.WithSlots(4)}, "none ahead": {sl.WithSlots(4), sl.WithAhead(0)}} {
		t.Run(name, func(t *testing.T) {
			a, b := twoSpaces(t, 60)
			var busy [4]atomic.Bool
			require.NoError(t, a.Work(a.ctx, anyJob, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
				assert.False(t, busy[sl.SlotOf(ctx)].Swap(true))
				defer busy[sl.SlotOf(ctx)].Store(false)
				time.Sleep(time.Millisecond)
				return sl.Effects{Outs: []sl.Tuple{{"result", job[1], sl.SpaceOf(ctx)}}}, nil
			}, append(opts, sl.WithSpaces(a.name, b.name), sl.UntilDone())...))
			for _, s := range []*space{a, b} {
				s.requireCounts(sl.Pattern{"result", sl.Int, s.name}, sl.Counts{Waiting: 60})
			}
		})
	}
}

func TestOneSpacesParkedJobsDoNotStopAnother(t *testing.T) {
	a, b := twoSpaces(t, 1)
	require.NoError(t, b.Out(b.ctx, job(1), sl.WithDelay(500*time.Millisecond)))
	err := a.Work(a.ctx, anyJob, func(ctx context.Context, _ sl.Tuple) (_ sl.Effects, err error) {
		if sl.SpaceOf(ctx) == a.name {
			err = errors.New("a bad job")
		}
		return sl.Effects{}, err
	}, sl.WithSpaces(a.name, b.name), sl.WithTries(1), sl.UntilDone())
	require.ErrorIs(t, err, sl.ErrParked)
	require.ErrorContains(t, err, a.name)
	b.requireCounts(anyJob, sl.Counts{})
}

func TestAWorkerIsIdleOnlyIfAllItsSpacesAre(t *testing.T) {
	a, b := twoSpaces(t, 0)
	a.out(job(0)...)
	feed := func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
		if sl.SpaceOf(ctx) == b.name {
			return sl.Effects{}, nil
		}
		time.Sleep(300 * time.Millisecond)
		return sl.Effects{}, errors.Join(b.Out(b.ctx, job(1)), b.Wait(b.ctx, anyJob))
	}
	require.ErrorIs(t, a.Work(a.ctx, anyJob, feed, sl.WithSpaces(a.name, "absent")), sl.ErrNoSpace)
	err := a.Work(a.ctx, anyJob, feed, sl.WithSpaces(a.name, b.name), sl.WithSlots(2), sl.WithIdleLimit(50*time.Millisecond))
	require.ErrorContains(t, err, "no job came")
	a.requireCounts(anyJob, sl.Counts{})
}

func writeSpaceOfEach(ctx context.Context, jobs []*sl.BatchJob) error {
	for _, job := range jobs {
		job.Effects.Outs = []sl.Tuple{{"result", job.Tuple[1], sl.SpaceOf(ctx)}}
	}
	return nil
}

func TestOneWorkerRunsFullBatchesOfSeveralSpacesInSlotsOfTheirOwn(t *testing.T) {
	t.Parallel()
	for name, slots := range map[string]int{"one slot": 1, "four": 4} {
		t.Run(name, func(t *testing.T) {
			a, b := twoSpaces(t, 60)
			var busy [4]atomic.Bool
			var calls atomic.Int64
			require.NoError(t, a.WorkBatches(a.ctx, anyJob, 10, func(ctx context.Context, jobs []*sl.BatchJob) error {
				assert.False(t, busy[sl.SlotOf(ctx)].Swap(true))
				defer busy[sl.SlotOf(ctx)].Store(false)
				if calls.Add(1) == 1 {
					assert.Len(t, jobs, 10)
				}
				time.Sleep(time.Millisecond)
				return writeSpaceOfEach(ctx, jobs)
			}, sl.WithSpaces(a.name, b.name), sl.WithSlots(slots), sl.UntilDone()))
			for _, s := range []*space{a, b} {
				s.requireCounts(sl.Pattern{"result", sl.Int, s.name}, sl.Counts{Waiting: 60})
			}
		})
	}
}

func TestABatchDoesNotWaitInASlotThatAnotherSpaceCouldUse(t *testing.T) {
	a, b := twoSpaces(t, 0)
	worker := new(errgroup.Group)
	ctx, stop := context.WithCancel(a.ctx)
	worker.Go(func() error {
		return a.WorkBatches(ctx, anyJob, 2, writeSpaceOfEach, sl.WithSpaces(a.name, b.name), sl.WithBatchWait(time.Hour))
	})
	for id := range 3 { // The first may come before the other space has been found empty.
		a.out(job(id)...)
		require.Eventually(t, func() bool { counts, _ := a.Count(a.ctx, anyJob); return counts.Waiting == 0 }, time.Minute, time.Millisecond)
		for counts := (sl.Counts{}); int(counts.Waiting) <= id; counts, _ = a.Count(a.ctx, sl.Pattern{"result", sl.Int, a.name}) {
			b.out(job(id)...)
		}
		_, err := b.Cancel(b.ctx, anyJob)
		require.NoError(t, err)
	}
	stop()
	require.NoError(t, worker.Wait())
}
