package machine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// For display, finished jobs are counted in talliedBags bags with keys of up to talliedKeyBytes. Jobs that begin with an ID each
// have a bag of their own, and soon fill those places. So from version 3 on a new bag always gets a place, at the
// cost of the lowest counts of the most crowded families. A family is the bags of one space that have the same types.
const talliedBags, talliedKeyBytes = 1024, 512

func (m *Machine) tallyFinished(claims []*Claim) {
	for len(claims) > 0 {
		bag, alike := claims[0].run.bag, 1
		for alike < len(claims) && claims[alike].run.bag == bag {
			alike++
		}
		if key := bag.key.Plain(); m.ledger.finished[key] > 0 || m.findPlaceFor(key) {
			m.ledger.finished[key] += uint64(alike)
		}
		m.timeJobs(bag, claims[:alike])
		claims = claims[alike:]
	}
}

func (m *Machine) findPlaceFor(bag store.BagKey) bool {
	switch {
	case len(bag) > talliedKeyBytes:
		return false
	case len(m.ledger.finished) < talliedBags:
		return true
	case m.Version() < wire.Version3:
		m.ledger.untallied[noSpace] = true
		return false
	}
	for _, other := range leastOfCrowded(m.ledger.finished, func(count uint64) uint64 { return count }) {
		delete(m.ledger.finished, other)
		if m.Version() < wire.Version6 {
			m.ledger.untallied[other.Space()] = true
		}
	}
	return true
}

// untalliedSpaces returns those that had lost a tally before version 6, from which the marks of stages start.
func (m *Machine) untalliedSpaces() []uint64 {
	if m.Version() < wire.Version3 {
		return nil
	}
	maps.DeleteFunc(m.ledger.untallied, func(space uint64, _ bool) bool { return m.Dropped(space) })
	return slices.Sorted(maps.Keys(m.ledger.untallied))
}

func (m *Machine) loadUntallied(spaces []uint64) {
	m.ledger.untallied = map[uint64]bool{}
	for _, space := range spaces {
		m.ledger.untallied[space] = true
	}
	if m.Version() < wire.Version3 && len(m.ledger.finished) >= talliedBags {
		m.ledger.untallied[noSpace] = true
	}
}

// leastOfCrowded returns the quarter of the bags that have the most bags of their family ahead of them.
func leastOfCrowded[V any](bags map[store.BagKey]V, countOf func(V) uint64) (least []store.BagKey) {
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
