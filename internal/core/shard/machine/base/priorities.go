package base

import (
	"iter"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Each priority of a signature has its own bag in each area. So that tuples without one cost no
// further look-ups, the ledger lists the priorities that have ever been used: for each space, and for
// each bucket of its signatures. A listed priority may have no tuple.

// Priorities has a bit for each priority of a set.
type Priorities uint16

const onlyDefault Priorities = 1

// Descending yields the priorities, highest first.
func (p Priorities) Descending(yield func(uint8) bool) {
	for p != 0 {
		highest := uint8(bits.Len16(uint16(p)) - 1)
		if !yield(highest) {
			return
		}
		p &^= 1 << highest
	}
}

// AnyAbove reports whether the set has a higher priority than this one.
func (p Priorities) AnyAbove(priority uint8) bool { return p>>(priority+1) != 0 }

func wholeSpace(space uint64) BagBucket { return BagBucket{space, BagBuckets} }

// SignatureBucket returns the bucket that a bag shares with its other priorities and areas.
func SignatureBucket(bag store.BagKey) BagBucket {
	return BagBucket{bag.Space(), uint16(xxhash.Sum64(bag.Signature()) % BagBuckets)}
}

// NotePriority is told of a bag with a priority above 0 that has got tuples.
func (st *Common) NotePriority(bag store.BagKey) {
	st.UsedPriorities.AddBits(wholeSpace(bag.Space()), 1<<bag.Priority())
	st.UsedPriorities.AddBits(SignatureBucket(bag), 1<<bag.Priority())
}

// Priorities returns those that tuples of a bag's signature may have, or with the bag "", any tuples
// of the space. They always include 0.
func (st *Common) Priorities(space uint64, bag store.BagKey) Priorities {
	if st.UsedPriorities.IsEmpty() {
		return onlyDefault
	}
	used := st.UsedPriorities.Get(wholeSpace(space))
	if used != 0 && bag != "" {
		used = st.UsedPriorities.Get(SignatureBucket(bag))
	}
	return onlyDefault | Priorities(used)
}

// EachPriority yields the bags that differ from this one only in priority, highest first.
func (st *Common) EachPriority(bag store.BagKey) iter.Seq[store.BagKey] {
	return func(yield func(store.BagKey) bool) {
		for priority := range st.Priorities(bag.Space(), bag).Descending {
			if !yield(bag.At(priority)) {
				return
			}
		}
	}
}

// Live counts the tuples of a bag's signature and area, whatever their priority.
func (st *Common) Live(bag store.BagKey) (count uint64) {
	if bag == "" {
		return 0
	}
	for part := range st.EachPriority(bag) {
		count += st.Store.Bag(part).Live
	}
	return count
}

// MayBeOutranked reports false only if no match of a pattern has a higher priority than this bag.
func (st *Common) MayBeOutranked(bag store.BagKey, pattern *tuple.Pattern) bool {
	if !st.Priorities(bag.Space(), "").AnyAbove(bag.Priority()) {
		return false
	}
	if _, oneSignature := pattern.Signature(); !oneSignature {
		return true
	}
	for other := range st.EachPriority(bag) {
		if other.Priority() > bag.Priority() && st.Store.Bag(other).Live > 0 {
			return true
		}
	}
	return false
}

// DropPriorities forgets those of a space.
func (st *Common) DropPriorities(space uint64) { st.UsedPriorities.DropSpace(space) }
