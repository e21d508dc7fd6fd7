package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// podium is a bag of (name, score) that keeps its lowest scores. They get better with time, and none is used twice.
type podium struct {
	run     *Run
	clients []*client
	name    string
	serial  atomic.Int64

	mu sync.Mutex
	// best are the lowest that have been confirmed.
	best []int64
}

const podiumSize = 200

func startBest(r *Run) (audit func()) {
	var audits []func()
	for _, width := range []shardline.Width{shardline.Auto, shardline.Wide} {
		p := &podium{run: r, clients: withHTTP(r.plain), name: fmt.Sprint("podium-", width)}
		c, settings := pick(r.plain), shardline.BagSettings{Width: width, Keep: podiumSize, Lowest: true}
		c.insist("set bag", p.pattern(), func(ctx context.Context) (any, error) { return c.SetBag(ctx, p.pattern(), settings) })
		r.repeat(r.OpsPerSecond/200, p.write)
		r.repeat(r.OpsPerSecond/200, p.write)
		r.repeat(r.OpsPerSecond/400, p.checkTop)
		audits = append(audits, p.checkTop, p.checkSize)
	}
	return func() { atOnce(audits...) }
}

func (p *podium) pattern() shardline.Pattern { return shardline.Pattern{p.name, shardline.Int} }

func bestOf(scores ...[]int64) []int64 {
	sorted := slices.Compact(slices.Sorted(slices.Values(slices.Concat(scores...))))
	return sorted[:min(len(sorted), podiumSize)]
}

func (p *podium) write() {
	var scores []int64
	var tuples []shardline.Tuple
	for range 1 + rand.IntN(40) {
		serial := p.serial.Add(1)
		score := (rand.Int64N(20*podiumSize)-serial)<<28 | serial
		scores, tuples = append(scores, score), append(tuples, shardline.Tuple{p.name, score})
	}
	if c, job := pick(p.clients), (shardline.Tuple{p.name + "-job", scores[0]}); oneIn(3) {
		c.out(job)
		held, _ := c.claimStored(shardline.Pattern(job))
		if _, accepted := c.settle("finish", held, effects{outs: tuples}); !accepted {
			return
		}
	} else {
		c.insist("out many", tuples, func(ctx context.Context) (any, error) { return nil, c.door.out(ctx, tuples, "") })
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.best = bestOf(p.best, scores)
}

// checkTop wants the best of the scores that were confirmed before it, together with any that it gets.
func (p *podium) checkTop() {
	p.mu.Lock()
	before := p.best
	p.mu.Unlock()
	var got []int64
	c := pick(p.run.plain)
	when, answered := c.read("top", p.pattern(), func(ctx context.Context) (any, error) {
		tuples, err := c.Top(ctx, p.pattern(), shardline.Ranking{Field: 1, Max: podiumSize, Lowest: true})
		got = nil
		for _, t := range tuples {
			got = append(got, t[1].(int64))
		}
		return got, err
	})
	if want := bestOf(before, got); answered && !slices.Equal(got, want) {
		p.run.Violate(verdict.Linearizable, "%s has lost one of its best: a top at %v gave %v, not %v", p.name, when, got, want)
	}
	p.run.Add("tops of capped bags", 1)
}

func (p *podium) checkSize() {
	if left := pick(p.run.plain).count(p.pattern()).Waiting; left > int64(podiumSize*p.run.shards) {
		p.run.Violate(verdict.NoLeftovers, "%s keeps %d tuples", p.name, left)
	}
}
