package store

import "sync"

// spares are the buffers of blocks that have emptied. With them, a queue that is drained as
// it fills allocates little. They may be taken off the loop.
type spares struct {
	mu      sync.Mutex
	buffers []packed
}

// recycle keeps the buffers of a block that has emptied, if it may.
func (e *Engine) recycle(blk *block) {
	if e.mayReuse(blk) {
		e.keepSpare(&blk.packed)
	}
}

// mayReuse reports whether a block's buffers have the usual size, and nothing else may have
// been given them, such as work off the loop.
func (e *Engine) mayReuse(blk *block) bool {
	return !blk.stored && !blk.hauled && e.indexBuilds+e.sifts.running == 0 && cap(blk.data) == e.tuning.blockBytes
}

func (e *Engine) keepSpare(p *packed) {
	s := e.spares
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.buffers) < e.tuning.spareBlocks {
		s.buffers = append(s.buffers, packed{data: p.data[:0], starts: p.starts[:0]})
	}
}

func (s *spares) take() (spare packed, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := len(s.buffers) - 1
	if last < 0 {
		return packed{}, false
	}
	spare, s.buffers[last], s.buffers = s.buffers[last], packed{}, s.buffers[:last]
	return spare, true
}

// buffers returns empty buffers for a block of about this many bytes and tuples.
func (e *Engine) buffers(bytes, slots int) (data []byte, starts []uint16) {
	t := &e.tuning
	size := min(t.blockBytes, bytes+bytes/8)
	if size == t.blockBytes {
		if spare, ok := e.spares.take(); ok {
			return spare.data, spare.starts
		}
	}
	return make([]byte, 0, size), make([]uint16, 0, min(t.blockTuples, slots+slots/8))
}

// buffersLike returns empty buffers for the block that follows a full one.
func (e *Engine) buffersLike(full *packed) (data []byte, starts []uint16) {
	if full.isClosed() {
		return e.closedBuffers(len(full.data))
	}
	return e.buffers(len(full.data), len(full.starts))
}

// closedBuffers is buffers for a closed block. That may be full of tuples before it is
// full of bytes, and gets a whole buffer so that it can be a spare.
func (e *Engine) closedBuffers(bytes int) (data []byte, starts []uint16) {
	if bytes > e.tuning.blockBytes/3 {
		bytes = e.tuning.blockBytes
	}
	return e.buffers(bytes, 0)
}
