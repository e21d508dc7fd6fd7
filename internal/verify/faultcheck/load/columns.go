package load

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// columned is a bag that is filled, scanned as a typed export does, and emptied. A shard
// keeps column blocks only until it needs one of their rows, so each scan gets new tuples.
type columned struct {
	layout
	run  *Run
	name string
	next int64
}

const blockTuples, mostBlocks = 16, 8

func startColumns(r *Run) (audit func()) {
	for _, layout := range r.layouts("columns") {
		b := &columned{layout: layout, run: r, name: "columns " + layout.kind}
		r.repeat(r.OpsPerSecond/2500, b.round)
	}
	return func() {}
}

func (b *columned) round() {
	written := b.fill()
	c, p := pick(b.clients), shardline.Pattern{b.anyFirst, shardline.Int, shardline.String, shardline.Int, shardline.Bool, shardline.Float, shardline.Bool}
	request := wire.Request{Columns: true, Max: pick([]uint32{0, blockTuples, 3 * blockTuples, blockTuples + 5})}
	var seen []int64
	during, err := c.try(0, "scan", p, c.inSteps("scan", p, func(ctx context.Context, step func()) (any, error) {
		for page, err := range pagesOf(ctx, c, p, 3, request) {
			if err != nil {
				return nil, err
			}
			seen = append(seen, page...)
			step()
		}
		return len(seen), nil
	}))
	if slices.Sort(seen); err == nil && !slices.Equal(seen, written) {
		b.run.Violate(verdict.Durable, "%s: a scan during %v gave %v for %v", b.name, during, seen, written)
	}
	pick(b.clients).cancel(p, len(written))
}

func (b *columned) fill() (numbers []int64) {
	for range 1 + rand.IntN(mostBlocks) {
		var block []shardline.Tuple
		for key := rand.Int64N(3); len(block) < blockTuples; b.next++ {
			block, numbers = append(block, shardline.Tuple{b.first(key), key, b.name, b.next, true, 0.5, true}), append(numbers, b.next)
		}
		pick(b.clients).outScheduled(block, schedule{})
	}
	return numbers
}
