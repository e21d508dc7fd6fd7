package machine

import (
	"iter"
	"maps"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// talliedRemovals leaves room beside the waiting and parked bags of every tallied campaign.
const talliedRemovals = 3 * talliedBags

// Removed yields how many tuples left each waiting or parked bag without a claim, in no
// fixed order. For jobs, these are the cancelled and the dropped. A key in the delayed area
// counts the moved. It is for display only.
func (m *Machine) Removed() iter.Seq2[store.BagKey, uint64] { return maps.All(m.ledger.removed) }

// FinishedIn returns how many of a bag's jobs have finished. It is for display only.
func (m *Machine) FinishedIn(bag store.BagKey) uint64 { return m.ledger.finished[bag] }

// tallyRemoval counts in every bag, since a keyed campaign may not have reached this shard yet.
// It waits for version 2, so that all replicas keep the same count.
func (m *Machine) tallyRemoval(bag store.BagKey, count uint64) {
	if m.Version() < wire.Version2 || bag.Area() == wire.Loading {
		return
	}
	if bag.Area() == wire.Delayed {
		bag = bag.Plain()
	}
	m.addRemoved(bag.At(0), count)
}

// tallyMove counts tuples that left for another space. From version 3 they are kept apart from the cancelled.
func (m *Machine) tallyMove(from store.BagKey, count uint64) {
	if m.Version() < wire.Version3 {
		m.tallyRemoval(from, count)
	} else {
		m.addRemoved(movedTally(from), count)
	}
}

// movedTally is the key of a bag's moved tuples among the removed. It uses the one area that no other removal does.
func movedTally(bag store.BagKey) store.BagKey { return bag.Plain().In(wire.Delayed) }

func (m *Machine) addRemoved(tally store.BagKey, count uint64) {
	if len(tally) > talliedKeyBytes {
		return
	}
	if m.ledger.removed[tally] += count; m.ledger.removed[tally] == count || m.Version() < wire.Version5 {
		m.boundRemovals()
	}
}

// boundRemovals keeps the tallies of bags with finished jobs. Before version 5, it forgets all others.
func (m *Machine) boundRemovals() {
	if len(m.ledger.removed) <= talliedRemovals {
		return
	}
	hasJobs := func(bag store.BagKey, _ uint64) bool { return m.ledger.finished[bag.Plain()] > 0 }
	if m.Version() < wire.Version5 {
		maps.DeleteFunc(m.ledger.removed, func(bag store.BagKey, count uint64) bool { return !hasJobs(bag, count) })
		return
	}
	others := maps.Clone(m.ledger.removed)
	maps.DeleteFunc(others, hasJobs)
	for _, bag := range leastOfCrowded(others, func(count uint64) uint64 { return count }) {
		delete(m.ledger.removed, bag)
	}
}
