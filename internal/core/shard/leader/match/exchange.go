package match

import (
	"cmp"
	"container/heap"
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

// rank orders places: the lower is taken first. Bags of one priority have no order, so their ranks compare only by priority.
type rank struct {
	place
	isReturned bool
}

func (l *Leader) rankOf(p place) rank {
	span, ok := l.Machine.Returned.Next(p.bag, p.seq)
	return rank{p, ok && span.First <= p.seq}
}

func (a rank) compare(b rank) int {
	switch {
	case a.bag != b.bag:
		return cmp.Compare(b.bag.Priority(), a.bag.Priority())
	case a.isReturned == b.isReturned:
		return cmp.Compare(a.seq, b.seq)
	case a.isReturned:
		return -1
	default:
		return 1
	}
}

// order is negative if a is to be taken before b.
func (l *Leader) order(a, b place) int { return l.rankOf(a).compare(l.rankOf(b)) }

// last is the place of the reservation's last tuple, or of the one that it has been promised.
func (r *Reservation) last() place {
	if r.count == 0 {
		return place{r.bag, r.tail}
	}
	return place{r.bag, r.spans[len(r.spans)-1].End - 1}
}

// offersAhead returns the offers whose matches held should have. A further part of a batch cannot change its priority.
func (l *Leader) offersAhead(held *Reservation) []*Reservation {
	return l.offersBefore(held.group, held.last(), max(held.count, 1), held.bytesBefore > 0)
}

// offersBefore returns the foremost offers that hold a match of g which is ahead of a place, in order. All are of one bag, as a batch is.
// When a fleet runs out of jobs, a shard has hundreds of offers at each take. So this neither sorts them all, nor reads all their tuples.
func (l *Leader) offersBefore(g *group, p place, most int, onlyItsBag bool) (ahead []*Reservation) {
	if len(l.reservations.offers) == 0 {
		return nil
	}
	before, last := l.reservations.ranked[:0], l.rankOf(p)
	for _, offered := range l.reservations.offers {
		if offered.count == 1 && !offered.isFirm && (!onlyItsBag || offered.bag == p.bag) {
			if r := l.rankOf(offered.last()); r.compare(last) < 0 {
				before = append(before, rankedOffer{r, offered})
			}
		}
	}
	l.reservations.ranked = before
	defer clear(before)
	for heap.Init(&before); len(before) > 0 && len(ahead) < most; heap.Pop(&before) {
		if offered := before[0].offer; (len(ahead) == 0 || offered.bag == ahead[0].bag) && l.holdsMatch(offered, g) {
			ahead = append(ahead, offered)
		}
	}
	return ahead
}

type rankedOffer struct {
	rank
	offer *Reservation
}

// rankedOffers is a heap whose first is the foremost. It is only ever popped.
type rankedOffers []rankedOffer

func (h *rankedOffers) Len() int      { return len(*h) }
func (h *rankedOffers) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *rankedOffers) Push(any)      { panic("offers are not pushed") }
func (h *rankedOffers) Pop() any      { *h = (*h)[:len(*h)-1]; return nil }

func (h *rankedOffers) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	if order := a.compare(b.rank); order != 0 {
		return order < 0
	}
	return a.bag < b.bag
}
