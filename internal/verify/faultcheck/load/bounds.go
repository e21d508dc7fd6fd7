package load

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// startBounds blocks takers on ranges that touch, and then writes a score on each bound, among scores that are
// in no range. Each taker must wake with the one score that is its own.
func startBounds(r *Run) (audit func()) {
	for _, l := range r.layouts("bounds") {
		var round int64
		r.repeat(r.OpsPerSecond/1000, func() {
			round++
			wakeByRanges(r, l, round)
			r.Add("rounds of blocked ranges", 1)
		})
	}
	return func() {}
}

func wakeByRanges(r *Run, l layout, round int64) {
	const takers, score = 6, 3
	pattern := func(scores any) shardline.Pattern { return shardline.Pattern{l.anyFirst, shardline.Int, round, scores} }
	scored := func(score float64) shardline.Tuple {
		key := rand.Int64N(20)
		return shardline.Tuple{l.first(key), key, round, score}
	}
	atLow := oneIn(2)
	tuples := []shardline.Tuple{scored(math.NaN()), scored(-0.5), scored(takers + 0.5)}
	strays := len(tuples)
	var taking sync.WaitGroup
	for i := range takers {
		own := interval{shardline.Float, float64(i), float64(i + 1), !atLow, atLow}
		want := own.high
		if atLow {
			want = own.low
		}
		tuples = append(tuples, scored(want))
		taking.Go(func() {
			var f found
			for c := pick(l.clients); f.Tuple == nil; {
				_, _ = c.try(0, "in", pattern(own), func(ctx context.Context) (any, error) {
					return f.matched(c.door.match(ctx, "in", pattern(own), 0, ""))
				})
			}
			if f.Float(score) != want {
				r.Violate(verdict.Linearizable, "bounds %s: a take of %v got %v", l.kind, pattern(own), f.Tuple)
			}
		})
	}
	pause(r.loading, rand.N(50*time.Millisecond))
	rand.Shuffle(len(tuples), func(i, j int) { tuples[i], tuples[j] = tuples[j], tuples[i] })
	c, cut := pick(l.clients), 1+rand.IntN(len(tuples)-1)
	c.outScheduled(tuples[:cut], schedule{priority: rand.IntN(2)})
	c.outScheduled(tuples[cut:], schedule{priority: rand.IntN(2)})
	paid := c.owe("blocked takes by range of", pattern(shardline.Float))
	taking.Wait()
	paid()
	if left := c.cancel(pattern(shardline.Float), strays); left != strays {
		r.Violate(verdict.Linearizable, "bounds %s: round %d left %d tuples, not %d", l.kind, round, left, strays)
	}
}
