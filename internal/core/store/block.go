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

// tupleAt returns the live tuple with this number, or nil. The block must not be closed.
func (b *block) tupleAt(seq uint64) []byte {
	if i, isLive := b.liveSlot(seq); isLive {
		return b.tuples(i, i+1)
	}
	return nil
}

func (b *block) liveSlot(seq uint64) (slot int, isLive bool) {
	i := b.slot(seq)
	return i, i < b.slots() && b.seq(i) == seq && b.removed.next(i, i+1, true) > i
}

// compact drops removed tuples. It builds new slices, since work off the loop
// may be reading the old ones.
func (b *block) compact() {
	if b.live == b.slots() {
		return
	}
	b.openRows()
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
