package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
)

// Storm measures what blocked takes cost a writer. Half the duration goes to a
// baseline, and half to the run with every worker waiting. One out is one operation.
type Storm struct {
	// Mode is "directed" or "open", where all wait on one pattern and the baseline has
	// 50 waiting, or "distinct", where each waits on its own and the baseline has none.
	Mode string
	// Writers is how many outs are in flight.
	Writers int
}

const baselineWaiters = 50

func (s Storm) check(*Config) error {
	switch {
	case s.Mode != "directed" && s.Mode != "open" && s.Mode != "distinct":
		return invalid("--mode is directed, open or distinct, not %q", s.Mode)
	case s.Writers < 1:
		return invalid("--writers must be at least 1")
	}
	return nil
}

func (s Storm) first() any {
	if s.Mode == "open" {
		return shardline.Int
	}
	return "storm"
}

func (s Storm) patterns() []shardline.Pattern { return []shardline.Pattern{itemPattern(s.first())} }

// stormPhase is the writers' side of one half of the run.
type stormPhase struct {
	phase
	bag   *items
	times latency
}

func (s Storm) run(ctx context.Context, b *bench) error {
	writers, err := b.connectMany(ctx, s.Writers)
	if err != nil {
		return err
	}
	defer writers.close()
	measure, name, few := wakeOneAtATime, "wake", baselineWaiters
	if s.Mode == "distinct" {
		measure, name, few = writePastWaiters, "out", 0
	}
	var medians, costs [2]float64
	for i, waiters := range []int{few, b.Workers} {
		p := &stormPhase{phase: phase{duration: b.Duration / 2, rate: b.Rate, main: i == 1}, bag: newItems(s.first(), defaultPayloadBytes)}
		if err := measure(ctx, b, p, writers, waiters); err != nil {
			return err
		}
		if err := p.bag.verify(ctx, b); err != nil {
			return err
		}
		medians[i] = float64(p.times.merged().ValueAtPercentile(50))
		costs[i] = float64(p.serverCPU.Microseconds()) / float64(max(p.steps.Load(), 1))
		if !p.main {
			b.report.setRate("baseline_ops", p.steps.Load(), p.elapsed)
			continue
		}
		b.report.setRate("ops", p.steps.Load(), p.elapsed)
		b.report.setLatency(name, &p.times)
	}
	b.report.setRatio(name+"_p50_to_baseline", medians[1], medians[0])
	b.report.setRatio("server_cpu_per_out_to_baseline", costs[1], costs[0])
	return nil
}

// waiters are takes that block until the run gives each a tuple.
type waiters struct {
	clients clients
	group   *errgroup.Group
	cancel  context.CancelFunc
}

// startWaiters runs wait count times over connections clients, and returns once they
// have had time to block, with a context that ends if one fails.
func (b *bench) startWaiters(ctx context.Context, count, connections int,
	wait func(ctx context.Context, client *shardline.Client, index int) error,
) (*waiters, context.Context, error) {
	all, err := b.connectMany(ctx, connections)
	if err != nil {
		return nil, nil, err
	}
	w := &waiters{clients: all}
	ctx, w.cancel = context.WithTimeout(ctx, b.Duration+b.MaxWait)
	w.group, ctx = errgroup.WithContext(ctx)
	for i := range count {
		w.group.Go(func() error { return wait(ctx, all[i%connections], i) })
	}
	pace.Sleep(ctx, 200*time.Millisecond+time.Duration(count)*30*time.Microsecond)
	return w, ctx, nil
}

// end waits for the waiters, or stops them if the run has failed with err.
func (w *waiters) end(err error) error {
	defer w.clients.close()
	defer w.cancel()
	if err != nil {
		w.group.Go(func() error { return err }) // an earlier failure of a waiter is the cause
	}
	return w.group.Wait()
}

// wakeOneAtATime times each out until the take that it wakes has returned.
func wakeOneAtATime(outer context.Context, b *bench, p *stormPhase, writers clients, count int) error {
	var woken sync.Map // an item's ID → the channel of its writer; an item with none ends its taker
	w, ctx, err := b.startWaiters(outer, count, count, func(ctx context.Context, client *shardline.Client, _ int) error {
		for {
			id, err := p.bag.take(ctx, client)
			writer, timed := woken.LoadAndDelete(id)
			if err != nil || !timed {
				return err
			}
			close(writer.(chan struct{}))
		}
	})
	if err != nil {
		return err
	}
	return w.end(b.countWakeUps(ctx, &p.phase, func() error {
		return b.repeat(ctx, &p.phase, writers, func(ctx context.Context, w *worker) error {
			id, taken := p.bag.newID(), make(chan struct{})
			woken.Store(id, taken)
			if err := w.Out(ctx, p.bag.tuple(id)); err != nil {
				return fmt.Errorf("out: %w", err)
			}
			select {
			case <-taken:
				w.lap(&p.times)
				return nil
			case <-ctx.Done():
				return fmt.Errorf("no waiter was woken for item %d: %w", id, ctx.Err())
			}
		})
	}, func() error { return p.bag.fill(ctx, b.control, count) }))
}

// countWakeUps reports the servers' count of wake-ups during measure, and then calls release.
func (b *bench) countWakeUps(ctx context.Context, p *phase, measure, release func() error) error {
	before, err := b.control.Bags(ctx)
	if err != nil {
		return err
	}
	if err := measure(); err != nil {
		return err
	}
	after, err := b.control.Bags(ctx)
	if err != nil {
		return err
	}
	// A new leader counts from zero, which would make the figure too good.
	if outs := p.steps.Load(); p.main && after.Inserts >= before.Inserts+uint64(outs) {
		b.report.setRatio("wake_ups_per_out", float64(after.WakeUps)-float64(before.WakeUps), float64(outs))
	}
	return release()
}

// waitersPerConnection lets one process hold more waiters than it may have sockets.
const waitersPerConnection = 1000

// writePastWaiters times outs into a bag whose waiters all want other tuples.
func writePastWaiters(outer context.Context, b *bench, p *stormPhase, writers clients, count int) error {
	awaited := func(index int) int64 { return int64(-1 - index) }
	connections := (count + waitersPerConnection - 1) / waitersPerConnection
	w, ctx, err := b.startWaiters(outer, count, connections, func(ctx context.Context, client *shardline.Client, index int) error {
		t, err := client.In(ctx, shardline.Pattern{"storm", awaited(index), shardline.String})
		if err != nil {
			return fmt.Errorf("in: %w", err)
		}
		return p.bag.checkPayload(awaited(index), t.Text(2))
	})
	if err != nil {
		return err
	}
	return w.end(b.countWakeUps(ctx, &p.phase, func() error {
		return b.repeat(ctx, &p.phase, writers, func(ctx context.Context, w *worker) error {
			defer w.lap(&p.times)
			return p.bag.put(ctx, w.Client)
		})
	}, func() error {
		return p.bag.write(ctx, b.control, count, awaited)
	}))
}
