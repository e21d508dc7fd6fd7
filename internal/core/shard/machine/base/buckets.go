package base

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Jobs may each have a bag of their own, so the ledger keeps some numbers for buckets of bags. A space can still
// have thousands of those, and a shard thousands of spaces. So a checkpoint takes only pointers from the loop,
// and from version 3 on it writes only the spaces that have changed, each as a record of its own.

// BagBucket is some bags of one space.
type BagBucket struct {
	Space uint64
	Hash  uint16
}

// BagBuckets is how many buckets the bags of a space are hashed to.
const BagBuckets = 1024

// Buckets has a number for each bucket, which is zero until it is set. The zero value is ready for use.
type Buckets struct {
	// BySpace has the spaces with a number above zero.
	BySpace map[uint64]*BucketRow
	// owned are the spaces whose row no checkpoint has seen, so that it may be changed in place.
	owned map[uint64]bool
	// unsaved are the spaces whose own record is missing or out of date.
	unsaved map[uint64]bool
}

// IsEmpty reports whether every number is zero.
func (b *Buckets) IsEmpty() bool { return len(b.BySpace) == 0 }

// Get returns a bucket's number.
func (b *Buckets) Get(bucket BagBucket) uint64 {
	if row := b.BySpace[bucket.Space]; row != nil {
		if i, found := slices.BinarySearch(row.Hashes, bucket.Hash); found {
			return row.Values[i]
		}
	}
	return 0
}

// AddBits sets these bits in a bucket's number.
func (b *Buckets) AddBits(bucket BagBucket, bits uint64) {
	if old := b.Get(bucket); old|bits != old {
		b.Set(bucket, old|bits)
	}
}

// Set changes a bucket's number.
func (b *Buckets) Set(bucket BagBucket, value uint64) {
	row := b.rowToChange(bucket.Space)
	switch i, found := slices.BinarySearch(row.Hashes, bucket.Hash); {
	case found && value == 0:
		row.Hashes, row.Values = slices.Delete(row.Hashes, i, i+1), slices.Delete(row.Values, i, i+1)
	case found:
		row.Values[i] = value
	case value != 0:
		row.Hashes, row.Values = slices.Insert(row.Hashes, i, bucket.Hash), slices.Insert(row.Values, i, value)
	}
	if len(row.Hashes) == 0 {
		b.DropSpace(bucket.Space)
	}
}

func (b *Buckets) rowToChange(space uint64) *BucketRow {
	if !b.owned[space] {
		row := new(BucketRow)
		if seen := b.BySpace[space]; seen != nil {
			row.Hashes, row.Values = slices.Clone(seen.Hashes), slices.Clone(seen.Values)
		}
		b.put(space, row)
		b.owned[space], b.unsaved[space] = true, true
	}
	return b.BySpace[space]
}

func (b *Buckets) put(space uint64, row *BucketRow) {
	if b.BySpace == nil {
		b.BySpace, b.owned, b.unsaved = map[uint64]*BucketRow{}, map[uint64]bool{}, map[uint64]bool{}
	}
	b.BySpace[space] = row
}

// DropSpace forgets a space.
func (b *Buckets) DropSpace(space uint64) {
	if b.BySpace[space] != nil {
		delete(b.BySpace, space)
		delete(b.owned, space)
		b.unsaved[space] = true
	}
}

// SaveApart has the next checkpoint write the rows that have changed.
func (b *Buckets) SaveApart(s *store.Shard, prefix string) {
	for space := range b.unsaved {
		row := b.BySpace[space]
		s.PutLater(NoSpace, func(put PutFunc) {
			var value []byte
			if row != nil {
				value = wire.Append(nil, row)
			}
			put(NumberedKey(prefix, space), value)
		})
	}
	clear(b.unsaved)
	clear(b.owned)
}

// Capture returns rows that will not change, for the ledger's record of a version before 3.
func (b *Buckets) Capture() map[uint64]*BucketRow {
	clear(b.owned)
	return maps.Clone(b.BySpace)
}

// ListBuckets returns the numbers of captured rows, in order.
func ListBuckets(rows map[uint64]*BucketRow) (list []BucketValue) {
	for _, space := range slices.Sorted(maps.Keys(rows)) {
		for i, hash := range rows[space].Hashes {
			list = append(list, BucketValue{space, hash, rows[space].Values[i]})
		}
	}
	return list
}

// Load takes in the numbers that the ledger's record lists, and those that were saved apart.
func (b *Buckets) Load(listed []BucketValue, s *store.Shard, prefix string) {
	for _, item := range listed {
		b.Set(BagBucket{item.Space, item.Hash}, item.Value)
	}
	s.Records(NoSpace, prefix, func(key string, value []byte) {
		row := new(BucketRow)
		Decode(value, row)
		b.put(binary.BigEndian.Uint64([]byte(key[len(prefix):])), row)
	})
}
