package machine

import (
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Thousands of clients may each wait for their own job, or count it. A bag with many claims therefore
// counts them by the values of the fields that are asked about. Such an index is local to the
// replica, and is dropped once keeping it has cost more than building it again would.

const (
	// indexedClaims is the fewest claims for which a bag has an index, and claimIndexes the most that it has.
	indexedClaims, claimIndexes = 64, 4
	// An index is built in one go, at indexCost of the budget for each claim, and so for at most mostIndexedClaims.
	mostIndexedClaims, indexCost = 1 << 15, 8
)

type claimIndex struct {
	// bound has a bit for each indexed field.
	bound  uint64
	counts map[string]int
	// changes counts the claims that were made or ended since it was last asked.
	changes int

	fields []tuple.Field
	key    []byte
}

func (x *claimIndex) add(job []byte, change int) {
	x.fields = tuple.Fields(job, x.fields)
	x.key = tuple.AppendBoundKey(x.key[:0], x.fields, x.bound)
	if count := x.counts[string(x.key)] + change; count > 0 {
		x.counts[string(x.key)] = count
	} else {
		delete(x.counts, string(x.key))
	}
}

func (x *claimIndex) count(pattern *tuple.Pattern) int {
	x.key, x.changes = tuple.AppendBoundKey(x.key[:0], pattern.Fields, x.bound), 0
	return x.counts[string(x.key)]
}

// indexFor returns the index of the later fields that a pattern binds, or nil.
func (b *claimedBag) indexFor(pattern *tuple.Pattern) *claimIndex {
	if i := slices.IndexFunc(b.indexes, func(x *claimIndex) bool { return x.bound == pattern.Bound&^1 }); i >= 0 {
		return b.indexes[i]
	}
	return nil
}

// buildIndex makes that index if the bag merits it, and any budget is left.
func (b *claimedBag) buildIndex(pattern *tuple.Pattern, budget *int) {
	bound := pattern.Bound &^ 1
	if bound == 0 || *budget <= 0 || b.count < indexedClaims || b.count > mostIndexedClaims || len(b.indexes) >= claimIndexes || b.indexFor(pattern) != nil {
		return
	}
	x := &claimIndex{bound: bound, counts: make(map[string]int, b.count)}
	for claim := range b.all {
		x.add(claim.Tuple, 1)
	}
	b.indexes, *budget = append(b.indexes, x), *budget-indexCost*b.count
}

// updateIndexes follows a claim that has been made, with a change of 1, or has ended, with -1.
func (b *claimedBag) updateIndexes(job []byte, change int) {
	for _, x := range b.indexes {
		x.add(job, change)
		x.changes++
	}
	b.indexes = slices.DeleteFunc(b.indexes, func(x *claimIndex) bool { return x.changes > b.count })
}
