package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline"
)

// betweenShares is the form "shares" of an Overload. Two spaces with the shares 3 and 1 have as many callers, which
// together are Factor times those that fill a cluster. Each writes a tuple and takes it again, on any shard.
func (o Overload) betweenShares(ctx context.Context, b *bench) error {
	all, err := b.connectMany(ctx, b.Workers)
	if err != nil {
		return err
	}
	defer all.close()
	names, shares := [...]string{"larger", "smaller"}, [...]int{3, 1}
	for i, name := range names {
		if _, err := b.control.CreateSpace(ctx, name, nil); err != nil {
			return err
		}
		if _, err := b.control.SetSpace(ctx, name, shardline.SpaceSettings{Share: &shares[i]}); err != nil {
			return err
		}
	}
	callers := make(clients, max(int(o.Factor*busyJobs), len(names)))
	for i := range callers {
		callers[i] = all[i/len(names)%len(all)].Space(names[i%len(names)])
	}

	bag, p := newItems(shardline.Int, defaultPayloadBytes), &phase{duration: b.Duration, main: true}
	var done [len(names)]atomic.Int64
	err = b.repeat(ctx, p, callers, func(ctx context.Context, w *worker) error {
		item := bag.tuple(bag.newID())
		if err := w.Out(ctx, item); err != nil {
			return fmt.Errorf("out: %w", err)
		}
		taken, err := w.In(ctx, itemPattern(item[0]))
		if err != nil {
			return fmt.Errorf("in: %w", err)
		}
		if time.Since(p.start) < p.duration { // Afterwards, the space that is left has the cluster to itself.
			done[w.index%len(names)].Add(1)
		}
		return bag.record(taken.Int(1), taken.Text(2))
	})
	if err != nil {
		return err
	}
	for i, name := range names {
		b.report.setRate(name+"_share_pairs", done[i].Load(), p.duration)
	}
	b.report.setRatio("larger_to_smaller_share", float64(done[0].Load()), float64(done[1].Load()))
	return bag.taken.CheckEach(bag.written.Load())
}
