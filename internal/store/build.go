package store

import (
	"encoding/binary"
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

// spillTuplesPerPosting makes an index with few postings reach the disk too, so
// that a restart has little to index again.
const spillTuplesPerPosting = 32

// spill moves the oldest segments to disk, once there are enough that are true
// of the disk. A crash can then never leave a stored index that misses a tuple.
func (c *coarseIndex) spill() {
	s := c.index.bag.shard()
	e := s.engine
	ready := c.segments
	if c.building {
		ready = ready[:len(ready)-c.merging]
	}
	n, postings, tuples, enough := 0, 0, uint64(0), false
	for ; n < len(ready) && ready[n].capture <= s.savedCapture && !enough; n++ {
		postings, tuples = postings+len(ready[n].postings), tuples+ready[n].tuples
		enough = postings >= e.tuning.spillPostings || tuples >= spillTuplesPerPosting*uint64(e.tuning.spillPostings) ||
			n+1 < len(ready) && ready[n+1].end-ready[0].base >= 1<<offsetBits
	}
	if !enough {
		return
	}
	taken, prefix := slices.Clone(ready[:n]), c.diskKey(kindPosting)
	end := taken[n-1].end
	record := edit{key: c.diskKey(kindIndex), value: append(appendVarints(nil, c.start, end, c.storedTuples+tuples), c.index.bag.key...)}
	first := c.storedEnd == c.start
	c.spilling, c.written = true, true
	e.enqueue(write{
		start: func() func() error {
			if !c.current() {
				return func() error { return nil }
			}
			return func() error { return e.writePostings(record, prefix, mergeSegments(taken), first) }
		},
		done: func(err error) {
			c.spilling = false
			if err != nil {
				c.retryAfter = e.ticks + 10*upkeepTicks
			} else if c.current() {
				c.segments = slices.Delete(c.segments, 0, n)
				c.storedEnd, c.storedTuples = end, c.storedTuples+tuples
				c.index.account()
			}
		},
	})
}

// writePostings runs off the loop. An index's first write deletes whatever an
// earlier one with its name has left.
func (e *Engine) writePostings(record edit, prefix []byte, s *segment, first bool) error {
	w := e.disk.newTables(&e.tuning)
	w.add(record)
	w.cut(prefix)
	if first {
		w.add(deletePrefix(prefix))
	}
	var value []byte
	for rest := s.postings; len(rest) > 0; {
		partition := rest[0].partition()
		value = binary.AppendUvarint(value[:0], s.end-s.base)
		for ; len(rest) > 0 && rest[0].partition() == partition; rest = rest[1:] {
			value = rest[0].appendTo(value)
		}
		w.add(edit{key: postingKey(prefix, partition, s.end), value: value})
	}
	return w.ingest()
}

func (c *coarseIndex) deleteStored() {
	if c.written {
		c.index.bag.shard().deleteIndex(c.diskKey(kindIndex))
	}
}

// deleteIndex deletes the index whose record has this key. If that fails, the
// index stays true, and the next Open finds it again.
func (s *Shard) deleteIndex(key []byte) {
	postings := append([]byte{byte(kindPosting)}, key[1:]...)
	s.engine.enqueueEdits([]edit{{key: key}, deletePrefix(postings)}, func(error) {})
}

// openIndexes takes up the indexes on disk, and deletes those whose bag is gone.
func (s *Shard) openIndexes() {
	prefix := s.home.key(kindIndex)
	s.engine.scan(prefix, prefixEnd(prefix), func(key, value []byte) bool {
		d := decoder{rest: value}
		start, end, tuples := d.number(), d.number(), d.number()
		if d.bad || len(d.rest) <= signatureStart {
			s.engine.fail(damaged("an index's record"))
			return false
		}
		b := s.liveBag(BagKey(d.rest))
		if b == nil || b.id != lastNumber(key[:len(key)-8]) {
			s.deleteIndex(slices.Clone(key))
			return true
		}
		x := b.addIndex(lastNumber(key))
		x.coarse = newCoarseIndex(x, start, end)
		x.coarse.tuples, x.coarse.storedTuples, x.coarse.written = tuples, tuples, true
		return true
	})
}
