// Package rates bounds how often a bag's jobs start, on all shards together. The leader of the bag's home has a bucket that
// fills at the rate (bucket.go). Each leader that has claims for the bag asks that for permits (permits.go), also its own.
// While a wide bag's home is silent, another shard keeps a bucket in its place (shares.go).
//
// Nothing is logged. A new leader's bucket starts empty, and an old one's grants fail at the read barrier. A leader picks
// a job only while it has more permits than picks, and pays once the claim is applied, so a stalled log gathers no burst.
// Any 10 s thus have at most the starts of 10 s, bucketTime and permitLife, plus one. models/rate.pml checks this.
package rates

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/policy"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A bucket holds one permit more than it gains in bucketTime, and a permit lasts for permitLife. Together they must stay
// well within 5% of 10 s. The first covers the round trip of an ask, and the second that of an offer and a commit.
const bucketTime, permitLife = 100 * time.Millisecond, 250 * time.Millisecond

// Leader is a term's rates.
type Leader struct {
	*kernel.Term
	needs Needs

	bySpace map[uint64][]policy.Rate
	byBag   map[store.BagKey]*bag
	// all are in a fixed order. awake are those that a tick may have work for, so that an unused rate costs nothing.
	all, awake []*bag
	// early are the asks for rates that this leader has not heard of.
	early []waitingAsk
	// lifted are the second copies whose rate has ended while they waited.
	lifted []waitingCopy
	// granted are the grants that wait for the read barrier.
	granted    map[*kernel.Call]grant
	hasStarted bool
}

// Needs is what this feature asks of the rest of the leader.
type Needs struct {
	// Picked counts the tuples of a bag that are offered, or on their way through the log.
	Picked func(store.BagKey) int
	// Permitted follows when permits have come.
	Permitted func()
	// AfterBarrier is Confirm for a call whose answer needs a new proof that this leader leads.
	AfterBarrier func(*kernel.Call)
}

// bag is one that has a rate. Only its keepers use the bucket.
type bag struct {
	policy.Rate
	key      store.BagKey
	bucket   bucket
	ownShare ownShare
	borrowed borrowed
	permits
	isAwake bool
}

// New begins a term.
func New(term *kernel.Term, needs Needs) Leader {
	return Leader{Term: term, needs: needs, bySpace: map[uint64][]policy.Rate{}, byBag: map[store.BagKey]*bag{}, granted: map[*kernel.Call]grant{}}
}

// Handlers serve the commands of this feature.
var Handlers = kernel.Handlers[*Leader]{
	command.KindAskPermits: {
		Serve: (*Leader).serveAsk, Confirmed: (*Leader).answerAsk, Withdrawn: (*Leader).takeGrantBack, Traits: kernel.IsPoll | kernel.OutlivesSpace,
	},
	command.KindBorrowShare: {Serve: kernel.Typed((*Leader).serveBorrow), Confirmed: (*Leader).answerBorrow, Traits: kernel.IsPoll},
}

// Start follows the policies with which the term begins.
func (l *Leader) Start() { l.hasStarted = true }

// Follow puts a space's new rates in force.
func (l *Leader) Follow(space uint64, rates []policy.Rate) {
	if l.bySpace[space] = rates; len(rates) == 0 {
		delete(l.bySpace, space)
	}
	kept := map[*bag]bool{}
	for _, rate := range rates {
		key := l.keyOf(space, rate.Signature)
		b := l.byBag[key]
		if b == nil {
			b = &bag{key: key, bucket: bucket{filledAt: l.Now()}}
			if l.byBag[key], l.all = b, append(l.all, b); !l.hasStarted {
				b.ownShare = ownShare{isUnknown: true, endAt: l.Now() + promiseTime}
			} else if l.Shard == rate.Home { // No earlier leader has had this rate, so the first job need not wait.
				b.bucket.level = 1
			}
		}
		l.fill(b, 0)
		if b.PerSecond != rate.PerSecond {
			b.bucket.noGapBefore, b.borrowed.idleRenewAt = l.Now(), 0
		}
		b.Rate, kept[b] = rate, true
		l.wake(b)
	}
	l.all = slices.DeleteFunc(l.all, func(b *bag) bool {
		isLifted := b.key.Space() == space && !kept[b]
		if isLifted {
			delete(l.byBag, b.key)
			l.stopCalls(b)
			l.early = append(l.early, b.bucket.asks...) // Their callers give up once they hear of it too.
			l.lifted = append(l.lifted, b.copies...)
		}
		return isLifted
	})
}

func (l *Leader) keyOf(space uint64, signature string) store.BagKey {
	return l.Machine.Bag(space, wire.Waiting, tuple.Signature(signature))
}

// Meets reports whether a pattern may match a job of a bag that has a rate.
func (l *Leader) Meets(space uint64, pattern *tuple.Pattern) bool {
	return len(l.all) > 0 && policy.MeetsRate(l.bySpace[space], pattern)
}

// Tick gives out what the buckets have gained, and gives back the permits that have run out.
func (l *Leader) Tick() {
	early, lifted := l.early, l.lifted
	l.early, l.lifted = nil, nil
	for _, ask := range early {
		if !ask.call.EndsIfWithdrawn() {
			l.queue(ask)
		}
	}
	for _, each := range lifted {
		each.done(true)
	}
	awake := l.awake
	l.awake = nil
	for _, b := range awake {
		if l.byBag[b.key] != b { // Its rate has ended.
			continue
		}
		l.giveOut(b)
		l.borrow(b)
		l.tickPermits(b)
		if b.isAwake = false; len(b.bucket.asks) > 0 || l.wantsLoans(b) || b.hasPermitWork() {
			l.wake(b)
		}
	}
}

// wake follows whatever may give a bag's next tick work. A bucket needs no tick to fill.
func (l *Leader) wake(b *bag) {
	if !b.isAwake {
		b.isAwake, l.awake = true, append(l.awake, b)
	}
}

// Stop withdraws the calls to other shards.
func (l *Leader) Stop() {
	for _, b := range l.all {
		l.stopCalls(b)
	}
}

func (l *Leader) stopCalls(b *bag) {
	l.stopAsking(b, func(uint32) bool { return true })
	l.stopBorrowing(b)
}
