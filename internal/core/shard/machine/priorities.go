package machine

import (
	"iter"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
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

func wholeSpace(space uint64) bagBucket { return bagBucket{space, bagBuckets} }

func signatureBucket(bag store.BagKey) bagBucket {
	return bagBucket{bag.Space(), uint16(xxhash.Sum64(bag.Signature()) % bagBuckets)}
}

func (m *Machine) notePriority(bag store.BagKey) {
	m.ledger.priorities.addBits(wholeSpace(bag.Space()), 1<<bag.Priority())
	m.ledger.priorities.addBits(signatureBucket(bag), 1<<bag.Priority())
}

// Priorities returns those that tuples of a bag's signature may have, or with the bag "", any tuples
// of the space. They always include 0.
func (m *Machine) Priorities(space uint64, bag store.BagKey) Priorities {
	if m.ledger.priorities.isEmpty() {
		return onlyDefault
	}
	used := m.ledger.priorities.get(wholeSpace(space))
	if used != 0 && bag != "" {
		used = m.ledger.priorities.get(signatureBucket(bag))
	}
	return onlyDefault | Priorities(used)
}

// EachPriority yields the bags that differ from this one only in priority, highest first.
func (m *Machine) EachPriority(bag store.BagKey) iter.Seq[store.BagKey] {
	return func(yield func(store.BagKey) bool) {
		for priority := range m.Priorities(bag.Space(), bag).Descending {
			if !yield(bag.At(priority)) {
				return
			}
		}
	}
}

// Live counts the tuples of a bag's signature and area, whatever their priority.
func (m *Machine) Live(bag store.BagKey) uint64 { return m.BagVersion(bag).Live }

// BagVersion returns the version of a bag with all its priorities, or zero for "". An insert raises
// a tail for good, even if its bag was empty, and between inserts the tuples only become fewer.
func (m *Machine) BagVersion(bag store.BagKey) (version command.BagVersion) {
	if bag == "" {
		return version
	}
	version.Tail = m.LastLoss()
	for part := range m.EachPriority(bag) {
		info := m.store.Bag(part)
		version = command.BagVersion{Tail: version.Tail + info.Tail, Live: version.Live + info.Live}
	}
	return version
}

// MayBeOutranked reports false only if no match of a pattern has a higher priority than this bag.
func (m *Machine) MayBeOutranked(bag store.BagKey, pattern *tuple.Pattern) bool {
	if !m.Priorities(bag.Space(), "").AnyAbove(bag.Priority()) {
		return false
	}
	if _, oneSignature := pattern.Signature(); !oneSignature {
		return true
	}
	for other := range m.EachPriority(bag) {
		if other.Priority() > bag.Priority() && m.store.Bag(other).Live > 0 {
			return true
		}
	}
	return false
}

func (m *Machine) dropPriorities(space uint64) { m.ledger.priorities.dropSpace(space) }
