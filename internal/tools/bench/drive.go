package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
)

// phase is one timed stretch of load.
type phase struct {
	duration time.Duration
	// rate is steps per second on a fixed schedule, or 0 for back to back.
	rate float64
	// main marks the phase that the fault strikes and whose use of the machine is reported.
	main bool

	start   time.Time
	tickets atomic.Int64
	// nodeBack is when, since start, the struck node returned.
	nodeBack    atomic.Int64
	stallsAfter latency

	// These are the outcome. elapsed lasts until the last step has ended.
	elapsed   time.Duration
	serverCPU time.Duration
	steps     atomic.Int64
}

// worker is one connection's view of a phase.
type worker struct {
	*shardline.Client
	index int
	phase *phase
	// since is when the current request was due, from the phase's start.
	since time.Duration
}

// next waits until the worker's next step is due, and reports false once the phase is over.
func (w *worker) next(ctx context.Context) bool {
	p := w.phase
	if p.rate == 0 {
		w.since = time.Since(p.start)
		return w.since < p.duration && ctx.Err() == nil
	}
	// A step is timed from when it was due, so a stall counts against every step that it delays.
	w.since = time.Duration(float64(p.tickets.Add(1)-1) / p.rate * float64(time.Second))
	return w.since < p.duration && pace.Sleep(ctx, w.since-time.Since(p.start))
}

// lap records the request that has just ended. The next one is due now.
func (w *worker) lap(into *latency) time.Duration {
	now := time.Since(w.phase.start)
	took := now - w.since
	into.record(w.index, took)
	if back := w.phase.nodeBack.Load(); back != 0 && w.since >= time.Duration(back) {
		w.phase.stallsAfter.record(w.index, took)
	}
	w.since = now
	return took
}

// repeat drives a phase in which every worker repeats step.
func (b *bench) repeat(ctx context.Context, p *phase, all clients, step func(context.Context, *worker) error) error {
	return b.drive(ctx, p, all, func(ctx context.Context, w *worker) error {
		steps := int64(0)
		for ; w.next(ctx); steps++ {
			if err := step(ctx, w); err != nil {
				return err
			}
		}
		p.steps.Add(steps)
		return ctx.Err()
	})
}

// drive runs loop once for each client, and times the phase until the last has ended.
func (b *bench) drive(ctx context.Context, p *phase, all clients, loop func(context.Context, *worker) error) error {
	ctx, cancel := context.WithTimeout(ctx, p.duration+b.MaxWait)
	defer cancel()
	before := b.measureUsage(ctx)
	p.start = time.Now()
	group, ctx := errgroup.WithContext(ctx)
	if p.main && b.Fault.Kind != "" {
		group.Go(func() error { return b.strike(ctx, p) })
	}
	var after usage
	group.Go(func() error {
		workers, ctx := errgroup.WithContext(ctx)
		for i, client := range all {
			workers.Go(func() error {
				// Workers that shared a context would all lock its channel on every call.
				ctx, cancel := context.WithCancel(ctx)
				defer cancel()
				return loop(ctx, &worker{Client: client, index: i, phase: p})
			})
		}
		err := workers.Wait()
		p.elapsed = max(time.Since(p.start), p.duration)
		return err
	})
	group.Go(func() error {
		pace.Sleep(ctx, p.duration)
		after = b.measureUsage(ctx)
		return nil
	})
	if err := group.Wait(); err != nil {
		return fmt.Errorf("after %.1f s: %w", time.Since(p.start).Seconds(), err)
	}
	b.reportUsage(p, before, after)
	return nil
}
