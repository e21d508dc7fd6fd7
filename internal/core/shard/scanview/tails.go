package scanview

import "github.com/shardline/shardline/internal/core/store"

// Tails tell the tuples that a shard had at one instant from those that came later.
type Tails struct {
	// Horizon is the store's at that instant. byBag has the tail of each bag that has gone on below it since.
	Horizon uint64
	byBag   map[store.BagKey]uint64
}

// Of returns the number from which a bag's tuples are later ones.
func (t *Tails) Of(bag store.BagKey) uint64 {
	if tail, ok := t.byBag[bag]; ok {
		return tail
	}
	return t.Horizon
}

// Note takes in an insert, and reports whether that cost memory.
func (t *Tails) Note(bag store.BagKey, first uint64) bool {
	if first >= t.Of(bag) {
		return false
	}
	if t.byBag == nil {
		t.byBag = map[store.BagKey]uint64{}
	}
	t.byBag[bag] = first
	return true
}
