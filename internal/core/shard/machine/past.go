package machine

import (
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Past returns this shard's part of [wire.Reply.Past], and how many tallies it may have searched.
func (m *Machine) Past(space uint64, pattern *tuple.Pattern) (past uint8, searched int) {
	finished, removed, values := m.ledger.finished, m.ledger.removed, &m.ledger.past
	if values.hasClaimed(space, pattern) {
		return wire.PastSome, 0
	}
	past = wire.PastNone
	only := store.OnlyBag(space, wire.Waiting, pattern)
	if m.mayLackTally(space) || len(only) > talliedKeyBytes || m.hasShrunk(space, pattern) {
		past = wire.PastUnknown
	}
	removedFrom := func(bag store.BagKey) uint64 {
		return removed[bag] + removed[bag.In(wire.Parked)] + removed[movedTally(bag)]
	}
	hadJobs := func(bag store.BagKey) {
		past = max(past, values.ofFinished(bag, pattern))
		if removedFrom(bag.Plain()) > 0 { // the values of such jobs are not kept
			past = max(past, wire.PastUnknown)
		}
	}
	if only != "" {
		if finished[only]+removedFrom(only) > 0 {
			hadJobs(only)
		}
		return past, 0
	}
	for shape := range m.jobBags.marks { // These also stand for the bags that have no tally.
		if shape.space == space && pattern.Bound|pattern.Ranged == 0 && pattern.AdmitsShape([]byte(shape.shape)) {
			past = wire.PastSome
		}
	}
	for _, tallies := range [...]map[store.BagKey]uint64{finished, removed} {
		for bag := range tallies {
			if past != wire.PastSome && bag.Space() == space && pattern.Admits(bag.Signature()) {
				hadJobs(bag)
			}
		}
	}
	return past, len(m.jobBags.marks) + len(finished) + len(removed)
}
