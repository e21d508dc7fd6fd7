package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

const jobRate, rateWindow, ratedJobs = 20, 10 * time.Second, 24

// ratedBag has a rate and requires a tag. Each finish makes a new job, so its workers always want more than the rate allows.
type ratedBag struct {
	*Run
	pattern shardline.Pattern
	mu      sync.Mutex
	starts  []time.Duration
}

// startRates has a narrow bag and a wide one, each with two workers of its tag and one of another. They are seldom paused for a while.
func startRates(r *Run) (audit func()) {
	owner, drop := r.ownSpace("rates", nil)
	working, stop := context.WithCancel(r.ctx)
	var workers sync.WaitGroup
	var bags []*ratedBag
	for _, width := range []shardline.Width{shardline.Ordered, shardline.Wide} {
		b := &ratedBag{Run: r, pattern: shardline.Pattern{string(width), shardline.Int}}
		bags = append(bags, b)
		owner.insist("set bag", b.pattern, func(ctx context.Context) (any, error) {
			return owner.SetBag(ctx, b.pattern, shardline.BagSettings{Width: width, Rate: jobRate, RequireTag: new("new")})
		})
		for i := range ratedJobs {
			owner.out(shardline.Tuple{string(width), i})
		}
		for _, tag := range []string{"new", "new", "old"} {
			workers.Go(func() { b.work(working, pick(r.plain).in(owner.space), tag) })
		}
		r.repeat(0.03, func() {
			owner.insist("pause", b.pattern, func(ctx context.Context) (any, error) { return owner.PauseFor(ctx, b.pattern, time.Second) })
		})
	}
	return func() {
		for _, b := range bags {
			b.awaitStart(owner)
		}
		stop()
		workers.Wait()
		drop()
	}
}

func (b *ratedBag) work(ctx context.Context, c *client, tag string) {
	handle := func(_ context.Context, job shardline.Tuple) (shardline.Effects, error) {
		if b.noteStart(); tag != "new" {
			b.Violate(verdict.RightTag, "client %d ran %v with the tag %s", c.number, job, tag)
		}
		return shardline.Effects{Outs: []shardline.Tuple{job}}, nil
	}
	err := c.Work(ctx, b.pattern, handle, shardline.WithTag(tag), shardline.WithSlots(3), shardline.WithLease(lease),
		shardline.WithTries(claimTries), shardline.WithSecondCopies(), shardline.WithPriority(rand.IntN(2)))
	if ctx.Err() == nil {
		b.Violate(verdict.NoFailure, "a loop of %v ended with: %v", b.pattern, err)
	}
}

func (b *ratedBag) noteStart() {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := b.Now()
	b.starts = append(b.starts, now)
	if first, _ := slices.BinarySearch(b.starts, now-rateWindow); len(b.starts)-first > jobRate*105/10 {
		b.Violate(verdict.WithinRate, "%d jobs of %v started in the 10 s up to %v, at a rate of %d", len(b.starts)-first, b.pattern, now, jobRate)
	}
	b.Add("jobs started under a rate", 1)
}

// awaitStart fails if a pause or a lost permit has stopped the bag for good.
func (b *ratedBag) awaitStart(c *client) {
	started := func() int {
		b.mu.Lock()
		defer b.mu.Unlock()
		return len(b.starts)
	}
	defer c.oweAfter(time.Second, "start under a rate", b.pattern)()
	for before := started(); started() == before && b.ctx.Err() == nil; {
		pause(b.ctx, 50*time.Millisecond)
	}
}
