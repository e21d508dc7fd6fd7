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
// fixed order. For jobs, these are the cancelled and the dropped. It is for display only.
func (m *Machine) Removed() iter.Seq2[store.BagKey, uint64] { return maps.All(m.ledger.removed) }

// tallyRemoval counts in every bag, since a keyed campaign may not have reached this shard yet.
// It waits for version 2, so that all replicas keep the same count.
func (m *Machine) tallyRemoval(bag store.BagKey, count uint64) {
	if m.Version() < wire.Version2 || bag.Area() == wire.Loading || len(bag) > talliedKeyBytes {
		return
	}
	if bag.Area() == wire.Delayed {
		bag = bag.Plain()
	}
	m.ledger.removed[bag.At(0)] += count
	if len(m.ledger.removed) > talliedRemovals {
		maps.DeleteFunc(m.ledger.removed, func(bag store.BagKey, _ uint64) bool {
			return m.ledger.finished[bag.Plain()] == 0
		})
	}
}
