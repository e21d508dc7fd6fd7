package machine

import (
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Past returns this shard's part of [wire.Reply.Past], and how many tallies it may have searched.
func (m *Machine) Past(space uint64, pattern *tuple.Pattern) (past uint8, searched int) {
	finished, removed := m.ledger.finished, m.ledger.removed
	only := store.OnlyBag(space, wire.Waiting, pattern)
	if only == "" {
		searched = len(finished) + len(removed)
		for _, tallies := range [...]map[store.BagKey]uint64{finished, removed} {
			for bag := range tallies {
				if bag.Space() == space && pattern.Admits(bag.Signature()) {
					return wire.PastSome, searched
				}
			}
		}
	} else if finished[only]+removed[only]+removed[only.In(wire.Parked)] > 0 {
		return wire.PastSome, 0
	}
	if len(finished) >= talliedBags || len(only) > talliedKeyBytes {
		return wire.PastUnknown, searched
	}
	return wire.PastNone, searched
}
