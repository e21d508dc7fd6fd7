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

// ranking is round after round in which a pattern has several matches, (name, round, score),
// behind tuples that do not match. An update changes the oldest match, so each round has one
// right result, in whichever order its concurrent requests take effect.
type ranking struct {
	run     *Run
	clients []*client
	name    string
	round   int64
}

func startOldest(r *Run) (audit func()) {
	const rankings, requestsPerRound, unmatched = 2, 10, 200
	for i := range rankings {
		k := &ranking{run: r, clients: withHTTP(r.plain), name: fmt.Sprint("ranking-", i)}
		k.out(make([]int64, unmatched)...)
		r.repeat(r.OpsPerSecond/10/rankings/requestsPerRound, func() {
			k.round++
			pick([]func(){k.addToEach, k.raiseTheOldest})()
			r.Add("rounds of updates with several matches", 1)
		})
	}
	return func() {}
}

func (k *ranking) rank(score int64) shardline.Tuple { return shardline.Tuple{k.name, k.round, score} }

func (k *ranking) anyRank() shardline.Pattern {
	return shardline.Pattern{k.name, k.round, shardline.Int}
}

func (k *ranking) out(scores ...int64) {
	var tuples []shardline.Tuple
	for _, score := range scores {
		tuples = append(tuples, k.rank(score))
	}
	c := pick(k.clients)
	c.insist("out many", tuples[0], func(ctx context.Context) (any, error) { return nil, c.door.out(ctx, tuples, "") })
}

// addToEach sends as many adds as there are matches, so each match must get one.
func (k *ranking) addToEach() {
	k.out(0, 10, 20)
	c := pick(k.clients)
	addOne := func() { c.update(update{kind: add, pattern: k.anyRank(), field: 2, delta: 1, initial: k.rank(-100)}) }
	atOnce(addOne, addOne, addOne)
	k.expect(1, 11, 21)
}

// raiseTheOldest has a finish's keep-best beat the oldest match, while newer ones arrive that it would lose to.
func (k *ranking) raiseTheOldest() {
	c, job := pick(k.clients), shardline.Tuple{k.name + "-job", k.round}
	c.out(job)
	k.out(1)
	held, _ := c.claimStored(shardline.Pattern(job))
	keep := update{kind: keepMax, pattern: k.anyRank(), field: 2, tuple: k.rank(50), initial: k.rank(0)}
	newer := func() {
		pause(k.run.ctx, rand.N(time.Millisecond))
		k.out(100)
	}
	atOnce(func() { c.settle("finish", held, effects{updates: []update{keep}}) }, newer, newer)
	k.expect(50, 100, 100)
}

func atOnce(steps ...func()) {
	var running sync.WaitGroup
	for _, step := range steps {
		running.Go(step)
	}
	running.Wait()
}

// expect takes all of the round's matches.
func (k *ranking) expect(want ...int64) {
	var scores []int64
	pick(k.clients).drain(k.anyRank(), func(t shardline.Tuple, _ span) { scores = append(scores, t[2].(int64)) })
	slices.Sort(scores)
	// In a wide bag, the keep-best may meet a newer match on another shard, and lose.
	metAnother := k.run.Wide && slices.Equal(scores, []int64{1, 100, 100})
	if !slices.Equal(scores, want) && !metAnother {
		k.run.Violate(verdict.Linearizable, "%s, round %d: an update passed over the oldest match, and left %v, not %v", k.name, k.round, scores, want)
	}
}
