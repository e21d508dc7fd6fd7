package probes

import (
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Every replica remembers which bags have lately got tuples. So a new leader can mostly tell, with no mark in the log,
// that no match has come since the old one said so. This is not part of the state, and no outcome in the log depends on it.

// A replica remembers the bags of recentRuns inserts, if their keys have up to recentKeyBytes, and their tuples if those fit in recentTupleBytes.
const recentRuns, recentKeyBytes, recentTupleBytes = 64, 128, 55

type recentInserts struct {
	// entry is the index of the one that is being applied, or else of the last. applied is never the former.
	entry, applied uint64
	// knownFrom is the entry from which on no insert has been forgotten.
	knownFrom uint64
	runs      []recentRun
	// count is how many have ever been listed.
	count int
}

type recentRun struct {
	bag   store.BagKey
	entry uint64
	// size is that of tuples, or 0 if they did not fit.
	size   uint8
	tuples [recentTupleBytes]byte
}

func (r *recentRun) mayMatch(space uint64, area wire.Area, p *tuple.Pattern) bool {
	if k := r.bag; k.Space() != space || k.Area() != area.Whole() && k.Area() != wire.Delayed || !p.Admits(k.Signature()) {
		return false
	}
	for rest := tuple.Rows(r.tuples[:r.size]); len(rest) > 0; _, rest = tuple.Cut(rest) {
		if p.Matches(rest) {
			return true
		}
	}
	return r.size == 0
}

// BeginEntry says that the entry with this index is about to be applied.
func (st *State) BeginEntry(index uint64) {
	if st.recent.entry = index; st.recent.knownFrom == 0 {
		st.recent.knownFrom = index
	}
}

// EndEntry says that it has been.
func (st *State) EndEntry() { st.recent.applied = st.recent.entry }

func (r *recentInserts) note(bag store.BagKey, batch []byte) {
	if len(bag) > recentKeyBytes {
		r.knownFrom = r.entry + 1
		return
	}
	if r.count < recentRuns {
		r.runs = append(r.runs, recentRun{})
	}
	oldest := &r.runs[r.count%recentRuns]
	r.knownFrom, r.count = max(r.knownFrom, oldest.entry+1), r.count+1
	if oldest.bag, oldest.entry, oldest.size = bag, r.entry, 0; len(batch) <= recentTupleBytes {
		oldest.size = uint8(copy(oldest.tuples[:], batch))
	}
}

// DryEntries returns entries of the log that have stored no match, not even a delayed one. They are those from `from`
// up to now. next is the first that may not have been applied in full. Both are zero if nothing is known.
func (st *State) DryEntries(space uint64, area wire.Area, p *tuple.Pattern) (from, next uint64) {
	r := &st.recent
	if r.applied == 0 {
		return 0, 0
	}
	from = r.knownFrom
	for i := range r.runs {
		if run := &r.runs[i]; run.entry >= from && run.mayMatch(space, area, p) {
			from = run.entry + 1
		}
	}
	return from, st.NextEntry()
}

// NextEntry is not after the first entry that has yet to be applied in full.
func (st *State) NextEntry() uint64 { return st.recent.applied + 1 }
