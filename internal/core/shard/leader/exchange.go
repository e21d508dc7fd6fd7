package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
)

// A gateway's Reserve can outlast the take that it was for, so an offer may hold the oldest match for
// nobody. A take is therefore never given a match that is behind an offered one: the two change
// places. The offer still has a tuple, so its taker, if it has one, is not starved.

// exchangeWithOffers gives held, a take's reservation, the offered matches that should be taken before its own.
func (l *leader) exchangeWithOffers(held *reservation) {
	if n := len(l.reservations.offers); n == 0 || n > yieldingOffers || held.count == 0 { // with more, takes are surely under way
		return
	}
	for _, offered := range l.offersAhead(held) {
		if l.isAhead(offered.last(), held.last()) && l.matchAt(offered.last(), held.group) != nil {
			l.exchange(held, offered)
		}
	}
}

// place is where a tuple stands in the order of takes.
type place struct {
	bag store.BagKey
	seq uint64
}

func (l *leader) isAhead(a, b place) bool {
	if a.bag != b.bag {
		return a.bag.Priority() > b.bag.Priority()
	}
	isReturned := func(p place) bool {
		span, ok := l.machine.NextReturned(p.bag, p.seq)
		return ok && span.First <= p.seq
	}
	if returned := isReturned(a); returned != isReturned(b) {
		return returned
	}
	return a.seq < b.seq
}

func (r *reservation) last() place { return place{r.bag, r.spans[len(r.spans)-1].End - 1} }

// offersAhead returns the offers whose tuples are ahead of held's last, the foremost first.
func (l *leader) offersAhead(held *reservation) (ahead []*reservation) {
	for _, offered := range l.reservations.offers {
		// All of a batch is from one bag.
		fits := offered.bag == held.bag || held.count == 1 && offered.bag.Priority() != held.bag.Priority() && offered.bag.At(0) == held.bag.At(0)
		if offered.count == 1 && fits && l.isAhead(offered.last(), held.last()) {
			ahead = append(ahead, offered)
		}
	}
	slices.SortFunc(ahead, func(a, b *reservation) int {
		if l.isAhead(a.last(), b.last()) {
			return -1
		}
		return 1
	})
	return ahead
}

// matchAt returns the tuple in a place, unless that is gone or is no match of g.
func (l *leader) matchAt(p place, g *group) []byte {
	if match, count := l.store.Read(p.bag, p.seq, p.seq+1, nil); count == 1 && g.pattern.Matches(match) && !g.area.Excludes(p.bag.Priority()) {
		return match
	}
	return nil
}

// exchange swaps an offer's tuple with held's last, unless that is no match for the offer.
func (l *leader) exchange(held, offered *reservation) {
	given, got := held.last(), offered.last()
	match := l.matchAt(given, offered.group)
	if match == nil {
		return
	}
	lone := command.Span{First: given.seq, End: given.seq + 1}
	if tail := &held.spans[len(held.spans)-1]; *tail == lone {
		held.spans = held.spans[:len(held.spans)-1]
	} else {
		tail.End--
		all := l.reservations.bags[given.bag]
		i := spanAfter(all.spans, given.seq)
		all.spans = slices.Replace(all.spans, i, i+1, *tail, lone)
		l.reservations.bags[given.bag] = all
	}
	at := slices.IndexFunc(held.spans, func(s command.Span) bool { return l.isAhead(got, place{held.bag, s.First}) })
	if at < 0 {
		at = len(held.spans)
	}
	held.spans, offered.spans[0] = slices.Insert(held.spans, at, offered.spans[0]), lone
	held.bytes, offered.bytes = held.bytes+offered.bytes-len(match), len(match)
	if held.bag == offered.bag {
		held.fallback = min(held.fallback, offered.fallback)
	} else {
		held.bag, held.tail, held.fallback, offered.bag, offered.tail, offered.fallback = offered.bag, offered.tail, offered.fallback, held.bag, held.tail, held.fallback
	}
}
