package load

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// postponed is one round of delayed tuples, (name, number, payload), in a bag that no other round is using.
type postponed struct {
	run     *Run
	clients []*client
	name    string
	schedule
	// left are the numbers of the tuples that have yet to be seen.
	left map[int64]bool
	// None may show before earliest, and all are due at latest.
	sent, earliest, latest time.Duration
}

func startDelays(r *Run) (audit func()) {
	const owners = 8
	var names []string
	for i := range owners {
		var next int64
		name := fmt.Sprint("postponed-", i)
		names = append(names, name)
		r.repeat(r.OpsPerSecond/1000, func() {
			p := &postponed{run: r, clients: withHTTP(r.plain), name: name, left: map[int64]bool{}}
			p.schedule = schedule{priority: rand.IntN(priorities), delay: time.Duration(1+rand.IntN(pick([]int{50, 1500}))) * time.Millisecond}
			next = p.write(next)
			p.await()
			r.Add("rounds of delayed tuples", 1)
		})
	}
	return func() {
		for _, name := range names {
			if counts := r.plain[0].count(anyPostponed(name)); counts != (shardline.Counts{}) {
				r.Violate(verdict.Once, "%s: %+v are left after all were taken", name, counts)
			}
		}
	}
}

func anyPostponed(name string) shardline.Pattern {
	return shardline.Pattern{name, shardline.Int, shardline.Bytes}
}

// write delays tuples by an out, a finish, a release or a fail. It numbers them from first, up to next.
func (p *postponed) write(first int64) (next int64) {
	c, op := pick(p.clients), pick([]string{"out", "out", "finish", "finish", "release", "fail"})
	count := int64(1)
	if op == "out" || op == "finish" {
		count = pick([]int64{1, 2, 40})
	}
	var tuples []shardline.Tuple
	for id := first; id < first+count; id++ {
		tuples, p.left[id] = append(tuples, shardline.Tuple{p.name, id, bytes.Repeat(payload(id, 512), 2)}), true
	}
	p.sent = p.run.Now()
	switch op {
	case "out":
		c.outScheduled(tuples, p.schedule)
	case "finish":
		c.finishWith(p.name, effects{outs: tuples, schedule: p.schedule})
	default:
		c.outScheduled(tuples, schedule{priority: p.priority})
		held, _ := c.claimStored(anyPostponed(p.name))
		p.sent = c.end(op, held, effects{schedule: schedule{delay: p.delay}}).call
	}
	p.earliest, p.latest = p.sent+p.delay, p.run.Now()+p.delay
	return first + count
}

// await counts the tuples, and takes or cancels them while a wait watches.
func (p *postponed) await() {
	r, c, pattern := p.run, pick(p.clients), anyPostponed(p.name)
	var waiting sync.WaitGroup
	var waited span
	waiting.Go(func() {
		waited, _ = c.try(0, "wait", pattern, func(ctx context.Context) (any, error) { return nil, c.door.wait(ctx, pattern, nil) })
	})
	counts := pick(p.clients).count(pattern)
	if counts.Waiting+counts.Delayed != int64(len(p.left)) || counts.Claimed != counts.Delayed {
		r.Violate(verdict.Linearizable, "%s: %d tuples were delayed, but the count is %+v", p.name, len(p.left), counts)
	}
	if counts.Waiting > 0 {
		p.shown("count")
	}
	lastEnding := pick([]func() time.Duration{p.claim, p.claim, p.cancel})()
	paid := c.owe("wait", pattern)
	waiting.Wait()
	paid()
	if waited.end < lastEnding && r.ctx.Err() == nil {
		r.Violate(verdict.OneResult, "%s: a wait ended during %v, but work was left until %.6f", p.name, waited, lastEnding.Seconds())
	}
}

// shown notes that an answer has just shown a tuple as due.
func (p *postponed) shown(op string) {
	if now := p.run.Now(); now < p.earliest && p.run.ClocksRightSince(p.sent) {
		p.run.Violate(verdict.NotEarly, "%s: a %s saw a tuple %v after it was sent at %.6f with a delay of %v", p.name, op, now-p.sent, p.sent.Seconds(), p.delay)
	}
}

// claim blocks for the first tuple, and holds it until the rest are taken. It returns when that claim's finish was sent.
func (p *postponed) claim() time.Duration {
	c, pattern := pick(p.clients), anyPostponed(p.name)
	var held *claim
	c.insistAfter(p.latest-p.run.Now(), "claim", pattern, func(ctx context.Context) (_ any, err error) {
		held, err = c.door.claim(ctx, pattern, terms{lease: time.Hour, detached: true})
		return nil, err
	})
	p.shown("claim")
	p.took(held.tuple)
	if held.priority != p.priority {
		p.run.Violate(verdict.InOrder, "%s: a tuple of priority %d fell due with %d", p.name, p.priority, held.priority)
	}
	for len(p.left) > 0 {
		var tuples []shardline.Tuple
		c.insistAfter(p.latest-p.run.Now(), "in", pattern, func(ctx context.Context) (_ any, err error) {
			tuples, err = c.door.match(ctx, "in", pattern, 100, "")
			return len(tuples), err
		})
		for _, t := range tuples {
			p.took(t)
		}
	}
	return c.end("finish", held, effects{}).call
}

func (p *postponed) took(t shardline.Tuple) {
	if !p.left[t.Int(1)] {
		p.run.Violate(verdict.Once, "%s: tuple %d fell due twice, or after it was cancelled", p.name, t.Int(1))
	}
	delete(p.left, t.Int(1))
}

// cancel mostly races with the tuples' falling due. It returns when it began.
func (p *postponed) cancel() (began time.Duration) {
	if !oneIn(4) {
		pause(p.run.ctx, p.latest-p.run.Now()+rand.N(40*time.Millisecond))
	}
	began = p.run.Now()
	if removed := pick(p.clients).cancel(anyPostponed(p.name), len(p.left)); removed != len(p.left) {
		p.run.Violate(verdict.Linearizable, "%s: a cancel from %.6f on removed %d of %d delayed tuples", p.name, began.Seconds(), removed, len(p.left))
	}
	return began
}
