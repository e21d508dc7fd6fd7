package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/bench/ledger"
)

// Hot has every worker add 1 to one counter. Each addition is one operation.
type Hot struct {
	// Mode is "update", or "take" to take the counter and put it back.
	Mode string
	// Beside is how many more workers write and take other tuples on the counter's
	// shard, first alone for half the duration and then beside the hot tuple.
	Beside int
}

var counterPattern = shardline.Pattern{"counter", shardline.Int}

func (h Hot) check(*Config) error {
	switch {
	case h.Mode != "update" && h.Mode != "take":
		return invalid("--mode is update or take, not %q", h.Mode)
	case h.Beside < 0:
		return invalid("--beside cannot be negative")
	}
	return nil
}

func (h Hot) patterns() []shardline.Pattern {
	if h.Beside > 0 {
		return []shardline.Pattern{counterPattern, itemPattern(shardline.Int)}
	}
	return []shardline.Pattern{counterPattern}
}

// hotRun checks that each value of the counter is seen by exactly one addition.
type hotRun struct {
	seen  ledger.Ledger
	waits latency
	// arrivals numbers the takes as they start, and overtaken is the most that any was
	// served behind its number.
	arrivals, overtaken atomic.Int64
	workers             int64
}

func (h Hot) run(ctx context.Context, b *bench) error {
	all, err := b.connectMany(ctx, b.Workers+h.Beside)
	if err != nil {
		return err
	}
	defer all.close()
	if err := b.control.Out(ctx, shardline.Tuple{"counter", 0}); err != nil {
		return err
	}
	r := &hotRun{workers: int64(b.Workers)}
	step := r.update
	if h.Mode == "take" {
		step = r.takeAndPutBack
	}
	p := &phase{duration: b.Duration, rate: b.Rate, main: true}
	heat := func(ctx context.Context) error { return b.repeat(ctx, p, all[:b.Workers], step) }
	if h.Beside > 0 {
		err = workBeside(ctx, b, all[b.Workers:], heat)
	} else {
		err = heat(ctx)
	}
	if err != nil {
		return err
	}
	steps := p.steps.Load()
	b.report.setRate("ops", steps, p.elapsed)
	b.report.setLatency("op", &r.waits)
	if h.Mode == "take" {
		b.report["max_overtaken"] = r.overtaken.Load()
	}
	left, err := b.control.InpMany(ctx, counterPattern, 2)
	if err == nil && (len(left) != 1 || left[0].Int(1) != steps) {
		err = fmt.Errorf("the counter is %v after %d additions", left, steps)
	}
	return cmp.Or(err, r.seen.CheckEach(steps))
}

var increment = shardline.Add(counterPattern, 1, 1)

func (r *hotRun) update(ctx context.Context, w *worker) error {
	t, _, err := w.Update(ctx, increment)
	if err != nil {
		return fmt.Errorf("update: %w", err)
	}
	w.lap(&r.waits)
	return r.seen.Mark(t.Int(1)-1, 1)
}

func (r *hotRun) takeAndPutBack(ctx context.Context, w *worker) error {
	arrival := r.arrivals.Add(1) - 1
	t, err := w.In(ctx, counterPattern)
	if err != nil {
		return fmt.Errorf("in: %w", err)
	}
	// The first takes all start at once, so they have no order. Only the counter's holder is here.
	if behind := t.Int(1) - arrival; arrival >= r.workers && behind > r.overtaken.Load() {
		r.overtaken.Store(behind)
	}
	if err := w.Out(ctx, shardline.Tuple{"counter", t.Int(1) + 1}); err != nil {
		return fmt.Errorf("out: %w", err)
	}
	w.lap(&r.waits)
	return r.seen.Mark(t.Int(1), 1)
}

// workBeside measures other work on the counter's shard, alone and while heat runs.
func workBeside(ctx context.Context, b *bench, others clients, heat func(context.Context) error) error {
	first, err := firstFieldBesideCounter(ctx, b)
	if err != nil {
		return err
	}
	bag := newItems(first, defaultPayloadBytes)
	step := func(ctx context.Context, w *worker) error {
		if err := bag.put(ctx, w.Client); err != nil {
			return err
		}
		_, err := bag.take(ctx, w.Client)
		return err
	}
	alone, beside := &phase{duration: b.Duration / 2}, &phase{duration: b.Duration}
	if err := b.repeat(ctx, alone, others, step); err != nil {
		return err
	}
	group, both := errgroup.WithContext(ctx)
	group.Go(func() error { return heat(both) })
	group.Go(func() error { return b.repeat(both, beside, others, step) })
	if err := group.Wait(); err != nil {
		return err
	}
	b.report.setRatio("other_beside_to_alone",
		b.report.setRate("other_beside_ops", 2*beside.steps.Load(), beside.elapsed),
		b.report.setRate("other_alone_ops", 2*alone.steps.Load(), alone.elapsed))
	return bag.verify(ctx, b)
}

// firstFieldBesideCounter finds a first field that puts items on the counter's shard.
func firstFieldBesideCounter(ctx context.Context, b *bench) (int64, error) {
	status, err := b.control.Status(ctx)
	if err != nil {
		return 0, err
	}
	spaces, err := b.control.Spaces(ctx)
	at := slices.IndexFunc(spaces, func(s shardline.SpaceInfo) bool { return s.Name == cmp.Or(b.Space, admin.DefaultSpace) })
	if at < 0 {
		return 0, cmp.Or(err, shardline.ErrNoSpace)
	}
	placement := tuple.Placement{Space: spaces[at].ID, Shards: uint32(len(status.Shards)), Keys: spaces[at].Keys, SplitsNumbers: !spaces[at].JoinsNumbers}
	shardOf := func(p shardline.Pattern) uint32 {
		encoded, _ := tuple.Append(nil, p...) // both patterns are valid
		shards, _ := placement.Candidates(tuple.MustParsePattern(encoded))
		return shards[0]
	}
	first := int64(0)
	for shardOf(itemPattern(first)) != shardOf(counterPattern) {
		first++
	}
	return first, nil
}
