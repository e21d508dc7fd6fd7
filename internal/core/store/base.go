package store

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Base tells which of a shard's tuples it already had at some moment.
type Base struct {
	// end is above the number of every such tuple.
	end uint64
	// tails has the tail at that moment of each bag that has grown since. Bags that share
	// a bucket share the lowest tail, which only makes old tuples count as new.
	tails map[uint64]uint64
}

// baseBuckets bounds the memory of a Base.
const baseBuckets = 1 << 13

func baseBucket(k BagKey) uint64 { return xxhash.Sum64String(string(k)) % baseBuckets }

// NewBase returns the base of this moment. It ends all earlier ones but kept, which may be nil.
// A shard that lags behind its log gives an earlier one, which only makes old tuples count as new.
func (s *Shard) NewBase(kept *Base) *Base {
	s.recall()
	base := &Base{end: s.appended + 1, tails: map[uint64]uint64{}}
	s.bases = [2]*Base{kept, base}
	s.basesMade++
	return base
}

// noteGrowth is for a bag that has tuples, and is about to get more.
func (s *Shard) noteGrowth(b *bag) {
	if b.basesNoted == s.basesMade {
		return
	}
	b.basesNoted = s.basesMade
	for _, base := range s.bases {
		if base != nil && b.tail < base.firstNew(b.key) {
			base.tails[baseBucket(b.key)] = b.tail
		}
	}
}

// firstNew returns a number below which the bag has had no new tuple.
func (b *Base) firstNew(k BagKey) uint64 {
	if tail, ok := b.tails[baseBucket(k)]; ok {
		return tail
	}
	return b.end
}

// Encode returns the base as it must be saved with a checkpoint that is captured now.
func (b *Base) Encode() []byte {
	encoded := appendVarints(nil, b.end)
	for _, bucket := range slices.Sorted(maps.Keys(b.tails)) {
		encoded = appendVarints(encoded, bucket, b.end-b.tails[bucket])
	}
	return encoded
}

// decodeBase takes a damaged base for one from before all tuples.
func decodeBase(encoded []byte) *Base {
	d := decoder{rest: encoded}
	b := &Base{end: d.number(), tails: map[uint64]uint64{}}
	for len(d.rest) > 0 && !d.bad {
		bucket := d.number()
		b.tails[bucket] = b.end - d.number()
	}
	if d.bad {
		return &Base{}
	}
	return b
}

// ResumeBase goes on with the base that was saved with the checkpoint. The shard must not have changed since.
func (s *Shard) ResumeBase(encoded []byte) *Base {
	base := s.NewBase(nil)
	*base = *decodeBase(encoded)
	return base
}
