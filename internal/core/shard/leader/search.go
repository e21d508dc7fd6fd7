package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// bagCost is the budget that finding the next bag and bringing it into memory use up.
var bagCost = threshold.Of(64, 2)

// maxLeads bounds a search's list. Past it, the search starts again.
var maxLeads = threshold.Of(64, 2)

// query is a pattern in one area of one space.
type query struct {
	space   uint64
	area    wire.Area
	pattern *tuple.Pattern
	// bag is the only bag of priority 0 that can match, or empty if there may be several.
	bag     store.BagKey
	machine *machine.Machine
	// paused is nil unless the query passes over those bags.
	paused *pausedBags
}

func (l *leader) newQuery(space uint64, area wire.Area, pattern []byte) query {
	parsed := tuple.MustParsePattern(pattern)
	return query{space, area, parsed, store.OnlyBag(space, area.Whole(), parsed), l.machine, nil}
}

// priorities are those that a match may have.
func (q *query) priorities() machine.Priorities { return q.machine.Priorities(q.space, q.bag) }

// nextBag returns the first bag after `after` that can hold a match, in the order of BagKey.WalksAfter.
// If r has to wait, it returns instead what to give as `after` next time.
func (q *query) nextBag(r *store.Reader, s *store.Shard, after store.BagKey) (store.BagKey, bool) {
	for priority := range q.priorities().Descending {
		if after != "" && priority > after.Priority() || q.area.Excludes(priority) {
			continue
		}
		if q.bag != "" {
			if bag := q.bag.At(priority); bag.WalksAfter(after) && !q.paused.hides(bag) {
				return bag, true
			}
			continue
		}
		area := q.area.At(priority)
		if after == "" || priority < after.Priority() {
			after = store.NewBagKey(q.space, area, nil)
		}
		if bag, ok := r.NextBag(s, q.space, area, q.pattern, after); ok {
			return bag, true
		}
	}
	return "", false
}

func (l *leader) shareIndex(bag store.BagKey, fields uint64) {
	l.proposeOwn(&command.Index{Space: bag.Space(), Area: bag.Area().At(bag.Priority()), Signature: bag.Signature(), Fields: fields})
}

// search is the places where a query may still find something. It can be put down
// and taken up again while the shard changes: tuples never change, and each one that
// appears is added as a lead. So when no place is left, there is no match at that
// instant.
type search struct {
	// leads are in order of priority, highest first. None has a lower one than the walk has reached.
	leads []lead
	// walking is set while the bags after `walked` are yet to be tried.
	walking bool
	walked  store.BagKey
	reader  store.Reader
}

// lead is a bag from some sequence number on.
type lead struct {
	bag  store.BagKey
	from uint64
	// returnedFrom is where the search among the bag's returned jobs goes on, if that is after from.
	returnedFrom uint64
}

func (s *search) restart() { s.leads, s.walking, s.walked = s.leads[:0], true, "" }

func (s *search) exhausted() bool { return len(s.leads) == 0 && !s.walking }

func (s *search) add(bag store.BagKey, from uint64) {
	for i := range s.leads {
		if known := &s.leads[i]; known.bag == bag {
			known.from, known.returnedFrom = min(known.from, from), min(known.returnedFrom, from)
			return
		}
	}
	switch {
	case s.walking && bag.WalksAfter(s.walked):
	case len(s.leads) == maxLeads:
		s.restart()
	default:
		place := len(s.leads)
		for place > 0 && s.leads[place-1].bag.Priority() < bag.Priority() {
			place--
		}
		s.leads = slices.Insert(s.leads, place, lead{bag: bag, from: from})
	}
}

// resumesAt returns the number from which the search has yet to look through a bag, if it has.
func (s *search) resumesAt(bag store.BagKey) (from uint64, ok bool) {
	for _, known := range s.leads {
		if known.bag == bag {
			return known.from, true
		}
	}
	return 0, s.walking && bag.WalksAfter(s.walked)
}

// mayOutrank reports whether the search may still find a match of a higher priority than this one.
func (s *search) mayOutrank(q *query, priority uint8) bool {
	if len(s.leads) > 0 && s.leads[0].bag.Priority() > priority {
		return true
	}
	return s.walking && (s.walked == "" || s.walked.Priority() > priority) && q.priorities().AnyAbove(priority)
}

// current returns the place to look next, or nil if there is none, the budget is spent
// or the disk is being waited for.
func (s *search) current(q *query, shard *store.Shard, budget *int) *lead {
	if *budget <= 0 || s.reader.Waiting() {
		return nil
	}
	for len(s.leads) == 0 && s.walking && *budget > 0 && !s.reader.Waiting() {
		*budget -= bagCost
		s.walked, s.walking = q.nextBag(&s.reader, shard, s.walked)
		if s.walking && !s.reader.Waiting() && !q.paused.hides(s.walked) {
			s.leads = append(s.leads, lead{bag: s.walked})
		}
	}
	if len(s.leads) == 0 {
		return nil
	}
	return &s.leads[0]
}

// dropCurrent says that the current place has nothing more.
func (s *search) dropCurrent() { s.leads = append(s.leads[:0], s.leads[1:]...) }

// findAny returns a match, reserved or not, and stays at it.
func (s *search) findAny(q *query, shard *store.Shard, budget *int) (match []byte) {
	for at := s.current(q, shard, budget); at != nil; at = s.current(q, shard, budget) {
		next, done := s.reader.Find(shard, at.bag, q.pattern, at.from, budget, func(seq uint64, found []byte) bool {
			at.from, match = seq, append([]byte(nil), found...)
			return false
		})
		switch {
		case match != nil:
			return match
		case done:
			s.dropCurrent()
		default:
			at.from = next
		}
	}
	return nil
}
