package store

// readAhead keeps a drain or a scan from waiting for the disk. Its window
// doubles each time a reader that goes in order has to wait anyway.
type readAhead struct {
	lastEnd uint64 // of the last block that a reader came to from the disk
	window  int    // in blocks
	busy    bool
	from    uint64 // where the window that is being read begins
	waiting []*Reader
}

const leastReadAhead = 4

// widen reports whether a wait for the stretch that begins at lo is in order.
func (b *bag) widen(lo uint64) bool {
	a := &b.ahead
	inOrder := lo <= b.head || lo == a.lastEnd
	if inOrder {
		a.window = min(max(2*a.window, leastReadAhead), b.shard().engine.tuning.readAheadBlocks)
	}
	return inOrder
}

func (b *bag) noteColdRead(i int) {
	inOrder := b.widen(b.blocks[i].lo)
	if b.ahead.lastEnd = b.blocks[i].end; inOrder {
		b.readOn(i)
	}
}

// fetchBlock makes r wait for the block at seq, which lies before blocks[i].
func (b *bag) fetchBlock(r *Reader, i int, seq uint64) {
	a, limit := &b.ahead, b.holeEnd(i)
	if b.widen(seq) && (!a.busy || a.from == seq) {
		r.pause(b.key, seq+1)
		if a.waiting = append(a.waiting, r); !a.busy {
			b.readWindow(seq, limit)
		}
		return
	}
	var end uint64
	read := b.readBlocks(seq, limit, func(blk *block) bool {
		end = blk.end
		return false
	})
	r.await(b.shard().engine, b.key, seq+1, func(v *view) (func(), error) {
		keep, err := read(v)
		return func() { keep(); a.lastEnd = end }, err
	})
}

// readOn starts reading ahead if less than a window follows blocks[i] in memory.
func (b *bag) readOn(i int) {
	a := &b.ahead
	if a.lastEnd = b.blocks[i].end; a.busy {
		return
	}
	next := i + 1
	for ; next < len(b.blocks) && b.blocks[next].lo <= b.blocks[next-1].end; next++ {
		if next-i >= a.window {
			return
		}
	}
	if from, limit := b.blocks[next-1].end, b.holeEnd(next); from < limit {
		b.readWindow(from, limit)
	}
}

func (b *bag) readWindow(from, limit uint64) {
	a, e := &b.ahead, b.shard().engine
	a.busy, a.from = true, from
	blockBytes := e.tuning.blockBytes
	room := a.window * blockBytes
	e.fetch(fetch{
		read: b.readBlocks(from, limit, func(blk *block) bool {
			blk.ahead = true
			room -= max(len(blk.data), blockBytes)
			return room > 0
		}),
		done: func() {
			a.busy = false
			resumeAll(&a.waiting)
		},
	})
}
