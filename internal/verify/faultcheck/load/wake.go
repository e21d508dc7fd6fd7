package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// startWake runs rounds that each have a pattern of their own, so that no later
// tuple can hide a lost wake-up, and no other taker a cancel that did not hold.
func startWake(r *Run) (audit func()) {
	var rounds atomic.Int64
	newRound := func() round { return round{r, rounds.Add(1), oneIn(2)} }
	const sleepers, racers = 24, 24
	for range sleepers {
		r.repeat(r.OpsPerSecond/100/sleepers, func() { newRound().wakeAll() })
	}
	for range racers {
		r.repeat(r.OpsPerSecond/30/racers, func() { newRound().raceCancel() })
	}
	return func() {}
}

type round struct {
	*Run
	number int64
	open   bool
}

// tuple is the n'th of the round. With an open pattern, each is on a shard of its own.
func (r round) tuple(n int64) shardline.Tuple {
	if r.open {
		return shardline.Tuple{(r.number + n) % 97, "wake", r.number, n}
	}
	return shardline.Tuple{r.number % 97, "wake", r.number, n}
}

func (r round) pattern() shardline.Pattern {
	if r.open {
		return shardline.Pattern{shardline.Int, "wake", r.number, shardline.Int}
	}
	return shardline.Pattern{r.number % 97, "wake", r.number, shardline.Int}
}

// wakeAll blocks some readers or takers, for long enough to span a fault, and then
// gives them just enough tuples.
func (r round) wakeAll() {
	waiters, reading := 1+rand.Int64N(3), oneIn(3)
	var woken sync.WaitGroup
	var received atomic.Uint64 // a bit for each tuple
	for range waiters {
		woken.Go(func() {
			c, op, wait := pick(r.plain), "in", (*shardline.Client).In
			if reading {
				op, wait = "rd", (*shardline.Client).Rd
			}
			var f found
			for f.Tuple == nil {
				_, _ = c.try(0, op, r.pattern(), func(ctx context.Context) (any, error) { return f.waited(wait(c.Client, ctx, r.pattern())) })
			}
			if bit := uint64(1) << f.Tuple[3].(int64); received.Or(bit)&bit != 0 && !reading {
				r.Violate(verdict.Once, "wake: two takers got %v", f.Tuple)
			}
		})
	}
	pause(r.loading, rand.N(2*time.Second)/time.Duration(1+rand.IntN(10)))
	if reading {
		waiters = 1
	}
	for n := range waiters {
		pick(r.plain).out(r.tuple(n))
	}
	paid := r.stalls.Owe(func() string { return fmt.Sprint("a blocked request with a match for ", r.pattern()) })
	woken.Wait()
	paid()
	r.Add("rounds of wake-ups", 1)
	if t, s := pick(r.plain).inp(r.pattern()); reading && t == nil {
		r.Violate(verdict.Durable, "wake: %v was only read, but a take during %v found none", r.tuple(0), s)
	} else if !reading && t != nil {
		r.Violate(verdict.Once, "wake: %v was taken, and again during %v", t, s)
	}
}

// raceCancel gives up on a take at about the time that its matches are written. A take
// that reports a time-out must remove nothing, then or later; any other at most one.
func (r round) raceCancel() {
	const tuples = 2
	maxWait := briefly()
	var writers sync.WaitGroup
	for n := range int64(tuples) {
		writers.Go(func() {
			pause(r.ctx, maxWait-rand.N(min(maxWait, 20*time.Millisecond)))
			pick(r.plain).out(r.tuple(n))
		})
	}
	c := pick(r.plain)
	var f found
	s, err := c.try(maxWait, "in", r.pattern(), func(ctx context.Context) (any, error) { return f.waited(c.In(ctx, r.pattern())) })
	writers.Wait()
	pause(r.loading, rand.N(3*time.Second)/time.Duration(1+rand.IntN(10))) // for late copies of the take
	got := map[int64]bool{}
	receive := func(t shardline.Tuple, s span) {
		if got[t[3].(int64)] {
			r.Violate(verdict.Once, "cancel: %v was taken again during %v", t, s)
		}
		got[t[3].(int64)] = true
	}
	if err == nil {
		receive(f.Tuple, s)
	}
	pick(r.plain).drain(r.pattern(), receive)
	r.Add("cancels raced", 1)
	if missing := tuples - len(got); missing > 1 || missing == 1 && !unknown(err) {
		r.Violate(verdict.Durable, "cancel: client %d's take of %v during %v ended with %v, %v, but %d more are gone", c.number, r.pattern(), s, f.Tuple, err, missing)
	}
}
