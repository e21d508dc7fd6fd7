package base

import (
	"hash/maphash"
	"iter"
)

// Table is a hash table with linear probing. With thousands of clients, every look-up
// misses the cache twice. A Go map takes those misses one after another, but here the place
// of a key follows from its hash alone, so the misses of a batch can overlap: see GetAll.
type Table[K comparable, V any] struct {
	cells []cell[K, V] // a power of two, at most half of them in use
	count int
	hash  func(K) uint64
}

type cell[K comparable, V any] struct {
	key   K
	value *V // nil if the cell is free
}

// tableSeed keeps clients, who choose their own IDs, from making them collide.
var tableSeed = maphash.Comparable(maphash.MakeSeed(), 0) | 1

// Scramble is the hash of a number.
func Scramble(n uint64) uint64 {
	n *= tableSeed
	return (n ^ n>>32) * 0x9e3779b97f4a7c15 >> 24
}

const leastCells = 8

// NewTable returns an empty table.
func NewTable[K comparable, V any](hash func(K) uint64) Table[K, V] {
	return Table[K, V]{cells: make([]cell[K, V], leastCells), hash: hash}
}

func (t *Table[K, V]) wrap(i uint64) uint64 { return i & uint64(len(t.cells)-1) }

// GetAll is Get for several keys. It first reads their places without a branch.
func (t *Table[K, V]) GetAll(keys []K, values []*V) {
	for i, key := range keys {
		values[i] = t.cells[t.wrap(t.hash(key))].value
	}
	for i, key := range keys {
		if values[i] != nil {
			values[i] = t.Get(key)
		}
	}
}

// find returns the place of a key, or the free one where it belongs.
func (t *Table[K, V]) find(key K) uint64 {
	i := t.wrap(t.hash(key))
	for t.cells[i].value != nil && t.cells[i].key != key {
		i = t.wrap(i + 1)
	}
	return i
}

// Get returns nil if the key is missing.
func (t *Table[K, V]) Get(key K) *V { return t.cells[t.find(key)].value }

// Put adds or replaces a value, which must not be nil.
func (t *Table[K, V]) Put(key K, value *V) {
	i := t.find(key)
	if t.cells[i].value == nil {
		t.count++
	}
	t.cells[i] = (cell[K, V]{key, value})
	if 2*t.count > len(t.cells) {
		t.resize(2 * len(t.cells))
	}
}

// Delete removes a key if it is there.
func (t *Table[K, V]) Delete(key K) {
	hole := t.find(key)
	if t.cells[hole].value == nil {
		return
	}
	// Move back each later key that the hole would cut off from its own place.
	for i := t.wrap(hole + 1); t.cells[i].value != nil; i = t.wrap(i + 1) {
		if t.wrap(i-t.hash(t.cells[i].key)) >= t.wrap(i-hole) {
			t.cells[hole], hole = t.cells[i], i
		}
	}
	t.cells[hole] = cell[K, V]{}
	t.count--
	if 16*t.count < len(t.cells) && len(t.cells) > 64*leastCells {
		t.resize(len(t.cells) / 2)
	}
}

func (t *Table[K, V]) resize(size int) {
	old := t.cells
	t.cells = make([]cell[K, V], size)
	for _, c := range old {
		if c.value != nil {
			t.cells[t.find(c.key)] = c
		}
	}
}

// Values yields in no fixed order. The table must not change meanwhile.
func (t *Table[K, V]) Values() iter.Seq[*V] {
	return func(yield func(*V) bool) {
		for _, c := range t.cells {
			if c.value != nil && !yield(c.value) {
				return
			}
		}
	}
}

// Len is the number of keys.
func (t *Table[K, V]) Len() int { return t.count }

// PrefetchAtOnce is the most records or claims that are brought into the cache together.
const PrefetchAtOnce = 64
