package store

import (
	"cmp"
	"slices"
)

// All of a node's large indexes share tuning.indexBytes. Past that, runs go to the disk and their pages leave memory.
// No index is dropped for want of memory, so nothing is built twice, whatever the sizes of the bags.

// indexMemory is in bytes.
type indexMemory struct {
	// loose runs are nowhere else, and cached entries are on disk too.
	loose, cached int64
	// filters are those of stored runs, and idleFilters those of them whose index is not searched.
	filters, idleFilters int64
}

func (m *indexMemory) add(other indexMemory, sign int64) {
	m.loose, m.cached = m.loose+sign*other.loose, m.cached+sign*other.cached
	m.filters, m.idleFilters = m.filters+sign*other.filters, m.idleFilters+sign*other.idleFilters
}

func (m *indexMemory) total() int64 { return m.loose + m.cached + m.filters }

// filterBytes is the part of the budget that filters may have. They spare the most reading for their size.
func (e *Engine) filterBytes() int64 { return e.tuning.indexBytes * 2 / 3 }

const runOverhead = 192

func (x *index) account() {
	if x.released {
		return
	}
	size := int64(indexOverhead)
	if x.built() {
		var now indexMemory
		x.entries = 0
		for i, r := range x.runs {
			entries, filter := entryBytes*int64(cap(r.entries)+len(r.pages)*r.pageSize), 8*int64(len(r.filter))
			if i < x.stored {
				now.cached, now.filters = now.cached+entries, now.filters+filter
			} else {
				now.loose += entries + filter
			}
			size += runOverhead + entries + filter + fenceBytes*int64(len(r.fences)) + 8*int64(cap(r.dead))
			x.entries += uint64(r.count)
		}
		if !x.isSearched {
			now.idleFilters = now.filters
		}
		if x.isLarge {
			x.setMemory(now)
		}
	}
	x.bag.shard().recharge(&x.charge, size, false)
}

func (x *index) setMemory(now indexMemory) {
	all := &x.engine().indexMemory
	all.add(x.memory, -1)
	all.add(now, 1)
	x.memory = now
}

func (x *index) forgetContents() {
	if x.built() {
		x.setMemory(indexMemory{})
		x.runs, x.contents = nil, nil
	}
}

// hasRoomToIndex is false while the disk is far behind the builders, or cannot take their runs.
func (e *Engine) hasRoomToIndex() bool { return e.indexMemory.loose <= 2*e.tuning.indexBytes }

// limitIndexMemory has the largest runs written, and lets go of the pages that have gone unused for longest.
// Those of indexes that are only kept for a future leader go first.
func (e *Engine) limitIndexMemory() {
	budget := e.tuning.indexBytes
	if e.indexMemory.total() <= budget && e.indexMemory.filters <= e.filterBytes() {
		return
	}
	order := slices.Clone(e.largeIndexes)
	sortBy := func(measure func(*index) int64) {
		slices.SortStableFunc(order, func(a, b largeIndex) int {
			return cmp.Or(cmp.Compare(flagNumber(a.of.isSearched), flagNumber(b.of.isSearched)), cmp.Compare(measure(a.index), measure(b.index)))
		})
	}
	budget -= min(e.indexMemory.filters, e.filterBytes())
	sortBy(func(x *index) int64 { return -x.memory.loose })
	excess := e.indexMemory.loose - budget*3/4
	for _, x := range order {
		// Sparing the indexes with far less than their share keeps the runs on disk long.
		if excess > 0 && 4*x.memory.loose*int64(len(order)) >= budget && (x.saving || x.save(true)) {
			excess -= x.memory.loose
		}
	}
	sortBy(func(x *index) int64 { return int64(x.lastUsed) })
	for _, x := range order {
		for i := 0; i < x.stored && x.memory.filters > 0 && e.indexMemory.filters > e.filterBytes(); i++ {
			x.runs[i].filter = nil
			x.account()
		}
		if x.memory.cached > 0 && e.indexMemory.cached > max(budget*7/8-e.indexMemory.loose, budget/8) {
			for _, r := range x.runs[:x.stored] {
				r.entries, r.pages = nil, nil
			}
			x.account()
		}
	}
}
