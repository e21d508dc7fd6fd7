package bench

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/sys/pace"
)

// besideLargeWriters is the form "large" of an Overload. It times small requests alone, and then while
// one connection keeps Factor outs of the largest tuples in flight.
func (o Overload) besideLargeWriters(ctx context.Context, b *bench) error {
	all, err := b.connectMany(ctx, 2)
	if err != nil {
		return err
	}
	defer all.close()
	timeSmall := func(d time.Duration, into *latency) (err error) {
		for start := time.Now(); err == nil && time.Since(start) < d && pace.Sleep(ctx, lightPause); {
			err = outAndIn(ctx, all[0], func(request func() error) error {
				began := time.Now()
				err := request()
				into.record(0, time.Since(began))
				return err
			})
		}
		return err
	}
	var alone, beside latency
	if err := timeSmall(min(b.Duration, 5*time.Second), &alone); err != nil {
		return err
	}

	bag := newItems("item", limits.TupleBytes-itemOverheadBytes)
	writers := make(clients, max(int(o.Factor), 1))
	for i := range writers {
		writers[i] = all[1]
	}
	p := &phase{duration: b.Duration, main: true}
	var small errgroup.Group
	small.Go(func() error { return timeSmall(b.Duration, &beside) })
	err = b.repeat(ctx, p, writers, func(ctx context.Context, w *worker) error { return bag.put(ctx, w.Client) })
	if err := errors.Join(err, small.Wait()); err != nil {
		return err
	}
	b.report.setRate("large_mib", p.steps.Load()*limits.TupleBytes>>20, p.elapsed)
	b.report.setLatency("small_alone", &alone)
	b.report.setLatency("small_beside", &beside)
	b.report.setRatio("small_p99_times", float64(beside.percentile(99)), float64(alone.percentile(99)))
	return bag.verify(ctx, b)
}
