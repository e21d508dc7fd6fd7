package leader

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A reservation only keeps takers from fighting over one tuple. It decides nothing,
// readers ignore it, and it ends with its take, a time-out or the leadership, so it
// cannot be stranded.

const (
	// An offer's reservation waits offerTime for its commit. Once a commit has come later
	// than that, the node's offers wait slowOfferTime, or slow takers would never win.
	offerTime, slowOfferTime = 500 * time.Millisecond, 2 * time.Second
	// slowTakerMemory is how long a late commit has that effect.
	slowTakerMemory = 10 * time.Second
)

// maxLapsed bounds the offers that are remembered after they have run out.
var maxLapsed = threshold.Of(4096, 2)

// reservation is tuples of one bag that the leader has set aside for one taker.
type reservation struct {
	group *group
	bag   store.BagKey
	spans []command.Span
	count int
	bytes int
	// tail is the bag's end when the tuples were found.
	tail uint64

	token     uint64
	offeredAt time.Duration
	ended     bool
}

type reservations struct {
	// marks holds each bag's reserved spans, in order. They do not overlap.
	marks map[store.BagKey][]command.Span
	// offers are the reservations that wait for a commit. byAge may hold ended ones too.
	offers map[uint64]*reservation
	byAge  []*reservation
	// lapsed are the tokens of offers that ran out.
	lapsed map[uint64]bool
}

func newReservations() reservations {
	return reservations{marks: map[store.BagKey][]command.Span{}, offers: map[uint64]*reservation{}, lapsed: map[uint64]bool{}}
}

// markAfter returns the index of the first mark that ends after seq.
func markAfter(marks []command.Span, seq uint64) int {
	if len(marks) == 0 || marks[len(marks)-1].End <= seq {
		return len(marks)
	}
	if marks[0].End > seq {
		return 0
	}
	i, _ := slices.BinarySearchFunc(marks, seq+1, func(mark command.Span, end uint64) int { return cmp.Compare(mark.End, end) })
	return i
}

// reserve adds free matches of g's pattern to held, which may be nil, until it has
// `want`. All come from one bag. It returns nil if there is still none.
func (l *leader) reserve(g *group, held *reservation, want int, budget *int) *reservation {
	for held == nil || held.count < want && held.bytes < limits.BatchBytes {
		at := g.free.current(&g.query, l.store, budget)
		if at == nil || held != nil && at.bag != held.bag {
			break
		}
		marks := l.reservations.marks[at.bag]
		span, count, bytes, done := l.nextFree(g, at, marks, want-held.size(), limits.BatchBytes-held.weight(), budget)
		if count > 0 {
			if held == nil {
				held = &reservation{group: g, bag: at.bag, tail: l.store.Bag(at.bag).Tail}
				g.users++
			}
			held.spans, held.count, held.bytes = append(held.spans, span), held.count+count, held.bytes+bytes
			l.reservations.marks[at.bag] = slices.Insert(marks, markAfter(marks, span.First), span)
		}
		if done {
			g.free.dropCurrent()
		}
	}
	return held
}

func (r *reservation) size() int {
	if r == nil {
		return 0
	}
	return r.count
}

func (r *reservation) weight() int {
	if r == nil {
		return 0
	}
	return r.bytes
}

// nextFree moves `at` past the next span of unreserved matches and returns it. The
// span may be empty. done says that the bag has no more.
func (l *leader) nextFree(g *group, at *lead, marks []command.Span, maxCount, maxBytes int, budget *int) (
	span command.Span, count, bytes int, done bool,
) {
	if g.pattern.Selective() {
		at.from, done = g.free.reader.Find(l.store, at.bag, g.pattern, at.from, budget, func(seq uint64, match []byte) bool {
			if i := markAfter(marks, seq); i == len(marks) || marks[i].First > seq {
				span, count, bytes = command.Span{First: seq, End: seq + 1}, 1, len(match)
			}
			return count == 0
		})
		if count > 0 {
			at.from, done = span.End, false
		}
		return span, count, bytes, done
	}
	*budget--
	if span.First, span.End, count, bytes = g.free.reader.Span(l.store, at.bag, at.from, maxCount, maxBytes); count == 0 {
		return span, 0, 0, !g.free.reader.Waiting()
	}
	i := markAfter(marks, span.First)
	switch {
	case i == len(marks) || marks[i].First >= span.End:
	case marks[i].First <= span.First:
		for at.from = marks[i].End; i+1 < len(marks) && marks[i+1].First == at.from; i++ {
			at.from = marks[i+1].End
		}
		return span, 0, 0, false
	default:
		// Each sequence number is at most one tuple, so this many stay short of the mark
		// unless there are gaps, and then the first tuple alone does.
		limit := marks[i].First
		if _, span.End, count, bytes = l.store.Span(at.bag, span.First, int(limit-span.First), maxBytes); span.End > limit {
			_, span.End, count, bytes = l.store.Span(at.bag, span.First, 1, maxBytes)
		}
		span.End = min(span.End, limit)
	}
	at.from = span.End
	return span, count, bytes, false
}

// release ends a reservation, which may be nil, and offers again what is left of it.
func (l *leader) release(held *reservation) {
	if held == nil {
		return
	}
	held.ended = true
	marks := l.reservations.marks[held.bag]
	for _, span := range held.spans {
		if i := markAfter(marks, span.First); i == 0 {
			marks = marks[1:]
		} else {
			marks = slices.Delete(marks, i, i+1)
		}
	}
	if len(marks) == 0 {
		delete(l.reservations.marks, held.bag)
	} else {
		l.reservations.marks[held.bag] = marks
	}
	for _, span := range held.spans {
		if left, count := l.store.Read(held.bag, span.First, span.End, nil); count > 0 {
			l.announce(held.bag, span.First, left)
		}
	}
	l.leave(held.group)
}

// offer keeps a reservation for a commit that is to come, and returns its token.
func (l *leader) offer(held *reservation) uint64 {
	held.token, held.offeredAt = l.host.env.Random()|1, l.now()
	l.reservations.offers[held.token] = held
	l.reservations.byAge = append(l.reservations.byAge, held)
	return held.token
}

// redeem returns an offer's reservation, or nil if that has ended.
func (r *reservations) redeem(token uint64) *reservation {
	held := r.offers[token]
	delete(r.offers, token)
	return held
}

// collect returns the reservation for a commit, or nil. A commit whose offer ran out, and that
// finds no free match, gets the newest offer of its pattern. Otherwise takers that are all too
// slow would pass one tuple round for ever.
func (l *leader) collect(c *call) *reservation {
	r := &l.reservations
	held := r.redeem(c.Token)
	if held != nil && l.now()-held.offeredAt < offerTime || held == nil && !r.lapsed[c.Token] {
		return held
	}
	if l.host.slowTakersUntil = l.now() + slowTakerMemory; held != nil {
		return held
	}
	delete(r.lapsed, c.Token)
	g, budget := l.groupOf(c.Space, c.Area, c.Pattern), searchBudget
	if free := l.reserve(g, nil, 1, &budget); free != nil {
		return free
	}
	for _, other := range slices.Backward(r.byAge) {
		if other.group == g && r.offers[other.token] != nil {
			return r.redeem(other.token)
		}
	}
	return nil
}

func (l *leader) expireReservations() {
	r, patience := &l.reservations, offerTime
	if l.now() < l.host.slowTakersUntil {
		patience = slowOfferTime
	}
	for len(r.byAge) > 0 && l.now()-r.byAge[0].offeredAt >= patience {
		if token := r.byAge[0].token; r.offers[token] != nil {
			if len(r.lapsed) >= maxLapsed {
				clear(r.lapsed)
			}
			r.lapsed[token] = true
		}
		l.release(r.redeem(r.byAge[0].token))
		r.byAge[0] = nil
		r.byAge = r.byAge[1:]
	}
}
