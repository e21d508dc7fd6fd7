package store

import (
	"math"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// Usage is the size of a space's tuples on one shard, as rows. It is the same on every replica.
//
// The store does not save it, since earlier releases must be able to read a shard's record. Its owner does, and gives
// it back with SetUsage. Tuples that were stored before it was kept are counted a step at a time, in the order of their bags.
type Usage struct {
	Bytes int64
	// If IsPartial is set, Bytes leaves out the bags after Bag, and the tuples of Bag in [From, End).
	IsPartial bool
	Bag       BagKey
	From, End uint64
}

// bagCountCost is what finding a bag takes of CountOn's budget.
const bagCountCost = 4 << 10

// isCounted leaves out what only keeps track of a user's tuples.
func isCounted(area wire.Area) bool { return area != wire.Timers && area != wire.Loading }

// Usage returns that of a space.
func (s *Shard) Usage(space uint64) Usage {
	if sp := s.spaces[space]; sp != nil {
		return sp.usage
	}
	return Usage{}
}

// SetUsage is for a space that has tuples.
func (s *Shard) SetUsage(space uint64, usage Usage) { s.space(space).usage = usage }

// CountOn adds about so many bytes of tuples to a partial Usage.
func (s *Shard) CountOn(space uint64, budget int) {
	for sp := s.spaces[space]; sp != nil && sp.usage.IsPartial && budget > 0; budget -= bagCountCost {
		u := &sp.usage
		if u.From >= u.End {
			sp.beginNextCount()
			continue
		}
		_, end, _, _ := s.Span(u.Bag, u.From, math.MaxInt32, budget)
		_, bytes := s.Measure(u.Bag, u.From, min(end, u.End))
		u.Bytes, u.From, budget = u.Bytes+int64(bytes), end, budget-bytes
	}
}

func (sp *space) beginNextCount() {
	u := &sp.usage
	for code := range math.MaxUint8 + 1 {
		area := wire.Area(code)
		if !isCounted(area.Whole()) || u.Bag != "" && area < wire.Area(u.Bag[spaceBytes]) {
			continue
		}
		if k, found := sp.nextBag(area, nil, u.Bag, sp.firstCold); found {
			u.Bag, u.From, u.End = k, 0, sp.shard.Bag(k).Tail
			return
		}
	}
	*u = Usage{Bytes: u.Bytes}
}

// resize follows a change of the bag's tuples.
func (b *bag) resize(bytes int) {
	if u := &b.space.usage; isCounted(b.key.Area()) && (!u.IsPartial || b.key <= u.Bag) {
		u.Bytes += int64(bytes)
	}
}

// countBeforeRemoval adds to a partial Usage the tuples that resize is about to take off it.
func (b *bag) countBeforeRemoval(from, end uint64) {
	if u := &b.space.usage; u.IsPartial && b.key == u.Bag {
		_, bytes := b.shard().Measure(b.key, max(from, u.From), min(end, u.End))
		u.Bytes += int64(bytes)
	}
}
