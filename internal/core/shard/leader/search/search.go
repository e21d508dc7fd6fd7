// Package search finds the matches of a pattern in a shard's bags, a bounded amount of work at a time.
package search

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// BagCost is the budget that finding the next bag and bringing it into memory use up.
var BagCost = threshold.Of(64, 2)

// maxLeads bounds a search's list. Past it, the search starts again.
var maxLeads = threshold.Of(64, 2)

// Query is a pattern in one area of one space.
type Query struct {
	Space   uint64
	Area    wire.Area
	Pattern *tuple.Pattern
	// Bag is the only bag of priority 0 that can match, or empty if there may be several.
	Bag     store.BagKey
	Machine *machine.Machine
	// Paused is nil unless the query passes over those bags.
	Paused *Paused
}

// NewQuery is for a pattern that has been checked.
func NewQuery(m *machine.Machine, space uint64, area wire.Area, pattern []byte) Query {
	parsed := tuple.MustParsePattern(pattern)
	return Query{space, area, parsed, store.OnlyBag(space, area.Whole(), parsed), m, nil}
}

// Priorities are those that a match may have.
func (q *Query) Priorities() base.Priorities { return q.Machine.Priorities(q.Space, q.Bag) }

// NextBag returns the first bag after `after` that can hold a match, in the order of BagKey.WalksAfter.
// If r has to wait, it returns instead what to give as `after` next time.
func (q *Query) NextBag(r *store.Reader, s *store.Shard, after store.BagKey) (store.BagKey, bool) {
	for priority := range q.Priorities().Descending {
		if after != "" && priority > after.Priority() || q.Area.Excludes(priority) {
			continue
		}
		if q.Bag != "" {
			if bag := q.Bag.At(priority); bag.WalksAfter(after) && !q.Paused.Hides(bag) {
				return bag, true
			}
			continue
		}
		area := q.Area.At(priority)
		if after == "" || priority < after.Priority() {
			after = store.NewBagKey(q.Space, area, nil)
		}
		if bag, ok := r.NextBag(s, q.Space, area, q.Pattern, after); ok {
			return bag, true
		}
	}
	return "", false
}

// Places is the places where a query may still find something. It can be put down
// and taken up again while the shard changes: tuples never change, and each one that
// appears is added as a lead. So when no place is left, there is no match at that
// instant.
type Places struct {
	// Leads are in order of priority, highest first. None has a lower one than the walk has reached.
	Leads []Lead
	// walking is set while the bags after `walked` are yet to be tried.
	walking bool
	walked  store.BagKey
	Reader  store.Reader
}

// Lead is a bag from some sequence number on.
type Lead struct {
	Bag  store.BagKey
	From uint64
	// ReturnedFrom is where the search among the bag's returned jobs goes on, if that is after from.
	ReturnedFrom uint64
}

// Restart has the search go through all of its bags again.
func (s *Places) Restart() { s.Leads, s.walking, s.walked = s.Leads[:0], true, "" }

// Exhausted reports whether no place is left, so that there is no match.
func (s *Places) Exhausted() bool { return len(s.Leads) == 0 && !s.walking }

// Add notes that a bag may have a match from this number on.
func (s *Places) Add(bag store.BagKey, from uint64) {
	for i := range s.Leads {
		if known := &s.Leads[i]; known.Bag == bag {
			known.From, known.ReturnedFrom = min(known.From, from), min(known.ReturnedFrom, from)
			return
		}
	}
	switch {
	case s.walking && bag.WalksAfter(s.walked):
	case len(s.Leads) == maxLeads:
		s.Restart()
	default:
		place := len(s.Leads)
		for place > 0 && s.Leads[place-1].Bag.Priority() < bag.Priority() {
			place--
		}
		s.Leads = slices.Insert(s.Leads, place, Lead{Bag: bag, From: from})
	}
}

// ResumesAt returns the number from which the search has yet to look through a bag, if it has.
func (s *Places) ResumesAt(bag store.BagKey) (from uint64, ok bool) {
	for _, known := range s.Leads {
		if known.Bag == bag {
			return known.From, true
		}
	}
	return 0, s.walking && bag.WalksAfter(s.walked)
}

// MayOutrank reports whether the search may still find a match of a higher priority than this one.
func (s *Places) MayOutrank(q *Query, priority uint8) bool {
	if len(s.Leads) > 0 && s.Leads[0].Bag.Priority() > priority {
		return true
	}
	return s.walking && (s.walked == "" || s.walked.Priority() > priority) && q.Priorities().AnyAbove(priority)
}

// Current returns the place to look next, or nil if there is none, the budget is spent
// or the disk is being waited for.
func (s *Places) Current(q *Query, shard *store.Shard, budget *int) *Lead {
	if *budget <= 0 || s.Reader.Waiting() {
		return nil
	}
	for len(s.Leads) == 0 && s.walking && *budget > 0 && !s.Reader.Waiting() {
		*budget -= BagCost
		s.walked, s.walking = q.NextBag(&s.Reader, shard, s.walked)
		if s.walking && !s.Reader.Waiting() && !q.Paused.Hides(s.walked) {
			s.Leads = append(s.Leads, Lead{Bag: s.walked})
		}
	}
	if len(s.Leads) == 0 {
		return nil
	}
	return &s.Leads[0]
}

// DropCurrent says that the current place has nothing more.
func (s *Places) DropCurrent() { s.Leads = append(s.Leads[:0], s.Leads[1:]...) }

// FindAny returns a match, reserved or not, and stays at it.
func (s *Places) FindAny(q *Query, shard *store.Shard, budget *int) (match []byte) {
	for at := s.Current(q, shard, budget); at != nil; at = s.Current(q, shard, budget) {
		next, done := s.Reader.Find(shard, at.Bag, q.Pattern, at.From, budget, func(seq uint64, found []byte) bool {
			at.From, match = seq, append([]byte(nil), found...)
			return false
		})
		switch {
		case match != nil:
			return match
		case done:
			s.DropCurrent()
		default:
			at.From = next
		}
	}
	return nil
}

// PlainBag is the query's only bag without its area and priority, or empty if there may be several.
func (q *Query) PlainBag() store.BagKey {
	if q.Bag == "" {
		return ""
	}
	return q.Bag.Plain()
}

// Paused has the patterns of paused bags, by space.
type Paused map[uint64][]*tuple.Pattern

// Hides reports whether a bag is paused. p may be nil.
func (p *Paused) Hides(bag store.BagKey) bool {
	return p != nil && slices.ContainsFunc((*p)[bag.Space()], func(paused *tuple.Pattern) bool { return catalog.PausedBags(paused).Has(bag.Signature()) })
}

// Meet reports whether a pattern may match a tuple of a paused bag.
func (p *Paused) Meet(space uint64, pattern *tuple.Pattern) bool {
	return slices.ContainsFunc((*p)[space], func(paused *tuple.Pattern) bool { return catalog.PausedBags(paused).Meets(pattern) })
}
