package store

import (
	"bytes"
	"math/bits"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// piece is one core's share of building an index: the blocks that end in (from, limit].
// It runs off the loop.
type piece struct {
	segment
	bound       uint64
	from, limit uint64
	// endsAtBlock says that no block reaches across limit.
	endsAtBlock bool
	// unsaved, if there are any, are the blocks. Otherwise they are on disk.
	unsaved    []packed
	room, used int // in tuples

	// built is the result, and takes the place of the segments in replaces.
	built    *segment
	replaces []*segment
	whole    bool // it got to limit

	hasher hasher
	seen   []uint32 // a hash table of the places in postings, plus one, of the block's hashes
}

func (s *piece) build(v *view, src blockSource) (err error) {
	s.whole, s.base = true, s.from
	if s.unsaved == nil {
		err = s.addStored(v, src)
	}
	for i := 0; i < len(s.unsaved) && s.whole; i++ {
		s.add(&s.unsaved[i])
	}
	if s.whole && s.endsAtBlock {
		s.end = s.limit
	}
	if s.end == 0 {
		s.built = &s.segment
		return err
	}
	s.built, s.replaces = mergeWhileSimilar(s.replaces, &s.segment)
	return err
}

// addStored reads only the blocks that have no digest.
func (s *piece) addStored(v *view, src blockSource) (err error) {
	for end := s.from; end < s.limit && s.whole && err == nil; {
		var from uint64
		if from, end, err = src.readDigests(v, end, s.limit, s.bound, s.addDigest); from < end && err == nil {
			err = src.skim(v, from, end, s.add)
		}
	}
	return err
}

// add indexes the next block, and reports whether there is room for another.
func (s *piece) add(p *packed) bool {
	if !s.beginBlock(p.first, p.end, p.slots()) {
		return false
	}
	p.openRows()
	// Neighbours often agree up to the last indexed field, as the results of one job do.
	var known []byte
	for i := range p.slots() {
		if t := p.tuples(i, i+1); known == nil || !bytes.HasPrefix(t, known) {
			_, at := tuple.Header(t)
			known = t[:tuple.SkipFields(t, at, bits.Len64(s.bound))]
			s.addOnce(newPosting(s.hasher.ofTuple(t, s.bound), p.seq(i)-s.base))
		}
	}
	return s.use(max(p.slots(), len(p.data)/256))
}

// addDigest is add for the block that d describes.
func (s *piece) addDigest(d *digest) bool {
	if !s.beginBlock(d.first, d.end, d.slots()) {
		return false
	}
	for i := range d.slots() {
		s.addOnce(newPosting(d.hash(i, s.bound), d.first-s.base))
	}
	return s.use(d.slots())
}

// beginBlock counts a block in, unless its offsets would not fit.
func (s *piece) beginBlock(first, end uint64, slots int) bool {
	if s.tuples == 0 {
		s.base = first
	}
	s.whole = end-s.base < 1<<offsetBits
	if !s.whole {
		return false
	}
	size := 4
	for size < 2*slots {
		size *= 2
	}
	s.seen = append(s.seen[:0], make([]uint32, size)...)
	s.end, s.tuples = end, s.tuples+uint64(slots)
	return true
}

// use takes up room, and reports whether any is left.
func (s *piece) use(room int) bool {
	s.used += room
	s.whole = s.used < s.room
	return s.whole
}

func (s *piece) addOnce(p posting) {
	for at := int(p >> offsetBits); ; at++ {
		place := &s.seen[at&(len(s.seen)-1)]
		if *place == 0 {
			s.postings = append(s.postings, p)
			*place = uint32(len(s.postings))
			return
		}
		if s.postings[*place-1]>>offsetBits == p>>offsetBits {
			return
		}
	}
}
