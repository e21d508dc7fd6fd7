package store

import (
	"encoding/binary"
	"slices"
	"sort"
)

// posting says that a block holds a hash: 32 bits of the hash, then the offset,
// from its segment's base, of a place in the block that no tuple with that hash
// precedes. On disk the top bits are the key's partition, and the rest is in the value.
type posting uint64

const (
	offsetBits    = 30
	partitionBits = 14
	postingBytes  = (32 + offsetBits - partitionBits) / 8
)

func newPosting(hash uint32, offset uint64) posting {
	return posting(uint64(hash)<<offsetBits | offset)
}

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
	unhurried                 bool // no search here has asked for it yet
	blockWasCached            bool // the first block that the last lookup named
	building, spilling        bool
	merging                   int       // while building, how many of the last segments may be replaced
	stride                    uint64    // the numbers that one piece of building is expected to cover
	waiting                   []*Reader // for the building to end
	retryAfter                int       // the tick before which a failed write is not tried again
}

func newCoarseIndex(x *index, start, storedEnd uint64) *coarseIndex {
	e := x.bag.shard().engine
	c := &coarseIndex{index: x, start: start, storedEnd: storedEnd, covered: storedEnd, stride: uint64(e.tuning.segmentTuples)}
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
func (c *coarseIndex) search(hash uint32, f *search, visit visitor) {
	f.scan(c.start, visit)
	var scratch [maxCandidates]uint64
	for f.next < c.covered && !f.over() {
		places := &candidates{hash: hash, from: f.next, seqs: scratch[:0]}
		switch {
		case f.next >= c.storedEnd:
			c.searchMemory(places, &f.budget)
		case f.reader == nil:
			e := f.bag.shard().engine
			e.fail(places.searchDisk(e.view, c.diskKey(kindPosting), c.storedEnd))
			f.budget -= coldReadCost
		default:
			places = c.fetchPlaces(hash, f)
			if places == nil {
				return
			}
		}
		f.visitPlaces(places, visit)
	}
	if f.reader != nil && !f.over() {
		c.awaitBuild(f.reader, f.next)
	}
}

// visitPlaces takes f to the end of places, unless it is over first. It leaves in places
// what remains.
func (f *search) visitPlaces(places *candidates, visit visitor) {
	for ; len(places.seqs) > 0; places.seqs, places.from = places.seqs[1:], f.next {
		// A posting behind f.next counts if its block reaches that far.
		seq := places.seqs[0]
		from := max(seq, f.next)
		if f.over() {
			return
		}
		if from >= f.bag.tail {
			break
		}
		f.skipTo(from)
		blk := f.seek(from)
		if blk != nil && blk.first <= seq {
			f.scanBlock(blk, blk.end, visit)
			if f.next < blk.end {
				return
			}
		} else if f.reader.Waiting() {
			return
		}
	}
	if !f.declined {
		f.skipTo(places.end)
	}
}

// fetchPlaces returns the reader's places if they are of use, and otherwise makes it wait
// for them, and for the block of the first unless the last lookup's was in memory anyway.
func (c *coarseIndex) fetchPlaces(hash uint32, f *search) *candidates {
	r, b := f.reader, f.bag
	if p := r.places; p != nil && p.index == c && p.hash == hash && p.from <= f.next && f.next < p.end {
		f.budget -= segmentCost
		return p
	}
	places := &candidates{index: c, hash: hash, from: f.next, seqs: make([]uint64, 0, maxCandidates)}
	prefix, storedEnd, src, saves := c.diskKey(kindPosting), c.storedEnd, b.source(), b.saves
	readsBlock := !c.blockWasCached
	r.await(b.shard().engine, b.key, 0, func(v *view) (func(), error) {
		var first []*block
		err := places.searchDisk(v, prefix, storedEnd)
		if err == nil && len(places.seqs) > 0 && readsBlock {
			err = src.read(v, max(places.seqs[0], places.from), storedEnd, func(blk *block) bool {
				first = append(first, blk)
				return false
			})
		}
		return func() {
			r.places, c.blockWasCached = places, len(places.seqs) > 0 && b.inMemory(places.seqs[0])
			b.adopt(first, saves)
		}, err
	})
	return nil
}

const maxCandidates = 32

// candidates is where a search must look between from and end.
type candidates struct {
	index     *coarseIndex
	hash      uint32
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
		*budget -= segmentCost
		if len(places.seqs) > 0 {
			return
		}
	}
}

// searchDisk looks in the postings under prefix, which reach to storedEnd.
func (c *candidates) searchDisk(v *view, prefix []byte, storedEnd uint64) error {
	partition := newPosting(c.hash, 0).partition()
	err := v.scan(postingKey(prefix, partition, c.from+1), postingKey(prefix, partition, storedEnd+1), func(key, value []byte) bool {
		d, end := decoder{rest: value}, lastNumber(key)
		base := end - d.number()
		c.gather(base, end, len(d.rest)/postingBytes, func(i int) posting {
			return storedPosting(partition, d.rest[i*postingBytes:])
		})
		return len(c.seqs) == 0
	})
	if len(c.seqs) == 0 {
		c.end = storedEnd
	}
	return err
}
