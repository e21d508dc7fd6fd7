package match

import (
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A reservation only keeps takers from fighting over one tuple. It decides nothing,
// readers ignore it, and it ends with its take, a time-out or the leadership, so it
// cannot be stranded.

// offerTime is how long a reservation waits for its commit. One that comes later may still win: see collect.
const offerTime = 500 * time.Millisecond

// yieldingOffers bounds the offers of other patterns that a late commit looks through.
const yieldingOffers = 64

// maxLapsed bounds the offers that are remembered after they have run out.
var maxLapsed = threshold.Of(4096, 2)

// Reservation is tuples of one bag that the leader has set aside for one taker.
type Reservation struct {
	group *group
	bag   store.BagKey
	spans []command.Span
	// lone and pick save the usual reservation, which has one span, two allocations.
	lone  [1]command.Span
	pick  command.Pick
	count int
	// plain is how many of the tuples are known to have no note.
	plain int
	// bytes includes bytesBefore, which are those of the same batch in earlier bags.
	bytes, bytesBefore int
	// want is how many tuples its taker asked for.
	want int
	// tail is the bag's end when the tuples were found.
	tail uint64
	// fallback is where the next match can be, if these tuples are replaced before they are taken.
	fallback uint64
	// more are the same taker's reservations in further bags. They end with this one.
	more []*Reservation
	// take is set once a Take is logged with these tuples.
	take *Call

	token     uint64
	offeredAt time.Duration
	offeredTo topology.NodeID
	ended     bool
	// isFirm is set on an offer to a taker that has waited for its turn.
	isFirm bool
	// isPaced is set if a claim has picked it under a rate, and must pay for it.
	isPaced bool
}

type reservations struct {
	bags map[store.BagKey]*reserved
	// spare is an empty one, which saves the usual take from making it.
	spare *reserved
	// offers are the reservations that wait for a commit. byAge may hold ended ones too.
	offers map[uint64]*Reservation
	byAge  []*Reservation
	// ranked is the memory of offersAhead.
	ranked rankedOffers
	// lapsed are the tokens of offers that ran out.
	lapsed map[uint64]bool
	// ignoredAt is, for each node, when it was made the latest offer that it let run out.
	ignoredAt map[topology.NodeID]time.Duration
}

func newReservations() reservations {
	return reservations{
		bags: map[store.BagKey]*reserved{}, offers: map[uint64]*Reservation{}, lapsed: map[uint64]bool{},
		ignoredAt: map[topology.NodeID]time.Duration{},
	}
}

// reserve adds free matches of g's pattern to held, which may be nil, until it has
// `want`. All come from one bag, whose returned jobs go first. It returns nil if there is still none.
func (l *Leader) reserve(g *group, held *Reservation, want int, budget *int) *Reservation {
	for held == nil || held.count < want && held.bytes < limits.BatchBytes {
		at := g.free.Current(&g.Query, l.Store, budget)
		if at == nil || held != nil && at.Bag != held.bag {
			break
		}
		var notes machine.NoteLoad
		notesLeft := math.MaxInt
		if want > machine.LeastNoted {
			notes = l.Machine.NoteLoadOf(at.Bag)
			if notesLeft = notes.Most(machine.NoteBudget) - held.noted(); notesLeft <= 0 {
				break
			}
		}
		most := want - held.size()
		if g.Paused != nil {
			if most = min(most, l.needs.Rates.Left(at.Bag)); most == 0 {
				l.putAside(g, want-held.size())
				continue
			}
		}
		from, until := &at.From, uint64(math.MaxUint64)
		returned, isReturned := l.Machine.Returned.Next(at.Bag, max(at.From, at.ReturnedFrom))
		if isReturned {
			at.ReturnedFrom = max(at.From, at.ReturnedFrom, returned.First)
			from, until = &at.ReturnedFrom, returned.End
		}
		end, reach := notes.Reach(*from, notesLeft)
		span, count, bytes, done := l.nextFree(g, at.Bag, from, min(until, end), min(most, reach), limits.BatchBytes-held.weight(), budget)
		if count > 1 && span.End > end { // Gaps have let it pass the notes that it has room for.
			end, _ = notes.Reach(span.First, notesLeft)
			span.End = min(span.End, end)
			count, bytes = l.Store.Measure(at.Bag, span.First, span.End)
			*from = span.End
		}
		if count > 0 {
			if held == nil {
				held = &Reservation{group: g, bag: at.Bag, tail: l.Store.Bag(at.Bag).Tail}
				g.users++
			}
			if len(held.spans) == 0 {
				held.spans, held.fallback = held.lone[:0], at.From
			}
			held.spans, held.count, held.bytes = append(held.spans, span), held.count+count, held.bytes+bytes
			if held.want = want; want > machine.LeastNoted {
				held.plain += count - notes.CountIn(span, count)
			}
			l.reservations.add(at.Bag, span, count)
		}
		if done && !isReturned {
			g.free.DropCurrent()
		}
	}
	return held
}

func (r *Reservation) size() int {
	if r == nil {
		return 0
	}
	return r.count
}

// noted is how many of the tuples may have a note.
func (r *Reservation) noted() int {
	if r == nil {
		return 0
	}
	return r.count - r.plain
}

func (r *Reservation) weight() int {
	if r == nil {
		return 0
	}
	return r.bytes
}

// nextFree moves *from past the next span of unreserved matches before until, and returns it.
// The span may be empty. done says that the bag has no more.
func (l *Leader) nextFree(g *group, bag store.BagKey, from *uint64, until uint64, maxCount, maxBytes int, budget *int) (
	span command.Span, count, bytes int, done bool,
) {
	others := l.reservations.bags[bag]
	if g.Pattern.Selective() {
		var next uint64
		*from, done = g.free.Reader.Find(l.Store, bag, g.Pattern, *from, budget, func(seq uint64, match []byte) bool {
			if seq >= until {
				next = seq
			} else if !others.has(seq) {
				span, count, bytes, next = command.Span{First: seq, End: seq + 1}, 1, len(match), seq+1
			}
			return next == 0
		})
		if next != 0 {
			*from, done = next, false
		}
		return span, count, bytes, done
	}
	*budget--
	maxCount = int(min(uint64(maxCount), until-*from))
	span.First, span.End, count, bytes = g.free.Reader.Span(l.Store, bag, *from, maxCount, maxBytes)
	if count == 0 {
		return span, 0, 0, !g.free.Reader.Waiting()
	}
	switch other, found := others.after(span.First); {
	case !found || other.First >= span.End:
	case other.First <= span.First:
		*from = others.nextGap(span.First)
		return span, 0, 0, false
	default:
		// Each sequence number is at most one tuple, so this many stay short of the reserved span
		// unless there are gaps, and then the first tuple alone does.
		limit := other.First
		_, span.End, count, bytes = l.Store.Span(bag, span.First, int(limit-span.First), maxBytes)
		if span.End > limit {
			_, span.End, count, bytes = l.Store.Span(bag, span.First, 1, maxBytes)
		}
		span.End = min(span.End, limit)
	}
	*from = span.End
	return span, count, bytes, false
}

// release ends a reservation, which may be nil, and offers again what is left of it.
func (l *Leader) release(held *Reservation) {
	if held == nil {
		return
	}
	held.ended = true
	if held.take != nil {
		delete(l.waiters.picking, held.take.attemptID())
	}
	for _, part := range held.more {
		l.release(part)
	}
	l.reservations.remove(held)
	for _, span := range held.spans {
		if left, count := l.Store.Read(held.bag, span.First, span.End, nil); uint64(count) == span.End-span.First {
			l.announceRun(held.bag, span.First, count, left)
		} else if count > 0 {
			l.announce(held.bag, span.First, left)
		}
	}
	l.leave(held.group)
}

// offer keeps a reservation for the commit that is to follow a Reserve, and returns its token. A node
// that has been silent since it let an offer run out is probably dead. It is told of the match, with
// the token zero, but nothing is kept for it.
func (l *Leader) offer(c *Call, held *Reservation) uint64 {
	if at, ok := l.reservations.ignoredAt[c.Ticket.Caller()]; ok && c.Ticket.HeardAt() <= at {
		l.release(held)
		return 0
	}
	held.token, held.offeredAt, held.offeredTo = l.Env.Random()|1, l.Now(), c.Ticket.Caller()
	held.isFirm = c.isQueued && c.blocked
	l.reservations.offers[held.token] = held
	l.reservations.byAge = append(l.reservations.byAge, held)
	return held.token
}

// redeem returns an offer's reservation, or nil if that has ended.
func (r *reservations) redeem(token uint64) *Reservation {
	held := r.offers[token]
	delete(r.offers, token)
	return held
}

// collect returns the reservation for a commit, or nil. A commit whose offer ran out, and that
// finds no free match, gets the match of a newer offer. Otherwise takers that are all too
// slow would pass one tuple round for ever.
func (l *Leader) collect(c *Call) *Reservation {
	r := &l.reservations
	if held := r.redeem(c.Token); held != nil || !r.lapsed[c.Token] {
		return held
	}
	delete(r.lapsed, c.Token)
	g, budget := l.groupFor(c), kernel.SearchBudget
	if free := l.reserve(g, nil, 1, &budget); free != nil {
		return free
	}
	for i, other := range slices.Backward(r.byAge) {
		switch {
		case r.offers[other.token] == nil:
		case other.group == g:
			return r.redeem(other.token)
		case len(r.byAge)-i <= yieldingOffers && l.holdsMatch(other, g):
			l.release(r.redeem(other.token))
			budget = kernel.SearchBudget
			return l.reserve(g, nil, 1, &budget)
		}
	}
	return nil
}

func (l *Leader) holdsMatch(held *Reservation, g *group) bool {
	bag := held.bag
	if len(held.spans) == 0 || bag.Space() != g.Space || bag.Area() != g.Area.Whole() || g.Area.Excludes(bag.Priority()) || !g.Pattern.Admits(bag.Signature()) ||
		g.Paused.Hides(bag) {
		return false
	}
	tuples, count := l.Store.Read(held.bag, held.spans[0].First, held.spans[0].End, nil)
	return count > 0 && g.Pattern.Matches(tuples)
}

// Decline ends an offer that its gateway has given up. A slow client may accept it all the same.
func (l *Leader) Decline(token uint64) {
	r := &l.reservations
	if r.offers[token] != nil {
		if len(r.lapsed) >= maxLapsed {
			clear(r.lapsed)
		}
		r.lapsed[token] = true
	}
	l.release(r.redeem(token))
}

func (l *Leader) expireReservations() {
	r := &l.reservations
	for len(r.byAge) > 0 && l.Now()-r.byAge[0].offeredAt >= offerTime {
		if held := r.byAge[0]; r.offers[held.token] != nil {
			r.ignoredAt[held.offeredTo] = held.offeredAt
			l.Decline(held.token)
		}
		r.byAge[0] = nil
		r.byAge = r.byAge[1:]
	}
}

// withdrawOffer frees the match of a Reserve whose caller has given up before it was told.
func (l *Leader) withdrawOffer(c *Call) { l.release(l.reservations.redeem(c.Token)) }
