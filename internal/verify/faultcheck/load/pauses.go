package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// startPauses pauses a bag, gives it jobs, and has claims wait for those until it is unpaused. One bag is narrow, one wide and one keyed.
func startPauses(r *Run) (audit func()) {
	owner, drop := r.ownSpace("pauses", map[string]int{"keyed": 1})
	owner.insist("set bag", "wide", func(ctx context.Context) (any, error) {
		return owner.SetBag(ctx, shardline.Pattern{"wide", shardline.Int}, shardline.BagSettings{Width: shardline.Wide})
	})
	var clients []*client
	for _, c := range r.plain {
		clients = append(clients, c.in(owner.space))
	}
	for _, name := range []string{"narrow", "wide", "keyed"} {
		r.repeat(2, func() { r.pauseOnce(clients, name) })
	}
	return drop
}

func (r *Run) pauseOnce(clients []*client, name string) {
	c, bag := pick(clients), shardline.Pattern{name, shardline.Int}
	c.insist("pause", bag, func(ctx context.Context) (any, error) { return c.Pause(ctx, bag) })
	var isUnpausing atomic.Bool
	var workers sync.WaitGroup
	for i, pattern := range []shardline.Pattern{bag, {name, shardline.Any}} {
		workers.Go(func() {
			worker := pick(withHTTP(clients))
			held, s := worker.awaitClaim(pattern)
			if !isUnpausing.Load() {
				r.Violate(verdict.StaysPaused, "client %d claimed %v during %v, while its bag was paused", worker.number, held.tuple, s)
			}
			worker.settle("finish", held, effects{})
		})
		c.out(shardline.Tuple{name, i})
	}
	c.out(shardline.Tuple{name, 2})
	pause(r.loading, rand.N(2*time.Second))
	if taken, s := c.inp(bag); taken == nil {
		r.Violate(verdict.TrueNone, "a paused bag had nothing to take during %v", s)
	}
	isUnpausing.Store(true)
	c.insist("unpause", bag, func(ctx context.Context) (any, error) { return c.Unpause(ctx, bag) })
	defer c.owe("claim after an unpause", bag)()
	workers.Wait()
	r.Add("bags paused and unpaused", 1)
}

// awaitClaim is claimStored for a claim that may rightly wait.
func (c *client) awaitClaim(p shardline.Pattern) (held *claim, s span) {
	for held == nil {
		s, _ = c.try(0, "claim", p, func(ctx context.Context) (_ any, err error) {
			held, err = c.door.claim(ctx, p, terms{lease: time.Hour, detached: true})
			return held.describe(), err
		})
	}
	return held, s
}
