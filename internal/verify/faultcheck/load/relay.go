package load

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// startRelay passes batons from shard to shard, writing the next before it takes the
// last. So each always exists and no open probe may find none, although a probe that
// asks each shard just once can miss them all.
func startRelay(r *Run) (audit func()) {
	audits := make([]func(), relays)
	for i := range audits {
		audits[i] = runRelay(r, fmt.Sprint("baton-", i))
	}
	return func() {
		for _, audit := range audits {
			audit()
		}
	}
}

const relays = 4

func runRelay(r *Run, name string) (audit func()) {
	baton := func(lap int64) shardline.Tuple { return shardline.Tuple{rand.Int64N(1000), name, lap} }
	anyBaton := shardline.Pattern{shardline.Int, name, shardline.Int}
	rate := r.OpsPerSecond / 10 / relays
	var lap atomic.Int64 // earlier batons have been taken
	held := baton(0)
	r.plain[0].out(held)
	r.repeat(rate, func() {
		next := baton(lap.Load() + 1)
		pick(r.plain).out(next)
		if t, s := pick(r.plain).inp(shardline.Pattern(held)); t == nil {
			r.Violate(verdict.Durable, "relay: %v was stored, but a take during %v found none", held, s)
		}
		held = next
		lap.Add(1)
	})
	const probers = 8
	for range probers {
		r.repeat(rate/probers, func() {
			oldest := lap.Load()
			switch t, s := pick(r.plain).rdp(anyBaton); {
			case t == nil:
				r.Violate(verdict.TrueNone, "relay: a probe during %v found no baton, in laps %d to %d", s, oldest, lap.Load())
			case t[2].(int64) < oldest:
				r.Violate(verdict.Once, "relay: a probe during %v saw %v, which had been taken", s, t)
			}
		})
	}
	return func() {
		if n := r.plain[0].count(anyBaton).Waiting; n != 1 {
			r.Violate(verdict.Once, "relay: %d batons are left, not 1", n)
		}
	}
}
