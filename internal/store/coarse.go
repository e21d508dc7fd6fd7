package store

import (
	"encoding/binary"
	"slices"
	"sort"
)

// posting says that a block holds a hash: 32 bits of the hash, then the offset,
// from its segment's base, of the block's first tuple with that hash. On disk
// the top bits are the key's partition, and the rest is in the value.
type posting uint64

const (
	offsetBits    = 30
	partitionBits = 14
	postingBytes  = (32 + offsetBits - partitionBits) / 8
)

func newPosting(hash, offset uint64) posting { return posting(hash>>32<<offsetBits | offset) }

func (p posting) offset() uint64 { return uint64(p) & (1<<offsetBits - 1) }

func (p posting) partition() uint16 { return uint16(p >> (8 * postingBytes)) }

func (p posting) appendTo(value []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(value, uint16(p>>32)), uint32(p))
}

func storedPosting(partition uint16, b []byte) posting {
	return posting(partition)<<(8*postingBytes) | posting(binary.BigEndian.Uint16(b))<<32 | posting(binary.BigEndian.Uint32(b[2:]))
}

// segment is the sorted postings of the sealed blocks in one stretch of a bag.
// It never changes.
type segment struct {
	base, end uint64
	postings  []posting
	tuples    uint64
	// capture is the checkpoint of its shard from which on it is true of the disk.
	capture uint64
}

// coarseIndex is a large bag's index, from a hash to the blocks that hold it. It
// covers [start, covered): up to storedEnd on disk, and then in segments.
// Sealed blocks never gain a tuple, split or merge, so a posting stays true.
type coarseIndex struct {
	index                     *index
	start, storedEnd, covered uint64
	segments                  []*segment
	tuples                    uint64 // indexed, on disk and in memory
	storedTuples              uint64
	written                   bool // the disk may hold some of it
	building, spilling        bool
	merging                   int // while building, how many of the last segments may be replaced
	retryAfter                int // the tick before which a failed write is not tried again
}

func newCoarseIndex(x *index, start, storedEnd uint64) *coarseIndex {
	c := &coarseIndex{index: x, start: start, storedEnd: storedEnd, covered: storedEnd}
	e := x.bag.shard().engine
	e.coarseIndexes = append(e.coarseIndexes, c)
	return c
}

// current reports that c has not been dropped.
func (c *coarseIndex) current() bool { return c.index.coarse == c }

func (c *coarseIndex) size() (size int64) {
	for _, s := range c.segments {
		size += 8 * int64(cap(s.postings))
	}
	return size
}

func (c *coarseIndex) diskKey(k kind) []byte { return c.index.bag.diskKey(k, c.index.bound) }

func postingKey(prefix []byte, partition uint16, end uint64) []byte {
	return appendNumbers(binary.BigEndian.AppendUint16(slices.Clip(prefix), partition), end)
}

// search takes f to the end of what is covered, unless it is over first.
func (c *coarseIndex) search(hash uint64, f *search, visit visitor) {
	f.scan(c.start, visit)
	var scratch [32]uint64
	for f.next < c.covered && !f.over() {
		places := candidates{hash: hash, from: f.next, seqs: scratch[:0]}
		if f.next < c.storedEnd {
			c.searchDisk(&places, &f.budget)
		} else {
			c.searchMemory(&places, &f.budget)
		}
		for _, seq := range places.seqs {
			if f.over() {
				return
			}
			// A posting behind f.next counts if its block reaches that far.
			from := max(seq, f.next)
			if from >= f.bag.tail {
				break
			}
			blk := f.seek(from)
			if blk == nil || blk.first > seq {
				f.skipTo(seq)
				continue
			}
			f.skipTo(from)
			if f.scanBlock(blk, blk.end, visit); f.next < blk.end {
				return
			}
		}
		if !f.declined {
			f.skipTo(places.end)
		}
	}
}

// candidates is where a search must look between from and end.
type candidates struct {
	hash      uint64
	from, end uint64
	seqs      []uint64
}

// gather takes the postings for the hash from one segment, or one partition of
// it, as far as seqs has room.
func (c *candidates) gather(base, end uint64, count int, at func(int) posting) {
	offset := min(max(c.from, base)-base, 1<<offsetBits-1)
	wanted := newPosting(c.hash, offset)
	same := func(i int) bool { return i >= 0 && i < count && at(i)>>offsetBits == wanted>>offsetBits }
	i := sort.Search(count, func(i int) bool { return at(i) > wanted })
	if same(i - 1) {
		i--
	}
	for c.end = end; same(i); i++ {
		seq := base + at(i).offset()
		if len(c.seqs) == cap(c.seqs) {
			c.end = seq
			return
		}
		c.seqs = append(c.seqs, seq)
	}
}

// segmentCost is the budget that looking in one segment uses up.
const segmentCost = 8

func (c *coarseIndex) searchMemory(places *candidates, budget *int) {
	first := sort.Search(len(c.segments), func(i int) bool { return c.segments[i].end > places.from })
	for _, s := range c.segments[first:] {
		places.gather(s.base, s.end, len(s.postings), func(i int) posting { return s.postings[i] })
		if *budget -= segmentCost; len(places.seqs) > 0 {
			return
		}
	}
}

func (c *coarseIndex) searchDisk(places *candidates, budget *int) {
	e, prefix := c.index.bag.shard().engine, c.diskKey(kindPosting)
	partition := newPosting(places.hash, 0).partition()
	*budget -= coldReadCost
	exhausted := true
	e.scan(postingKey(prefix, partition, places.from+1), postingKey(prefix, partition, c.storedEnd+1), func(key, value []byte) bool {
		d, end := decoder{rest: value}, lastNumber(key)
		base := end - d.number()
		places.gather(base, end, len(d.rest)/postingBytes, func(i int) posting {
			return storedPosting(partition, d.rest[i*postingBytes:])
		})
		*budget -= segmentCost
		exhausted = len(places.seqs) == 0
		return exhausted
	})
	if exhausted {
		places.end = c.storedEnd
	}
}
