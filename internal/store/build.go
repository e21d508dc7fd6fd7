package store

import (
	"slices"
)

// maxIndexBuilds bounds the cores that index building takes.
const maxIndexBuilds = 2

// buildIndexes starts the background work that coarse indexes need.
func (e *Engine) buildIndexes() {
	e.coarseIndexes = slices.DeleteFunc(e.coarseIndexes, func(c *coarseIndex) bool { return !c.current() })
	// The first place moves round, so that a long build starves no other.
	e.buildTurn++
	for i := range e.coarseIndexes {
		c := e.coarseIndexes[(e.buildTurn+i)%len(e.coarseIndexes)]
		if !c.spilling && e.ticks >= c.retryAfter {
			c.spill()
		}
		if !c.building && e.indexBuilds < maxIndexBuilds {
			c.extend()
		}
	}
}

// segmentBuilder indexes blocks, given in order. It runs off the loop.
type segmentBuilder struct {
	segment
	bound  uint64
	room   int // tuples that it may still take
	hasher hasher
	seen   []uint32 // a hash table of the places in postings, plus one, of the block's hashes
}

// add reports whether there is room for another block.
func (s *segmentBuilder) add(p *packed) bool {
	if s.tuples == 0 {
		s.base = p.first
	}
	if p.end-s.base >= 1<<offsetBits {
		return false
	}
	size := 4
	for size < 2*p.slots() {
		size *= 2
	}
	s.seen = append(s.seen[:0], make([]uint32, size)...)
	for i := range p.slots() {
		s.addOnce(newPosting(s.hasher.ofTuple(p.tuples(i, i+1), s.bound), p.seq(i)-s.base))
	}
	s.end, s.tuples = p.end, s.tuples+uint64(p.slots())
	s.room -= max(p.slots(), len(p.data)/256)
	return s.room > 0
}

func (s *segmentBuilder) addOnce(p posting) {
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

// extend indexes the next stretch of sealed blocks, off the loop. Saved blocks
// come from the disk, so that the segment is true of the disk at once.
func (c *coarseIndex) extend() {
	b := c.index.bag
	e := b.shard().engine
	if c.size() > 8*4*int64(e.tuning.spillPostings) && c.covered < b.durableEnd {
		return // wait for the disk to take what there is
	}
	builder := &segmentBuilder{bound: c.index.bound, room: e.tuning.segmentTuples}
	from, limit, src := c.covered, b.durableEnd, b.source()
	var unsaved []packed
	if from >= limit {
		for _, blk := range b.blocks[b.position(from):] {
			if !blk.open && blk.live > 0 {
				unsaved, limit = append(unsaved, blk.packed), blk.end
			}
		}
		if len(unsaved) == 0 {
			return
		}
		builder.capture = b.shard().captures + 1
	}
	c.building = true
	e.indexBuilds++
	small := c.smallSegments()
	var built *segment
	e.readOffLoop(func(v *view) (err error) {
		whole := true
		if unsaved == nil {
			err = src.read(v, from, limit, func(blk *block) bool {
				whole = builder.add(&blk.packed)
				return whole
			})
		}
		for i := 0; i < len(unsaved) && whole; i++ {
			whole = builder.add(&unsaved[i])
		}
		if whole {
			builder.end = limit
		}
		if builder.tuples == 0 {
			builder.base = from
		}
		built, small = mergeWhileSimilar(small, &builder.segment)
		return err
	}, func() {
		c.building = false
		e.indexBuilds--
		if c.current() {
			c.segments = append(c.segments[:len(c.segments)-len(small)], built)
			c.covered, c.tuples = built.end, c.tuples+builder.tuples
			c.index.account()
		}
		if builder.room <= 0 {
			e.buildIndexes()
		}
	})
}

// smallSegments returns the last segments, as far as they are worth merging
// and no write has taken them.
func (c *coarseIndex) smallSegments() []*segment {
	first, limit := len(c.segments), c.index.bag.shard().engine.tuning.segmentTuples/4
	for first > 0 && !c.spilling && len(c.segments[first-1].postings) < limit && c.segments[first-1].tuples < uint64(64*limit) {
		first--
	}
	c.merging = len(c.segments) - first
	return slices.Clone(c.segments[first:])
}

// mergeWhileSimilar sorts fresh, and merges into it those at the end of earlier
// that are not much larger, which it returns. So a bag that grows slowly has few
// segments, and each posting is merged only a few times.
func mergeWhileSimilar(earlier []*segment, fresh *segment) (merged *segment, taken []*segment) {
	first, size := len(earlier), len(fresh.postings)
	for first > 0 && len(earlier[first-1].postings) <= 2*size && fresh.end-earlier[first-1].base < 1<<offsetBits {
		first--
		size += len(earlier[first].postings)
	}
	return mergeSegments(append(slices.Clip(earlier[first:]), fresh)), earlier[first:]
}

// mergeSegments joins consecutive segments whose offsets all fit.
func mergeSegments(segments []*segment) *segment {
	merged, size := &segment{base: segments[0].base}, 0
	for _, s := range segments {
		size += len(s.postings)
	}
	merged.postings = make([]posting, 0, size)
	for _, s := range segments {
		for _, p := range s.postings {
			merged.postings = append(merged.postings, p+posting(s.base-merged.base))
		}
		merged.end, merged.tuples, merged.capture = s.end, merged.tuples+s.tuples, max(merged.capture, s.capture)
	}
	slices.Sort(merged.postings)
	return merged
}
