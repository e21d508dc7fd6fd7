package tallies

import (
	"iter"
	"maps"

	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// talliedRemovals leaves room beside the waiting and parked bags of every tallied campaign.
const talliedRemovals = 3 * MostBags

// Removed yields how many tuples left each waiting or parked bag without a claim, in no
// fixed order. For jobs, these are the cancelled and the dropped. A key in the delayed area
// counts the moved. It is for display only.
func (st *State) Removed() iter.Seq2[store.BagKey, uint64] { return maps.All(st.removed) }

// FinishedIn returns how many of a bag's jobs have finished. It is for display only.
func (st *State) FinishedIn(bag store.BagKey) uint64 { return st.finished[bag] }

// TallyRemoval counts tuples that have left a bag without a claim. It does so for any bag, since a keyed campaign may
// not have had a job on this shard yet. It counts from version 2 on, so that all replicas agree.
func (st *State) TallyRemoval(bag store.BagKey, count uint64) {
	if st.Version() < wire.Version2 || bag.Area() == wire.Loading {
		return
	}
	if bag.Area() == wire.Delayed {
		bag = bag.Plain()
	}
	st.addRemoved(bag.At(0), count)
}

// TallyMove counts tuples that left for another space. From version 3 they are kept apart from the cancelled.
func (st *State) TallyMove(from store.BagKey, count uint64) {
	if st.Version() < wire.Version3 {
		st.TallyRemoval(from, count)
	} else {
		st.addRemoved(movedTally(from), count)
	}
}

// movedTally is the key of a bag's moved tuples among the removed. It uses the one area that no other removal does.
func movedTally(bag store.BagKey) store.BagKey { return bag.Plain().In(wire.Delayed) }

func (st *State) addRemoved(tally store.BagKey, count uint64) {
	if len(tally) > KeyBytes {
		return
	}
	if st.removed[tally] += count; st.removed[tally] == count || st.Version() < wire.Version5 {
		st.boundRemovals()
	}
}

// boundRemovals keeps the tallies of bags with finished jobs. Before version 5, it forgets all others.
func (st *State) boundRemovals() {
	if len(st.removed) <= talliedRemovals {
		return
	}
	hasJobs := func(bag store.BagKey, _ uint64) bool { return st.finished[bag.Plain()] > 0 }
	if st.Version() < wire.Version5 {
		maps.DeleteFunc(st.removed, func(bag store.BagKey, count uint64) bool { return !hasJobs(bag, count) })
		return
	}
	others := maps.Clone(st.removed)
	maps.DeleteFunc(others, hasJobs)
	for _, bag := range LeastOfCrowded(others, func(count uint64) uint64 { return count }) {
		delete(st.removed, bag)
	}
}

// UntallyRemoval takes back the count of tuples whose take has been undone.
func (st *State) UntallyRemoval(bag store.BagKey, count uint64) {
	base.Subtract(st.removed, bag.At(0), min(count, st.removed[bag.At(0)]))
}

// MayHaveLostRemovals reports whether the table may have been full. It then lost a quarter, and kept no trace of that.
func (st *State) MayHaveLostRemovals() bool { return len(st.removed) > talliedRemovals/2 }
