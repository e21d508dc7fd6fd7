package leases

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A silent worker may be behind a cut link, and still at work. While other jobs wait, nobody gains if its own come back.
// So a claim whose default lease has run out is spared, until limits.SpareTime has passed or its job is wanted.
// That only ever adds to a lease, so none of this can end a claim early.
//
// After each check of leases, a sweep looks for takers that wait for a spared job. It costs little for each bag, unless
// some do. A pool's Reserve waits at every shard that has no match, although others may have plenty. So it only gets a
// notice, and its gateway answers with Starved if a taker has nowhere else to turn.

const (
	// spareStep is the unit of the clock by which claims are spared, and about the most that an election adds.
	spareStep = 500 * time.Millisecond

	// No claim is spared while a shard has crowdedClaims, since it would take the room of a live worker's.
	crowdedClaims = limits.ShardClaims - limits.ShardClaims/16
)

// sparing is the claims that have outlasted their leases.
type sparing struct {
	byBag map[store.BagKey]*sparedBag
	// The first unswept bags are still to come in the sweep with this number.
	bags    []*sparedBag
	unswept int
	sweep   uint64
	// zeroAt is when the clock would have read 0, and logged is its last reading in the log.
	zeroAt time.Duration
	logged uint32
}

type sparedBag struct {
	key   store.BagKey
	place int
	// The first unswept timers are still to come, while the sweep is at this bag.
	timers  []*timer
	unswept int
}

// spared is a timer's part in that.
type spared struct {
	until time.Duration
	bag   *sparedBag
	place int
}

func (s *sparing) add(t *timer, until time.Duration) {
	key := t.claim.Bag()
	bag := s.byBag[key]
	if bag == nil {
		if s.byBag == nil {
			s.byBag = map[store.BagKey]*sparedBag{}
		}
		bag = &sparedBag{key: key, place: len(s.bags)}
		s.byBag[key], s.bags = bag, append(s.bags, bag)
	}
	t.spared, bag.timers = &spared{until, bag, len(bag.timers)}, append(bag.timers, t)
}

func (s *sparing) remove(t *timer) {
	if t.spared == nil {
		return
	}
	bag, place := t.spared.bag, t.spared.place
	bag.timers[len(bag.timers)-1].spared.place = place
	bag.timers, t.spared = swapOut(bag.timers, place), nil
	if bag.unswept = min(bag.unswept, len(bag.timers)); len(bag.timers) == 0 {
		s.bags[len(s.bags)-1].place = bag.place
		s.bags = swapOut(s.bags, bag.place)
		s.unswept = min(s.unswept, len(s.bags))
		delete(s.byBag, bag.key)
	}
}

// swapOut puts a list's last item in the place of the i'th.
func swapOut[T any](list []*T, i int) []*T {
	last := len(list) - 1
	list[i], list[last] = list[last], nil
	return list[:last]
}

// spareIfDue begins to spare a claim whose lease has run out, or goes on where an earlier leader has begun.
func (l *Leader) spareIfDue(t *timer) {
	lease, until := t.claim.Lease(), t.standing.SparedUntil
	if t.spared != nil || t.leaseEnd() > l.horizon || lease.Millis != 0 || lease.Detached || t.claim.Bag().Priority() > 0 ||
		until == command.NotSpared {
		return
	}
	s := &l.sparing
	if until == 0 {
		t.standing.SparedUntil = s.clock(l.Now()) + uint32(limits.SpareTime/spareStep)
	}
	s.add(t, s.zeroAt+time.Duration(t.standing.SparedUntil)*spareStep)
}

// clock goes on from the last reading that an earlier leader has logged. No calendar has a part in it.
func (s *sparing) clock(now time.Duration) uint32 { return uint32((now - s.zeroAt) / spareStep) }

// logAssign also logs the clock, while any claim is spared.
func (l *Leader) logAssign(assign *command.Assign) {
	s := &l.sparing
	if now := s.clock(l.Now()); len(s.bags) > 0 && now > s.logged {
		s.logged, assign.SpareClock = now, now
	}
	if len(assign.Assignments) > 0 || assign.SpareClock != 0 {
		l.proposeForLeases(assign)
	}
}

// stopSparing follows news of the worker, whose next silence then gets the whole time again.
func (l *Leader) stopSparing(t *timer) {
	t.standing.SparedUntil = 0
	if t.spared != nil {
		if t.claim.Lease().Backstop { // Its finish needs time to arrive.
			t.started = l.Now()
		}
		l.sparing.remove(t)
		l.lookAgainBy(t, l.nextCheck)
	}
}

func (s *sparing) beginSweep() {
	if s.unswept == 0 {
		s.unswept, s.sweep = len(s.bags), s.sweep+1
	}
}

// sweepSpared makes the claims due whose jobs are wanted.
func (l *Leader) sweepSpared(budget *int) {
	isCrowded := l.needs.ClaimsAreFull() || l.Machine.ClaimCount() >= crowdedClaims
	for s := &l.sparing; s.unswept > 0 && *budget > 0; {
		bag := s.bags[s.unswept-1]
		if *budget -= timerCost; bag.unswept == 0 && (isCrowded || l.needs.MayBeWanted(bag.key, len(bag.timers), s.sweep, budget)) {
			bag.unswept = len(bag.timers)
		}
		for ; bag.unswept > 0 && *budget > 0; *budget -= timerCost {
			bag.unswept--
			if t := bag.timers[bag.unswept]; isCrowded || l.needs.IsWanted(bag.key, t.claim.Tuple, s.sweep) {
				t.spared.until = 0
				l.lookAgainBy(t, l.horizon)
			}
		}
		if bag.unswept == 0 {
			s.unswept--
		}
	}
}

// SweepNow looks for wanted jobs without waiting for the next check.
func (l *Leader) SweepNow() {
	l.sparing.beginSweep()
	l.queueLeaseWork()
}
