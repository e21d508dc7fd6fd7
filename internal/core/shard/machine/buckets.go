package machine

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

// bagBucket is some bags of one space.
type bagBucket struct {
	space uint64
	hash  uint16
}

const bagBuckets = 1024

// buckets has a number for each bucket, which is zero until it is set. The zero value is ready for use.
type buckets struct {
	// bySpace has the spaces with a number above zero.
	bySpace map[uint64]*bucketRow
	// owned are the spaces whose row no checkpoint has seen, so that it may be changed in place.
	owned map[uint64]bool
	// unsaved are the spaces whose own record is missing or out of date.
	unsaved map[uint64]bool
}

func (b *buckets) isEmpty() bool { return len(b.bySpace) == 0 }

func (b *buckets) get(bucket bagBucket) uint64 {
	if row := b.bySpace[bucket.space]; row != nil {
		if i, found := slices.BinarySearch(row.Hashes, bucket.hash); found {
			return row.Values[i]
		}
	}
	return 0
}

func (b *buckets) addBits(bucket bagBucket, bits uint64) {
	if old := b.get(bucket); old|bits != old {
		b.set(bucket, old|bits)
	}
}

func (b *buckets) set(bucket bagBucket, value uint64) {
	row := b.rowToChange(bucket.space)
	switch i, found := slices.BinarySearch(row.Hashes, bucket.hash); {
	case found && value == 0:
		row.Hashes, row.Values = slices.Delete(row.Hashes, i, i+1), slices.Delete(row.Values, i, i+1)
	case found:
		row.Values[i] = value
	case value != 0:
		row.Hashes, row.Values = slices.Insert(row.Hashes, i, bucket.hash), slices.Insert(row.Values, i, value)
	}
	if len(row.Hashes) == 0 {
		b.dropSpace(bucket.space)
	}
}

func (b *buckets) rowToChange(space uint64) *bucketRow {
	if !b.owned[space] {
		row := new(bucketRow)
		if seen := b.bySpace[space]; seen != nil {
			row.Hashes, row.Values = slices.Clone(seen.Hashes), slices.Clone(seen.Values)
		}
		b.put(space, row)
		b.owned[space], b.unsaved[space] = true, true
	}
	return b.bySpace[space]
}

func (b *buckets) put(space uint64, row *bucketRow) {
	if b.bySpace == nil {
		b.bySpace, b.owned, b.unsaved = map[uint64]*bucketRow{}, map[uint64]bool{}, map[uint64]bool{}
	}
	b.bySpace[space] = row
}

func (b *buckets) dropSpace(space uint64) {
	if b.bySpace[space] != nil {
		delete(b.bySpace, space)
		delete(b.owned, space)
		b.unsaved[space] = true
	}
}

// saveApart has the next checkpoint write the rows that have changed.
func (b *buckets) saveApart(s *store.Shard, prefix string) {
	for space := range b.unsaved {
		row := b.bySpace[space]
		s.PutLater(noSpace, func(put putFunc) {
			var value []byte
			if row != nil {
				value = wire.Append(nil, row)
			}
			put(numberedKey(prefix, space), value)
		})
	}
	clear(b.unsaved)
	clear(b.owned)
}

// capture returns rows that will not change, for the ledger's record of a version before 3.
func (b *buckets) capture() map[uint64]*bucketRow {
	clear(b.owned)
	return maps.Clone(b.bySpace)
}

func listBuckets(rows map[uint64]*bucketRow) (list []bucketValue) {
	for _, space := range slices.Sorted(maps.Keys(rows)) {
		for i, hash := range rows[space].Hashes {
			list = append(list, bucketValue{space, hash, rows[space].Values[i]})
		}
	}
	return list
}

// load takes in the numbers that the ledger's record lists, and those that were saved apart.
func (b *buckets) load(listed []bucketValue, s *store.Shard, prefix string) {
	for _, item := range listed {
		b.set(bagBucket{item.Space, item.Hash}, item.Value)
	}
	s.Records(noSpace, prefix, func(key string, value []byte) {
		row := new(bucketRow)
		decode(value, row)
		b.put(binary.BigEndian.Uint64([]byte(key[len(prefix):])), row)
	})
}
