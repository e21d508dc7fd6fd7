// Package quota bounds a space's size on all shards together. A shard has an allowance, which it has booked with the
// leader of shard 0, and which writes spend locally. A write that finds it gone asks once, and is granted room or refused.
//
// It is granted only room that shard 0 has logged, by a size that leaves no shard out. So of two writes that would not both
// fit, the later to be booked sees the earlier. It is refused only by sizes that their shards have confirmed since it
// asked, so a space that was drained refuses nothing. models/quota.pml checks both.
package quota

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/policy"
)

// Leader is a term's allowances, and on shard 0 the sum of everyone's.
type Leader struct {
	*kernel.Term
	needs Needs

	bySpace map[uint64]*Allowance
	// all are in the order of their spaces.
	all []*Allowance
	booker
	ledger ledger
}

// Needs is what this feature asks of the rest of the leader.
type Needs struct {
	// ArrivedOn is the position up to which a shard is known to have stored this one's messages.
	ArrivedOn func(shard uint32) uint64
	// AfterBarrier is Confirm for a call whose answer needs a new proof that this leader leads.
	AfterBarrier func(*kernel.Call)
	// Sized follows once an allowance has stopped being unsized.
	Sized func()
}

// New begins the term with this number.
func New(term *kernel.Term, number uint64, needs Needs) Leader {
	return Leader{Term: term, needs: needs, bySpace: map[uint64]*Allowance{}, booker: booker{term: number}}
}

// Handlers serve the commands of this feature.
var Handlers = kernel.Handlers[*Leader]{
	command.KindMeasure:   {Serve: (*Leader).Confirm, Confirmed: kernel.Typed((*Leader).answerMeasure)},
	command.KindRebooking: {Serve: kernel.Typed((*Leader).serveRebooking)},
	command.KindBooking: {
		Serve: kernel.Typed((*Leader).serveBooking), Confirmed: kernel.Typed((*Leader).bookingConfirmed), Applied: (*Leader).bookingApplied,
	},
}

// IsIdle reports whether no space has a quota.
func (l *Leader) IsIdle() bool { return len(l.all) == 0 }

// Of returns nil for a space without a quota.
func (l *Leader) Of(space uint64) *Allowance { return l.bySpace[space] }

// Follow puts a space's new quota in force.
func (l *Leader) Follow(space uint64, quota policy.Quota) {
	a := l.bySpace[space]
	switch l.isDue = true; {
	case quota.Bytes > 0 && a != nil:
		if a.limit != quota.Bytes {
			a.wake()
		}
		a.limit = quota.Bytes
	case quota.Bytes > 0:
		a = &Allowance{leader: l, space: space, name: quota.SpaceName, limit: quota.Bytes, elsewhere: command.Total{IsPartial: true}}
		a.left = map[uint64]*ask{}
		a.isUnsized, a.followedAt, a.followedBefore = l.shards() > 1, l.Now(), l.serial+1
		for _, shard := range l.Machine.Outboxes.Destinations() {
			a.countSent(shard)
		}
		at, _ := slices.BinarySearchFunc(l.all, space, func(other *Allowance, space uint64) int { return cmp.Compare(other.space, space) })
		l.bySpace[space], l.all = a, slices.Insert(l.all, at, a)
		a.wake()
	case a != nil:
		delete(l.bySpace, space)
		isEnded := func(other *Allowance) bool { return other == a }
		l.all, l.awake, l.ended = slices.DeleteFunc(l.all, isEnded), slices.DeleteFunc(l.awake, isEnded), append(l.ended, space)
		a.stopHandovers()
		a.endAsks()
	}
}

// Tick books from time to time, since that is how a leader hears of the others.
func (l *Leader) Tick() {
	if !l.IsIdle() {
		l.isDue = l.isDue || l.Now()-l.sweptAt >= l.scaled(bookEvery)
	}
	for _, a := range l.awake {
		a.handOver()
		a.tickAsks()
		if l.isTooOldForClaims(a.followedAt) {
			a.noteSized()
		}
	}
	l.measures = slices.DeleteFunc(l.measures, func(m waitingMeasure) bool { return m.call.EndsIfWithdrawn() })
	l.Flush()
}

// Stop withdraws the calls to other shards.
func (l *Leader) Stop() {
	for _, a := range l.all {
		a.stopHandovers()
	}
	if l.booking != nil {
		l.Links.Withdraw(l.booking, nil)
	}
}

func (l *Leader) scaled(d time.Duration) time.Duration { return d * l.Links.View().TimeoutScale() }

func (l *Leader) shards() uint32 {
	if view := l.Links.View(); view != nil {
		return view.Shards
	}
	return 1
}
