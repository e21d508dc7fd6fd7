package machine

import (
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Every replica remembers which bags have lately got tuples. So a new leader can mostly tell, with no mark in the log,
// that no match has come since the old one said so. This is not part of the state, and no outcome in the log depends on it.

// A replica remembers recentBags keys of up to recentKeyBytes, and lists none twice among any distinctBags in a row.
const recentBags, recentKeyBytes, distinctBags = 128, 128, 8

type recentInserts struct {
	// entry is the index of the one that is being applied, or else of the last. applied is never the former.
	entry, applied uint64
	// knownFrom is the entry from which on no insert has been forgotten.
	knownFrom uint64
	bags      []recentBag
	// count is how many have ever been listed.
	count int
}

type recentBag struct {
	key   store.BagKey
	entry uint64
}

// BeginEntry says that the entry with this index is about to be applied.
func (m *Machine) BeginEntry(index uint64) {
	if m.recent.entry = index; m.recent.knownFrom == 0 {
		m.recent.knownFrom = index
	}
}

// EndEntry says that it has been.
func (m *Machine) EndEntry() { m.recent.applied = m.recent.entry }

func (r *recentInserts) note(bag store.BagKey) {
	if len(bag) > recentKeyBytes {
		r.knownFrom = r.entry + 1
		return
	}
	for n := r.count - 1; n >= max(r.count-distinctBags, 0); n-- {
		if listed := &r.bags[n%recentBags]; listed.key == bag {
			listed.entry = r.entry
			return
		}
	}
	if r.count < recentBags {
		r.bags = append(r.bags, recentBag{})
	}
	oldest := &r.bags[r.count%recentBags]
	r.knownFrom, r.count = max(r.knownFrom, oldest.entry+1), r.count+1
	*oldest = recentBag{bag, r.entry}
}

// DryEntries returns entries of the log that have stored no match, not even a delayed one. They are those from `from`
// up to now. next is the first that may not have been applied in full. Both are zero if nothing is known.
func (m *Machine) DryEntries(space uint64, area wire.Area, p *tuple.Pattern) (from, next uint64) {
	r := &m.recent
	if r.applied == 0 {
		return 0, 0
	}
	from = r.knownFrom
	for _, bag := range r.bags {
		if k := bag.key; bag.entry >= from && k.Space() == space && (k.Area() == area.Whole() || k.Area() == wire.Delayed) && p.Admits(k.Signature()) {
			from = bag.entry + 1
		}
	}
	return from, m.NextEntry()
}

// NextEntry is not after the first entry that has yet to be applied in full.
func (m *Machine) NextEntry() uint64 { return m.recent.applied + 1 }
