package bench

import (
	"context"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
)

// Idle measures what a cluster uses while every worker is blocked, and then wakes them all.
type Idle struct{}

// pingsSettle is how long blocked clients take to slow their pings down.
const pingsSettle = 8 * time.Second

func (Idle) check(*Config) error { return nil }

func (Idle) patterns() []shardline.Pattern { return []shardline.Pattern{itemPattern("item")} }

func (Idle) run(outer context.Context, b *bench) error {
	bag := newItems("item", defaultPayloadBytes)
	w, ctx, err := b.startWaiters(outer, b.Workers, b.Workers, func(ctx context.Context, client *shardline.Client, _ int) error {
		_, err := bag.take(ctx, client)
		return err
	})
	if err != nil {
		return err
	}
	pace.Sleep(ctx, min(pingsSettle, b.Duration))
	err = b.drive(ctx, &phase{duration: b.Duration, main: true}, nil, nil)
	start := time.Now()
	if err == nil {
		err = bag.fill(ctx, b.control, b.Workers)
	}
	if err := w.end(err); err != nil {
		return err
	}
	b.report.setRate("ops", int64(b.Workers), time.Since(start))
	return bag.verify(outer, b)
}
