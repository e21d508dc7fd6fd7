package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// startStages sends one job round and round between stages, as fast as it can go, while waits for all the stages begin.
// A wait that looked at one stage after another would find each of them empty.
func startStages(r *Run) (audit func()) {
	for _, l := range r.layouts("") {
		var round int64
		r.repeat(r.OpsPerSecond/4000, func() {
			round++
			circle(r, l, round)
			r.Add("jobs sent round a circle of stages", 1)
		})
	}
	return func() {}
}

func circle(r *Run, l layout, round int64) {
	const hops, stages = 12, 2
	job := func(stage int64) shardline.Tuple {
		key := round%50*stages + stage
		if l.kind == "directed" {
			return shardline.Tuple{fmt.Sprint("stage-", key), key, round, stage, "circling", l.kind, "job"}
		}
		return shardline.Tuple{l.first(key), key, round, stage, "circling", l.kind, "job"}
	}
	var patterns []shardline.Pattern
	for stage := range int64(stages) {
		p := shardline.Pattern(job(stage))
		p[1] = shardline.Int
		if l.kind == "open" {
			p[0] = shardline.Int
		}
		patterns = append(patterns, p)
	}
	c := pick(l.clients)
	c.out(job(0))
	var waiting sync.WaitGroup
	waits := make([]span, hops)
	var last span
	for hop := range int64(hops) {
		held, _ := c.claimStored(shardline.Pattern(job(hop % stages)))
		waiting.Go(func() {
			c, order := pick(l.clients), slices.Clone(patterns)
			rand.Shuffle(stages, func(i, j int) { order[i], order[j] = order[j], order[i] })
			pause(r.ctx, rand.N(3*time.Millisecond))
			waits[hop], _ = c.try(0, "wait", order, func(ctx context.Context) (any, error) { return nil, c.door.wait(ctx, order[0], order[1:]) })
		})
		var e effects
		if hop < hops-1 {
			e.outs = []shardline.Tuple{job((hop + 1) % stages)}
		}
		last = c.end("finish", held, e)
	}
	paid := c.owe("waits for", patterns)
	waiting.Wait()
	paid()
	for _, s := range waits {
		if s.end < last.call && r.ctx.Err() == nil {
			r.Violate(verdict.OneResult, "stages %s: a wait for %v ended during %v, before the last finish during %v", l.kind, patterns, s, last)
		}
	}
}
