package match

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A gateway's Reserve can outlast the take that it was for, so an offer may hold the oldest match for
// nobody. A take is therefore never given a match that is behind an offered one. It gets the offered one,
// and the offer gets its next free match, which is usually the take's, so its taker is not starved.
// A firm offer is exempt: it has a taker, and that taker came first.
//
// So an offer stands for one match, and not for its tuple. Which one its taker gets is settled at the commit,
// among all that are free or offered then.

// mayBeBehindFreeMatch reports whether a match that goes before an offer's may have come, or come free, since the offer was made.
func (l *Leader) mayBeBehindFreeMatch(offered *Reservation) bool {
	free, bag := &offered.group.free, offered.bag
	if free.MayOutrank(&offered.group.Query, bag.Priority()) {
		return true
	}
	from, ok := free.ResumesAt(bag)
	if !ok || l.Store.Bag(bag).Live <= uint64(offered.count) {
		return false
	}
	_, hasReturned := l.Machine.Returned.Next(bag, from)
	return hasReturned || from < offered.last().seq
}

// exchangeWithOffers gives held, a take's reservation, the offered matches that should be taken before
// its own. It keeps to the size of a batch.
func (l *Leader) exchangeWithOffers(held *Reservation) {
	budget := kernel.SearchBudget
	for ahead := l.offersAhead(held); len(ahead) > 0; ahead = l.offersAhead(held) {
		most := max(held.count, 1)
		if foremost := ahead[0]; foremost.bag != held.bag || held.count == 0 {
			l.giveUp(held, 0, held.count)
			held.bag, held.tail, held.fallback = foremost.bag, foremost.tail, foremost.fallback
		}
		for _, offered := range ahead {
			held.spans, held.count, held.fallback = append(held.spans, offered.spans[0]), held.count+1, min(held.fallback, offered.fallback)
			offered.spans, offered.count = nil, 0
		}
		slices.SortFunc(held.spans, func(a, b command.Span) int { return l.order(place{held.bag, a.First}, place{held.bag, b.First}) })
		l.shorten(held, most)
		for _, offered := range ahead {
			l.refill(offered, &budget)
		}
		// The take gets back what no offer could use, which may be behind further offers.
		exchanged := held.count
		if l.reserve(held.group, held, held.want, &budget); held.count == exchanged {
			return
		}
	}
}

// shorten keeps as many of a reservation's first tuples as a batch of `most` may have.
func (l *Leader) shorten(held *Reservation, most int) {
	kept, count, bytes := 0, 0, held.bytesBefore
	for ; kept < len(held.spans) && count < most && bytes < limits.BatchBytes; kept++ {
		span := held.spans[kept]
		n, size := l.Store.Measure(held.bag, span.First, span.End)
		if n > 1 && (count+n > most || bytes+size > limits.BatchBytes) {
			var end uint64
			_, end, n, size = l.Store.Span(held.bag, span.First, min(n-1, most-count), limits.BatchBytes-bytes)
			head, tail := l.reservations.bags[held.bag].split(span, end)
			held.spans = slices.Replace(held.spans, kept, kept+1, head, tail)
		}
		count, bytes = count+n, bytes+size
	}
	l.giveUp(held, kept, held.count-count)
	held.bytes = bytes
}

// giveUp frees a reservation's spans from an index on, which have this many of its tuples.
func (l *Leader) giveUp(held *Reservation, from, count int) {
	held.group.users++
	l.release(&Reservation{group: held.group, bag: held.bag, spans: held.spans[from:], count: count})
	held.spans, held.count = held.spans[:from], held.count-count
}

// refill finds another match for an offer that has lost its own. Without one, the offer has run out.
func (l *Leader) refill(offered *Reservation, budget *int) {
	next := l.reserve(offered.group, nil, 1, budget)
	if next == nil {
		l.Decline(offered.token)
		return
	}
	offered.bag, offered.spans, offered.count, offered.bytes = next.bag, next.spans, next.count, next.bytes
	offered.tail, offered.fallback = next.tail, next.fallback
	l.leave(next.group)
}

// place is where a tuple stands in the order of takes.
type place struct {
	bag store.BagKey
	seq uint64
}

// order is negative if a is to be taken before b. Bags of one priority have no order.
func (l *Leader) order(a, b place) int {
	if a.bag != b.bag {
		return cmp.Compare(b.bag.Priority(), a.bag.Priority())
	}
	rank := func(p place) int {
		if span, ok := l.Machine.Returned.Next(p.bag, p.seq); ok && span.First <= p.seq {
			return 0
		}
		return 1
	}
	return cmp.Or(rank(a)-rank(b), cmp.Compare(a.seq, b.seq))
}

// last is the place of the reservation's last tuple, or of the one that it has been promised.
func (r *Reservation) last() place {
	if r.count == 0 {
		return place{r.bag, r.tail}
	}
	return place{r.bag, r.spans[len(r.spans)-1].End - 1}
}

// offersAhead returns the offers whose matches held should have, the foremost first. All are of one bag, as a batch is.
func (l *Leader) offersAhead(held *Reservation) []*Reservation {
	if len(l.reservations.offers) == 0 {
		return nil
	}
	ahead := l.offersBefore(held.group, held.last(), held.count <= 1 && held.bytesBefore == 0)
	if held.bytesBefore > 0 { // a further part of a batch cannot change its priority
		ahead = slices.DeleteFunc(ahead, func(offered *Reservation) bool { return offered.bag != held.bag })
	}
	if len(ahead) == 0 {
		return nil
	}
	slices.SortFunc(ahead, l.compareOffers)
	bag := ahead[0].bag
	ahead = slices.DeleteFunc(ahead, func(offered *Reservation) bool { return offered.bag != bag })
	return ahead[:min(len(ahead), max(held.count, 1))]
}

func (l *Leader) compareOffers(a, b *Reservation) int {
	return cmp.Or(l.order(a.last(), b.last()), cmp.Compare(a.bag, b.bag))
}

// offersBefore returns, in no order, the offers that hold a match of g which is ahead of a place.
// Asking only for the foremost saves reading most of the others' tuples.
func (l *Leader) offersBefore(g *group, p place, onlyForemost bool) (ahead []*Reservation) {
	for _, offered := range l.reservations.offers {
		switch {
		case offered.count != 1 || offered.isFirm || l.order(offered.last(), p) >= 0:
		case onlyForemost && len(ahead) > 0:
			if l.compareOffers(offered, ahead[0]) < 0 && l.holdsMatch(offered, g) {
				ahead[0] = offered
			}
		case l.holdsMatch(offered, g):
			ahead = append(ahead, offered)
		}
	}
	return ahead
}
