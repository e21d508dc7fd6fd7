package store

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// sortEntries sorts by key entries that are in order of offset. It uses them up.
func sortEntries(entries []entry) []entry {
	const digitBits = 11
	byKey := func(a, b entry) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.offset, b.offset)) }
	if len(entries) < 1<<digitBits/4 || slices.IsSortedFunc(entries, byKey) {
		slices.SortFunc(entries, byKey)
		return trimmed(entries)
	}
	var differing tuple.Ordinal
	for _, e := range entries {
		differing |= e.key ^ entries[0].key
	}
	// This is a stable radix sort, over only the bits in which keys differ.
	spare := make([]entry, len(entries))
	for shift := bits.TrailingZeros64(uint64(differing)); shift < bits.Len64(uint64(differing)); shift += digitBits {
		var places [1 << digitBits]int32
		for _, e := range entries {
			places[e.key>>shift%(1<<digitBits)]++
		}
		next := int32(0)
		for digit, count := range places {
			places[digit], next = next, next+count
		}
		for _, e := range entries {
			place := &places[e.key>>shift%(1<<digitBits)]
			spare[*place] = e
			*place++
		}
		entries, spare = spare, entries
	}
	return trimmed(entries)
}

func trimmed(entries []entry) []entry {
	if cap(entries) > len(entries)+len(entries)/8 {
		return slices.Clone(entries)
	}
	return entries
}

// merge joins consecutive runs. It has its own copy of all that the loop may change, so it may run off the loop.
type merge struct {
	fields   indexed
	inputs   []run
	pageSize int
	// Entries that are dead or end by head are left out. That is true of the disk only from this capture on.
	head, capture uint64
}

// newMerge keeps every entry unless it prunes.
func (x *index) newMerge(runs []*run, prunes bool) *merge {
	s := x.bag.shard()
	m := &merge{fields: x.fields, inputs: make([]run, len(runs)), pageSize: s.engine.tuning.pageEntries}
	for i, r := range runs {
		m.inputs[i] = *r
		m.inputs[i].pages, m.inputs[i].dead = nil, nil
		if prunes {
			m.inputs[i].dead, m.head, m.capture = slices.Clone(r.dead), x.bag.head, s.captures+1
		}
	}
	return m
}

func (m *merge) keeps(r *run, i int) bool {
	e := &r.entries[i]
	return r.from+uint64(e.offset+e.span) > m.head && !r.dead.has(i)
}

// result needs all the inputs' entries in memory.
func (m *merge) result() *run {
	whole, capture := stretch{m.inputs[0].from, m.inputs[len(m.inputs)-1].end}, uint64(0)
	kept, total := make([]int, len(m.inputs)), 0
	for n := range m.inputs {
		r := &m.inputs[n]
		for i := range r.entries {
			kept[n] += int(flagNumber(m.keeps(r, i)))
		}
		if total, capture = total+kept[n], max(capture, r.capture); kept[n] < r.count {
			capture = max(capture, m.capture)
		}
	}
	// The later runs, which are the smaller, have been merged into all[done:]. Each earlier one goes in from the front.
	all, done := make([]entry, total), total
	for n := len(m.inputs) - 1; n >= 0; n-- {
		r, later := &m.inputs[n], done
		done -= kept[n]
		next, shift := done, uint32(r.from-whole.from)
		for i, e := range r.entries {
			if !m.keeps(r, i) {
				continue
			}
			for ; later < total && all[later].key < e.key; later, next = later+1, next+1 {
				all[next] = all[later]
			}
			e.offset += shift
			all[next] = e
			next++
		}
	}
	merged := newRun(m.fields, whole, all, m.pageSize)
	merged.capture = capture
	return merged
}
