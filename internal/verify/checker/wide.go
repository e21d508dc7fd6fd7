package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	sl "github.com/shardline/shardline"
)

// In a wide space, the bags that a keyed space would spread by their keys are made wide. They are held to the same rules,
// except that they have no order. Each is now and then ordered to drain, and then widened again.

// wideBags is the owner of those bags.
type wideBags struct {
	// names has the first fields of each wide space's wide bags, and seen the bags that have an owner.
	names, seen sync.Map
	owners      sync.WaitGroup
	// isCalm is set, under the lock, once the faults are over. No owner starts after that.
	isCalm atomic.Bool
	lock   sync.Mutex
	// mostParts is, for each workload, the most parts of one bag that were seen to hold tuples.
	mostParts map[string]int
}

func isWideSpace(space string) bool { return strings.Contains(space, "-wide") }

// noteBags sees every request, and returns what to send in its place.
func (r *Run) noteBags(q Req) Req {
	switch {
	case !isWideSpace(q.Space):
	case q.Op == "create":
		for _, name := range q.Pat {
			r.wide.names.Store([2]any{q.Space, name}, true)
		}
		q.Pat = nil
	default:
		for _, t := range q.Tuples {
			r.widen(q.Space, t)
		}
		for _, u := range q.Upd {
			r.widen(q.Space, u.Pat)
		}
	}
	return q
}

// widen gives the bag of a tuple or a directed pattern its owner, if it is to be wide.
func (r *Run) widen(space string, t Tup) {
	if _, isWide := r.wide.names.Load([2]any{space, t[0]}); !isWide {
		return
	}
	bag := Tup{t[0]}
	for _, field := range t[1:] {
		if _, isText := field.(string); isText || field == anyText {
			bag = append(bag, anyText)
		} else {
			bag = append(bag, anyInt)
		}
	}
	if _, known := r.wide.seen.LoadOrStore(fmt.Sprint(space, bag), true); known {
		return
	}
	r.wide.lock.Lock()
	if !r.wide.isCalm.Load() {
		r.wide.owners.Go(func() { r.ownBag(space, bag) })
	}
	r.wide.lock.Unlock()
	time.Sleep(200 * time.Millisecond) // Otherwise the bag's first tuples would all lie on its home.
}

// ownBag goes on until the faults are over, or the space has been gone for a while. It is owed no answers, since the catalog may be down.
func (r *Run) ownBag(space string, bag Tup) {
	set := func(width sl.Width, then T) (info sl.BagInfo, err error) {
		c := r.roamer().client.Space(space)
		ctx, cancel := context.WithTimeout(r.ctx, then+2*time.Second)
		defer cancel()
		if _, err = c.SetBag(ctx, bag.pattern(), sl.BagSettings{Width: width}); err != nil {
			time.Sleep(100 * time.Millisecond)
			return info, err
		}
		time.Sleep(then)
		return c.Bag(ctx, bag.pattern())
	}
	for misses := 0; misses < 5; misses++ {
		isLast := r.wide.isCalm.Load()
		if _, err := set(sl.Wide, 500*time.Millisecond+rand.N(2*time.Second)); sl.ErrorCode(err) == "no_space" {
			continue
		}
		if misses = 0; isLast {
			// With no fault, an empty part leaves within half a second. So those that are left hold tuples.
			info, _ := set(sl.Ordered, time.Second)
			workload, _, _ := strings.Cut(space, "-")
			r.wide.lock.Lock()
			defer r.wide.lock.Unlock()
			r.wide.mostParts[workload] = max(r.wide.mostParts[workload], len(info.Draining))
			return
		}
		if rand.N(3) == 0 {
			_, _ = set(sl.Ordered, rand.N(time.Second))
		}
	}
}

// checkSpread comes after the faults, while the load goes on. It fails a run whose wide bags were wide only in name.
func (r *Run) checkSpread(works []*Work) {
	r.wide.lock.Lock()
	r.wide.isCalm.Store(true)
	r.wide.lock.Unlock()
	r.wide.owners.Wait()
	say("most parts of one wide bag that held tuples: %v", r.wide.mostParts)
	for _, w := range works {
		// These keep tuples for long enough to show it.
		if isWideSpace(w.space) && (w.kind == backupWorkload || w.kind == campaignWorkload) && r.wide.mostParts[w.kind.name] < 2 {
			r.violate("check-completed", "no bag of %s had tuples in several parts", w.space)
		}
	}
}
