package store

import (
	"bytes"
	"math/bits"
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
		err = src.read(v, s.from, s.limit, func(blk *block) bool { return s.add(&blk.packed) })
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

// add indexes the next block, and reports whether there is room for another.
func (s *piece) add(p *packed) bool {
	if s.tuples == 0 {
		s.base = p.first
	}
	if p.end-s.base >= 1<<offsetBits {
		s.whole = false
		return false
	}
	size := 4
	for size < 2*p.slots() {
		size *= 2
	}
	s.seen = append(s.seen[:0], make([]uint32, size)...)
	// Neighbours often agree up to the last indexed field, as the results of one job do.
	var known []byte
	for i := range p.slots() {
		if t := p.tuples(i, i+1); known == nil || !bytes.HasPrefix(t, known) {
			_, at := tupleHeader(t)
			known = t[:skipFields(t, at, bits.Len64(s.bound))]
			s.addOnce(newPosting(s.hasher.ofTuple(t, s.bound), p.seq(i)-s.base))
		}
	}
	s.end, s.tuples = p.end, s.tuples+uint64(p.slots())
	s.used += max(p.slots(), len(p.data)/256)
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
