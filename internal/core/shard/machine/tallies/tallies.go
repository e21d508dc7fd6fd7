package tallies

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// For display, finished jobs are counted in MostBags bags with keys of up to KeyBytes. Jobs that begin with an ID each
// have a bag of their own, and soon fill those places. So from version 3 on a new bag always gets a place, at the
// cost of the lowest counts of the most crowded families. A family is the bags of one space that have the same types.
const MostBags, KeyBytes = 1024, 512

// State counts, for each bag, the tuples that have left it for good.
type State struct {
	wiring

	// finished counts each bag's finished jobs, and removed its tuples that were taken without a claim.
	finished, removed map[store.BagKey]uint64
	// untallied has the spaces that lost a count of finished jobs before version 6. The space 0 stands for any.
	untallied map[uint64]bool
}

// CountFinished adds to the finished jobs of a plain bag.
func (st *State) CountFinished(bag store.BagKey, count uint64) {
	if st.finished[bag] > 0 || st.findPlaceFor(bag) {
		st.finished[bag] += count
	}
}

// Finished yields how many jobs were finished from each bag, in no fixed order.
func (st *State) Finished() iter.Seq2[store.BagKey, uint64] { return maps.All(st.finished) }

func (st *State) findPlaceFor(bag store.BagKey) bool {
	switch {
	case len(bag) > KeyBytes:
		return false
	case len(st.finished) < MostBags:
		return true
	case st.Version() < wire.Version3:
		st.untallied[base.NoSpace] = true
		return false
	}
	for _, other := range LeastOfCrowded(st.finished, func(count uint64) uint64 { return count }) {
		delete(st.finished, other)
		if st.Version() < wire.Version6 {
			st.untallied[other.Space()] = true
		}
	}
	return true
}

// UntalliedSpaces returns those that had lost a tally before version 6, from which the marks of stages start.
func (st *State) UntalliedSpaces() []uint64 {
	if st.Version() < wire.Version3 {
		return nil
	}
	maps.DeleteFunc(st.untallied, func(space uint64, _ bool) bool { return st.Dropped(space) })
	return slices.Sorted(maps.Keys(st.untallied))
}

// IsUntallied reports whether a space is among those.
func (st *State) IsUntallied(space uint64) bool { return st.untallied[space] }

// AllUntallied yields them in no fixed order, at any version.
func (st *State) AllUntallied() iter.Seq[uint64] { return maps.Keys(st.untallied) }

// Keys returns the keys of all counts, in no fixed order.
func (st *State) Keys() []store.BagKey {
	return slices.AppendSeq(slices.Collect(maps.Keys(st.finished)), maps.Keys(st.removed))
}

// DropSpace forgets a space.
func (st *State) DropSpace(space uint64) {
	inSpace := func(bag store.BagKey, _ uint64) bool { return bag.Space() == space }
	maps.DeleteFunc(st.finished, inSpace)
	maps.DeleteFunc(st.removed, inSpace)
}

// Copy returns counts that a checkpoint may sort off the loop.
func (st *State) Copy() (finished, removed map[store.BagKey]uint64) {
	return maps.Clone(st.finished), maps.Clone(st.removed)
}

// Load restores the counts, and the spaces that have lost some.
func (st *State) Load(finished, removed []base.BagCounter, spaces []uint64) {
	st.finished, st.removed = base.MapCounters(finished), base.MapCounters(removed)
	st.untallied = map[uint64]bool{}
	for _, space := range spaces {
		st.untallied[space] = true
	}
	if st.Version() < wire.Version3 && len(st.finished) >= MostBags {
		st.untallied[base.NoSpace] = true
	}
}

// LeastOfCrowded returns the quarter of the bags that have the most bags of their family ahead of them.
func LeastOfCrowded[V any](bags map[store.BagKey]V, countOf func(V) uint64) (least []store.BagKey) {
	type ranked struct {
		bag   store.BagKey
		count uint64
		ahead int
	}
	type family struct {
		space uint64
		shape string
	}
	list := make([]ranked, 0, len(bags))
	for bag, value := range bags {
		list = append(list, ranked{bag: bag, count: countOf(value)})
	}
	slices.SortFunc(list, func(a, b ranked) int { return cmp.Or(cmp.Compare(b.count, a.count), cmp.Compare(b.bag, a.bag)) })
	seen := map[family]int{}
	for i := range list {
		of := family{list[i].bag.Space(), string(list[i].bag.Signature().Shape())}
		list[i].ahead = seen[of]
		seen[of]++
	}
	slices.SortStableFunc(list, func(a, b ranked) int { return cmp.Compare(a.ahead, b.ahead) })
	for _, entry := range list[len(list)-len(list)/4:] {
		least = append(least, entry.bag)
	}
	return least
}
