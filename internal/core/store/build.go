package store

import (
	"slices"
)

// maxIndexCores is about as many builders as one writer of postings keeps up with.
const leastIndexCores, maxIndexCores = 2, 16

// buildIndexes starts the background work that coarse indexes need.
func (e *Engine) buildIndexes() {
	e.coarseIndexes = slices.DeleteFunc(e.coarseIndexes, func(c *coarseIndex) bool { return !c.current() })
	// The first place moves round, so that a long build starves no other.
	e.buildTurn++
	for i := range e.coarseIndexes {
		c := e.coarseIndexes[(e.buildTurn+i)%len(e.coarseIndexes)]
		if !c.spilling && e.ticks >= c.retryAfter && !e.room.short() {
			c.spill()
		}
		c.extend()
	}
}

// awaitBuild makes r wait for a round of the build, if that is quicker than scanning on from seq.
func (c *coarseIndex) awaitBuild(r *Reader, seq uint64) {
	b := c.index.bag
	round := c.stride * uint64(b.shard().engine.tuning.indexCores)
	if seq >= c.covered+4*round || seq+c.stride/b.scanCost() >= b.durableEnd {
		return
	}
	c.extend()
	if c.building {
		r.pause(b.key, 0)
		c.waiting = append(c.waiting, r)
	}
}

// extend indexes the next stretch of sealed blocks, off the loop, in as many pieces as
// there are free cores for, unless that is under way.
func (c *coarseIndex) extend() {
	b := c.index.bag
	e := b.shard().engine
	cores := e.tuning.indexCores - e.indexBuilds
	if c.building || cores <= 0 {
		return
	}
	if c.size() > 8*4*int64(e.tuning.spillPostings) && c.covered < b.durableEnd {
		return // wait for the disk to take what there is
	}
	if c.unhurried {
		cores = 1
	}
	pieces := c.nextPieces(cores)
	if len(pieces) == 0 {
		return
	}
	c.building = true
	e.indexBuilds += len(pieces)
	pieces[0].replaces = c.smallSegments()
	src, running := b.source(), len(pieces)
	for _, p := range pieces {
		e.readOffLoop(func(v *view) error { return p.build(v, src) }, func() {
			running--
			if running > 0 {
				return
			}
			c.building = false
			e.indexBuilds -= len(pieces)
			if c.current() && c.addPieces(pieces) && !c.unhurried {
				e.buildIndexes()
			}
			resumeAll(&c.waiting)
		})
	}
}

// nextPieces shares out what is not covered yet. Saved blocks come from the disk, so that
// their segments are true of the disk at once.
func (c *coarseIndex) nextPieces(most int) (pieces []*piece) {
	b := c.index.bag
	room := b.shard().engine.tuning.segmentTuples
	last := &piece{bound: c.index.bound, room: room, from: c.covered, limit: b.durableEnd}
	// All but the last must get to their limits, so they have room to spare.
	for ; len(pieces) < most-1 && last.from+c.stride < last.limit; last.from += c.stride {
		pieces = append(pieces, &piece{bound: last.bound, room: 2 * room, from: last.from, limit: last.from + c.stride})
	}
	if last.from >= last.limit {
		for _, blk := range b.blocks[b.position(last.from):] {
			if !blk.open && blk.live > 0 {
				last.unsaved, last.limit = append(last.unsaved, blk.packed), blk.end
			}
		}
		if len(last.unsaved) == 0 {
			return nil
		}
		last.capture = b.shard().captures + 1
	}
	last.endsAtBlock = true
	return append(pieces, last)
}

// addPieces takes the segments up to the first that stopped short, and reports whether one did.
func (c *coarseIndex) addPieces(pieces []*piece) (more bool) {
	for _, p := range pieces {
		if p.built.end > c.covered {
			c.segments = append(c.segments[:len(c.segments)-len(p.replaces)], p.built)
			c.covered, c.tuples = p.built.end, c.tuples+p.tuples
		}
		more = !p.whole
		if more {
			room := uint64(c.index.bag.shard().engine.tuning.segmentTuples)
			c.stride = min(max((p.end-p.base)/max(uint64(p.used)/room, 1), 1), 1<<(offsetBits-1))
			break
		}
	}
	c.index.account()
	return more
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

// mergeSegments joins consecutive segments whose offsets all fit. In each, the postings
// of one hash must be in order.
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
	merged.postings = sortByHash(merged.postings)
	return merged
}

// sortByHash is a stable radix sort. It uses up postings.
func sortByHash(postings []posting) []posting {
	const digitBits = 11
	if len(postings) < 1<<digitBits/4 {
		slices.Sort(postings)
		return postings
	}
	spare := make([]posting, len(postings))
	for shift := offsetBits; shift < offsetBits+32; shift += digitBits {
		var places [1 << digitBits]int
		for _, p := range postings {
			places[p>>shift%(1<<digitBits)]++
		}
		next := 0
		for digit, count := range places {
			places[digit], next = next, next+count
		}
		for _, p := range postings {
			place := &places[p>>shift%(1<<digitBits)]
			spare[*place] = p
			*place++
		}
		postings, spare = spare, postings
	}
	return postings
}
