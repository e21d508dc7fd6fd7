package store

// block is a stretch of a bag that is in memory. A sealed block with no live
// tuple is a gap: it hides what the disk still holds there, and lets readers
// jump over any number of removed tuples at once.
type block struct {
	packed
	lo      uint64 // the bag has no live tuple in [lo, first)
	removed mask
	live    int
	charge  charge

	open    bool // the bag's last block, still taking tuples
	stored  bool // the disk may have a key for this stretch
	rewrite bool // the disk's copy may have other slots than this one
	dirty   bool // changed since it was last captured
	pinned  bool // captured by a checkpoint that has not ended
	used    bool // read since the evictor last passed
	hauled  bool // a Haul has taken over its buffers
	ahead   bool // a reader that goes in order is about to use it
}

const blockOverhead = 192

func (b *block) isGap() bool { return b.live == 0 && !b.open }

func (b *block) size() int64 {
	return int64(blockOverhead + cap(b.data) + 2*cap(b.starts) + 2*cap(b.offsets) + 8*cap(b.removed))
}

// compact drops removed tuples. It builds new slices, since work off the loop
// may be reading the old ones.
func (b *block) compact() {
	if b.live == b.slots() {
		return
	}
	size := 0
	for i, stop := b.removed.liveRun(0, b.slots()); i < stop; i, stop = b.removed.liveRun(stop, b.slots()) {
		size += len(b.tuples(i, stop))
	}
	kept := packed{
		first: b.first, end: b.end,
		data: make([]byte, 0, size), starts: make([]uint16, 0, b.live), offsets: make([]uint16, 0, b.live),
	}
	for i := b.removed.next(0, b.slots(), false); i < b.slots(); i = b.removed.next(i+1, b.slots(), false) {
		kept.starts = append(kept.starts, uint16(len(kept.data)))
		kept.offsets = append(kept.offsets, uint16(b.seq(i)-b.first))
		kept.data = append(kept.data, b.tuples(i, i+1)...)
	}
	b.packed, b.removed = kept, nil
}

// restart empties an open block, keeping its buffers, to go on from seq.
func (b *block) restart(seq uint64, t *tuning) {
	if cap(b.data) > 2*t.blockBytes {
		b.data = nil
	}
	b.packed = packed{first: seq, end: seq, data: b.data[:0], starts: b.starts[:0]}
	b.removed = b.removed[:0]
}

// recycle keeps the buffers of a block that has emptied. A queue that is drained
// as it fills then allocates little.
func (e *Engine) recycle(blk *block) {
	if e.mayReuse(blk) {
		e.keepSpare(&blk.packed)
	}
}

// mayReuse reports whether a block's buffers have the usual size, and nothing else may have
// been given them, such as work off the loop.
func (e *Engine) mayReuse(blk *block) bool {
	return !blk.stored && !blk.hauled && e.indexBuilds == 0 && cap(blk.data) == e.tuning.blockBytes
}

func (e *Engine) keepSpare(p *packed) {
	if len(e.spare) < e.tuning.spareBlocks {
		e.spare = append(e.spare, packed{data: p.data[:0], starts: p.starts[:0]})
	}
}

// buffersLike returns empty buffers for the block that follows full.
func (e *Engine) buffersLike(full *packed) (data []byte, starts []uint16) {
	t := &e.tuning
	size := min(t.blockBytes, len(full.data)+len(full.data)/8)
	if last := len(e.spare) - 1; last >= 0 && size == t.blockBytes {
		spare := e.spare[last]
		e.spare[last], e.spare = packed{}, e.spare[:last]
		return spare.data, spare.starts
	}
	return make([]byte, 0, size), make([]uint16, 0, min(t.blockTuples, full.slots()+full.slots()/8))
}
