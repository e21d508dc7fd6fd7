package bench

import (
	"context"

	"github.com/shardline/shardline"
)

// Wildcard compares open takes over all shards with directed takes from one. Each
// worker takes a tuple and writes a new one, which are two operations. The duration
// is split between four phases: a full and a nearly empty bag, directed and open.
type Wildcard struct {
	// Few is how many tuples the nearly empty bag holds.
	Few int
}

func (w Wildcard) check(*Config) error {
	if w.Few < 1 {
		return invalid("--few must be at least 1")
	}
	return nil
}

func (Wildcard) patterns() []shardline.Pattern {
	return []shardline.Pattern{itemPattern("directed"), itemPattern(shardline.Int)}
}

func (w Wildcard) run(ctx context.Context, b *bench) error {
	all, err := b.connectMany(ctx, b.Workers)
	if err != nil {
		return err
	}
	defer all.close()
	for _, fill := range []struct {
		name   string
		tuples int
	}{{"nearly_empty_", w.Few}, {"", 10_000 + 4*b.Workers}} {
		directed, err := cycleItems(ctx, b, all, fill.name+"directed_", "directed", fill.tuples)
		if err != nil {
			return err
		}
		open, err := cycleItems(ctx, b, all, fill.name, shardline.Int, fill.tuples)
		if err != nil {
			return err
		}
		b.report.setRatio(fill.name+"open_to_directed", open, directed)
	}
	return nil
}

// cycleItems runs one phase and reports it under prefix. The main phase has none.
func cycleItems(ctx context.Context, b *bench, all clients, prefix string, first any, tuples int) (opsPerSecond float64, err error) {
	bag := newItems(first, defaultPayloadBytes)
	if err := bag.fill(ctx, b.control, tuples); err != nil {
		return 0, err
	}
	var out, take latency
	p := &phase{duration: b.Duration / 4, rate: b.Rate / 2, main: prefix == ""}
	err = b.repeat(ctx, p, all, func(ctx context.Context, w *worker) error {
		if _, err := bag.take(ctx, w.Client); err != nil {
			return err
		}
		w.lap(&take)
		defer w.lap(&out)
		return bag.put(ctx, w.Client)
	})
	if err != nil {
		return 0, err
	}
	if p.main {
		b.report.setLatency("out", &out)
		b.report.setLatency("take", &take)
	}
	return b.report.setRate(prefix+"ops", 2*p.steps.Load(), p.elapsed), bag.verify(ctx, b)
}
