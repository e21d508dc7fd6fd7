package store

// readAhead keeps a drain or a scan from waiting for the disk. Its window
// doubles each time a reader that goes in order has to wait anyway.
type readAhead struct {
	lastEnd uint64 // of the last block that a reader came to from the disk
	window  int    // in blocks
	busy    bool
	from    uint64 // where the window that is being read begins
	waiting []*Reader
	// period is the last of the engine's periods in which the bag was read in order.
	period int
}

const leastReadAhead = 4

// ownRun is the blocks that one reader has waited for outside the bag's window, which follows only one reader at a time.
type ownRun struct {
	bag    BagKey
	end    uint64
	blocks int
}

// mostOwnBlocks bounds an ownRun, since any number of readers may have one.
const mostOwnBlocks = 16

// nextRun returns how many blocks to read from seq on. That doubles while a scan goes on from where its last run ended.
func (r *Reader) nextRun(b *bag, seq uint64) int {
	if !r.scanning || r.run.bag != b.key || seq < r.run.end {
		return 1
	}
	return min(2*r.run.blocks, mostOwnBlocks, b.shard().engine.tuning.readAheadBlocks)
}

// sequentialBags counts the bags that are being read in order, so that they can share the cache.
// With a whole window each, the bags of many shards would evict one another's blocks unread.
type sequentialBags struct {
	period            int // starts at firstPeriod
	current, previous int // the count in this period and in the one before
}

// firstPeriod is far enough from zero for a new bag not to count as lately read.
const firstPeriod = 2

func (s *sequentialBags) nextPeriod() { *s = sequentialBags{period: s.period + 1, previous: s.current} }

// readInOrder reports whether the bag has been read in order lately.
func (b *bag) readInOrder() bool { return b.ahead.period+1 >= b.shard().engine.sequential.period }

// window counts the bag as being read in order, and returns how many blocks it may read ahead.
// A bag holds up to two windows, and all of them together get two thirds of the cache.
func (b *bag) window() int {
	e := b.shard().engine
	s := &e.sequential
	if b.ahead.period != s.period {
		b.ahead.period = s.period
		s.current++
	}
	share := int(e.tuning.cacheBytes) / 3 / e.tuning.blockBytes / max(s.current, s.previous)
	return min(b.ahead.window, max(share, 1))
}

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
	b.ahead.lastEnd = b.blocks[i].end
	if inOrder {
		b.readOn(i, amount{})
	}
}

// fetchBlock makes r wait for the block at seq, which lies before blocks[i].
func (b *bag) fetchBlock(r *Reader, i int, seq uint64) {
	a, limit, blockBytes := &b.ahead, b.holeEnd(i), b.shard().engine.tuning.blockBytes
	if b.widen(seq) && (!a.busy || a.from == seq) {
		r.pause(b.key, seq+1)
		a.waiting = append(a.waiting, r)
		if !a.busy {
			b.readWindow(seq, r.lacking)
		}
		return
	}
	run := ownRun{bag: b.key, blocks: r.nextRun(b, seq)}
	room := run.blocks
	if r.scanning {
		limit = b.durableEnd
	}
	read := b.readBlocks(seq, limit, func(blk *block) bool {
		run.end, room = blk.end, room-max(len(blk.data)/blockBytes, 1)
		return room > 0
	})
	r.await(b.shard().engine, b.key, seq+1, func(v *view) (func(), error) {
		keep, err := read(v)
		return func() { keep(); a.lastEnd, r.run = run.end, run }, err
	})
}

// readOn starts reading ahead if less than a window follows blocks[i] in memory.
func (b *bag) readOn(i int, lacking amount) {
	a := &b.ahead
	a.lastEnd = b.blocks[i].end
	if a.busy {
		return
	}
	next, window := i+1, b.window()
	for ; next < len(b.blocks) && b.blocks[next].lo <= b.blocks[next-1].end; next++ {
		b.blocks[next].ahead = true
		if next-i >= window {
			return
		}
	}
	if from := b.blocks[next-1].end; from < b.holeEnd(next) {
		b.readWindow(from, lacking)
	}
}

// readWindow reads a window, or what a reader lacks if that is more. It reads past the blocks that are in memory,
// since a bag that is changed here and there, as a capped one is, would cost a wait for each hole between them.
func (b *bag) readWindow(from uint64, lacking amount) {
	a, e := &b.ahead, b.shard().engine
	a.busy, a.from = true, from
	blockBytes := e.tuning.blockBytes
	room := b.window() * blockBytes
	e.fetch(fetch{
		read: b.readBlocks(from, b.durableEnd, func(blk *block) bool {
			blk.ahead = true
			room -= max(len(blk.data), blockBytes)
			lacking.subtract(blk.live, blk.rowBytes())
			return room > 0 || lacking.remains()
		}),
		done: func() {
			a.busy = false
			resumeAll(&a.waiting)
		},
	})
}
