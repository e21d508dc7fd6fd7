package store

import (
	"cmp"
	"slices"
)

// All of a node's large indexes share tuning.indexBytes. Past that, runs go to the disk and their pages leave memory.
// No index is dropped for want of memory, so nothing is built twice, whatever the sizes of the bags.

// indexMemory is the bytes of entries.
type indexMemory struct {
	// loose ones are nowhere else, and cached ones are on disk too.
	loose, cached int64
}

func (m *indexMemory) add(other indexMemory, sign int64) {
	m.loose, m.cached = m.loose+sign*other.loose, m.cached+sign*other.cached
}

func (m *indexMemory) total() int64 { return m.loose + m.cached }

const runOverhead = 192

func (x *index) account() {
	size := int64(indexOverhead)
	if x.built() {
		var now indexMemory
		x.entries = 0
		for i, r := range x.runs {
			bytes := entryBytes * int64(cap(r.entries)+len(r.pages)*r.pageSize)
			if i < x.stored {
				now.cached += bytes
			} else {
				now.loose += bytes
			}
			size += runOverhead + bytes + fenceBytes*int64(len(r.fences)) + 8*int64(cap(r.dead))
			x.entries += uint64(r.count)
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
	if e.indexMemory.total() <= budget {
		return
	}
	order := slices.Clone(e.largeIndexes)
	sortBy := func(measure func(*index) int64) {
		slices.SortStableFunc(order, func(a, b largeIndex) int {
			return cmp.Or(cmp.Compare(flagNumber(a.of.isSearched), flagNumber(b.of.isSearched)), cmp.Compare(measure(a.index), measure(b.index)))
		})
	}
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
		if x.memory.cached > 0 && e.indexMemory.cached > max(budget*7/8-e.indexMemory.loose, budget/8) {
			for _, r := range x.runs[:x.stored] {
				r.entries, r.pages = nil, nil
			}
			x.account()
		}
	}
}
