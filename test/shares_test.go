package test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
