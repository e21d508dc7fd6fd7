// Package order decides whether a worker of one slot is its campaign's only one, and so must store each result before its
// next job. It has no clock, goroutine or socket, so the simulation drives the very code that the libraries do.
//
// The slot asks the cluster who else holds its pattern's jobs. Any doubt keeps the order. See journal/workers/order-of-results.md.
package order

import (
	"iter"
	"time"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	// A slot asks again once it has idled for askAfter, plus askSpacing times as long as its last question took.
	askAfter, askSpacing = 100 * time.Millisecond, 20
	// firstListed is how many claims beyond the slot's own the first page has. In a live fleet, that page settles the question.
	firstListed = 8
	// A slot says how to stop idling once that has taken adviceAfter, and adviceShare of its time.
	adviceAfter, adviceShare = 3 * time.Second, 0.05
)

// Question asks whether other slots hold matches of a pattern.
type Question struct {
	Space   uint64
	Pattern []byte
	// Own is at least the number of claims that the asking slot holds meanwhile.
	Own int
}

// HasCompany reports whether connected workers hold more jobs than the slot's own. It is false if a call fails.
func (q Question) HasCompany(call func(*wire.Request) (wire.Reply, error)) bool {
	counts, err := call(&wire.Request{Op: wire.OpCount, Space: q.Space, Pattern: q.Pattern})
	if err != nil || int(counts.Claimed-counts.Delayed) <= q.Own {
		return false
	}
	// A worker that was killed and started again finds its own earlier claims. Check marks those as gone even while a node is down.
	first := wire.Request{Space: q.Space, Pattern: q.Pattern, Max: min(uint32(q.Own+firstListed), limits.BatchHeld), Check: true}
	live := 0
	for _, err := range LiveClaims(call, first) {
		if live++; err != nil || live > q.Own {
			return err == nil
		}
	}
	return false
}

// LiveClaims yields the claims on a pattern's jobs whose workers have not gone, and ends with the error of a call that fails.
// first has the arguments of the first page. Its Check decides a doubt: with it, a worker that could be at a silent node has gone.
func LiveClaims(call func(*wire.Request) (wire.Reply, error), first wire.Request) iter.Seq2[wire.Holding, error] {
	return func(yield func(wire.Holding, error) bool) {
		for cursor, most := []byte(nil), first.Max; ; most = limits.BatchHeld {
			page, err := call(&wire.Request{Op: wire.OpHeld, Space: first.Space, Pattern: first.Pattern, Cursor: cursor, Max: most, Check: first.Check})
			if err != nil {
				yield(wire.Holding{}, err)
				return
			}
			for _, claim := range page.Held {
				if !claim.Gone && !yield(claim, nil) {
					return
				}
			}
			if cursor = page.Cursor; len(cursor) == 0 {
				return
			}
		}
	}
}

// Idling follows a lone slot's waits for its results. The slot asks for company only as often as those cost it something,
// so a large fleet that is short of jobs asks nothing. Times are measured from any fixed start.
type Idling struct {
	hasBegun, hasAdvised bool
	// began is when the first wait did, and lastWait is how long the last one took.
	began, lastWait time.Duration
	// idled is the sum of the waits that have held up a job. The next question is due when it reaches askAt.
	idled, askAt time.Duration
}

// BeginWait follows the end of a job, whose claim took claimWait. It reports whether the slot should first ask for company.
// A wait that includes the signal grace is worth a question from the start.
func (i *Idling) BeginWait(now, claimWait time.Duration, hasGrace bool) (shouldAsk bool) {
	if !i.hasBegun {
		if i.hasBegun, i.began = true, now; !hasGrace {
			i.askAt = askAfter
		}
	}
	if claimWait <= 2*i.lastWait { // The job could have begun about that much sooner.
		i.idled += i.lastWait
	}
	return i.idled >= i.askAt
}

// Asked notes a question that took this long.
func (i *Idling) Asked(took time.Duration) { i.askAt = i.idled + askAfter + askSpacing*took }

// EndWait notes how long the slot has waited.
func (i *Idling) EndWait(took time.Duration) { i.lastWait = took }

// Advice returns the share of its time that the slot has idled. It reports true once, when that is worth telling the user.
func (i *Idling) Advice(now time.Duration) (share float64, isDue bool) {
	share = float64(i.idled) / float64(now-i.began)
	isDue = !i.hasAdvised && i.idled >= adviceAfter && share >= adviceShare
	i.hasAdvised = i.hasAdvised || isDue
	return share, isDue
}
