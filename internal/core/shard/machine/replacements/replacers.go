package replacements

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// The buckets of replacements.go are hashed, and blind to later fields. So replacements are
// counted under their pattern, and concern only the scans that it overlaps. When the list is full, counts move
// to the buckets, so no scan's count ever falls.

const (
	mostReplacers, replacerBytes = 256, 512
	// A bag with more than this many, as of one counter for each molecule, is the first to lose them.
	replacersPerBag = 16
)

// replacers counts replacements by bag, and then by encoded pattern.
type replacers struct {
	byBag map[store.BagKey]map[string]*uint64
	count int
}

func (r *replacers) add(bag store.BagKey, pattern []byte, times uint64) {
	if known := r.byBag[bag][string(pattern)]; known != nil {
		*known += times
		return
	}
	if r.byBag == nil {
		r.byBag = map[store.BagKey]map[string]*uint64{}
	}
	if r.byBag[bag] == nil {
		r.byBag[bag] = map[string]*uint64{}
	}
	r.byBag[bag][string(pattern)] = new(times)
	r.count++
}

func (r *replacers) drop(bag store.BagKey) {
	r.count -= len(r.byBag[bag])
	delete(r.byBag, bag)
}

// Note counts that a match of a pattern is about to be replaced.
func (st *State) Note(bag store.BagKey, pattern []byte) {
	if len(bag)+len(pattern) > replacerBytes {
		st.countInBuckets(bag, 1)
		return
	}
	r := &st.replacers
	if r.add(bag, pattern, 1); r.count > mostReplacers {
		if st.forgetReplacers(isCheapToForget); r.count > mostReplacers/2 {
			st.forgetReplacers(func(map[string]*uint64) bool { return true })
		}
	}
}

// isCheapToForget reports whether a bag's patterns are many, or say no more than its signature does.
func isCheapToForget(patterns map[string]*uint64) bool {
	if len(patterns) > replacersPerBag {
		return true
	}
	for encoded := range patterns {
		if tuple.MustParsePattern([]byte(encoded)).Selective() {
			return false
		}
	}
	return true
}

// forgetReplacers moves to the buckets the counts of each bag whose patterns pass a test.
func (st *State) forgetReplacers(test func(patterns map[string]*uint64) bool) {
	r := &st.replacers
	for _, bag := range slices.Sorted(maps.Keys(r.byBag)) {
		if test(r.byBag[bag]) {
			var sum uint64
			for _, times := range r.byBag[bag] {
				sum += *times
			}
			st.countInBuckets(bag, sum)
			r.drop(bag)
		}
	}
}

// overlapping sums the replacements that may have been of a pattern's matches.
func (r *replacers) overlapping(space uint64, pattern *tuple.Pattern) (sum uint64) {
	for bag, patterns := range r.byBag {
		if bag.Space() != space || !pattern.Admits(bag.Signature()) {
			continue
		}
		for encoded, times := range patterns {
			if pattern.MayOverlap(tuple.MustParsePattern([]byte(encoded))) {
				sum += *times
			}
		}
	}
	return sum
}

func (r *replacers) dropSpace(space uint64) {
	for bag := range r.byBag {
		if bag.Space() == space {
			r.drop(bag)
		}
	}
}

func (r *replacers) records() (records []ReplacerRecord) {
	for _, bag := range slices.Sorted(maps.Keys(r.byBag)) {
		for _, pattern := range slices.Sorted(maps.Keys(r.byBag[bag])) {
			records = append(records, ReplacerRecord{string(bag), pattern, *r.byBag[bag][pattern]})
		}
	}
	return records
}

func loadReplacers(records []ReplacerRecord) (r replacers) {
	for _, record := range records {
		r.add(store.BagKey(record.Bag), []byte(record.Pattern), record.Times)
	}
	return r
}
