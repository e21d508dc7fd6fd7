package bench

import (
	"context"
	"fmt"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// Single has each worker write one tuple and take one. Each is one operation.
type Single struct {
	// Size is the payload in bytes.
	Size int
	// Read adds a read between the two.
	Read bool
}

// itemOverheadBytes is more than an item's other fields take.
const itemOverheadBytes = 32

func (s Single) check(*Config) error {
	if s.Size < 0 || s.Size > limits.TupleBytes {
		return invalid("--size must be between 0 and %d", limits.TupleBytes)
	}
	return nil
}

func (Single) patterns() []shardline.Pattern { return []shardline.Pattern{itemPattern("item")} }

func (s Single) run(ctx context.Context, b *bench) error {
	all, err := b.connectMany(ctx, b.Workers)
	if err != nil {
		return err
	}
	defer all.close()
	opsPerStep := int64(2)
	if s.Read {
		opsPerStep++
	}
	bag := newItems("item", min(s.Size, limits.TupleBytes-itemOverheadBytes))
	var out, read, take latency
	p := &phase{duration: b.Duration, rate: b.Rate / float64(opsPerStep), main: true}
	err = b.repeat(ctx, p, all, func(ctx context.Context, w *worker) error {
		if err := bag.put(ctx, w.Client); err != nil {
			return err
		}
		w.lap(&out)
		if s.Read {
			t, err := w.Rd(ctx, bag.pattern)
			if err == nil {
				err = bag.checkPayload(t.Int(1), t.Text(2))
			}
			if err != nil {
				return fmt.Errorf("rd: %w", err)
			}
			w.lap(&read)
		}
		_, err := bag.take(ctx, w.Client)
		w.lap(&take)
		return err
	})
	if err != nil {
		return err
	}
	rate := b.report.setRate("ops", p.steps.Load()*opsPerStep, p.elapsed)
	b.report.setFloat("payload_mib_per_s", rate*float64(bag.size)/(1<<20))
	b.report.setLatency("out", &out)
	b.report.setLatency("take", &take)
	if s.Read {
		b.report.setLatency("read", &read)
	}
	return bag.verify(ctx, b)
}
