package store

import "bytes"

// Haul is removed tuples that have not been laid end to end yet. It takes over the buffers of the
// blocks that it empties, so tuples that nobody goes on to read are never copied. The zero Haul is empty.
type Haul struct {
	// A piece that has starts is buffers that can be used again.
	pieces []packed
	size   int
	// mixed is set if a piece has a column block.
	mixed bool
}

// Size is the bytes of the tuples as rows. It is 0 for nil.
func (h *Haul) Size() int {
	if h == nil {
		return 0
	}
	return h.size
}

// RemoveTo is Remove with a Haul for its result.
func (s *Shard) RemoveTo(k BagKey, from, end uint64, h *Haul) (count int) {
	return s.remove(k, from, end, func(b *bag, blk *block, first, stop int) {
		tuples, rowBytes := b.mixed(blk, first, stop)
		h.size, h.mixed = h.size+rowBytes, h.mixed || blk.isClosed()
		b.resize(-rowBytes)
		last := len(h.pieces) - 1
		switch whole := stop-first == blk.slots() && !blk.open; {
		case whole && s.engine.mayReuse(blk):
			h.pieces, blk.hauled = append(h.pieces, packed{data: blk.data, starts: blk.starts}), true
		case whole: // Its buffers are not reused, so its data will never change.
			h.pieces = append(h.pieces, packed{data: tuples})
		case last >= 0 && h.pieces[last].starts == nil && len(h.pieces[last].data) < s.engine.tuning.blockBytes/2:
			h.pieces[last].data = append(h.pieces[last].data, tuples...)
		default:
			h.pieces = append(h.pieces, packed{data: bytes.Clone(tuples)})
		}
	})
}

// Join returns a Haul's tuples in new memory, and if they may have column blocks, their Size. It empties the Haul.
func (s *Shard) Join(h *Haul) (batch []byte, mixedBytes uint32) {
	defer s.Discard(h)
	parts := make([][]byte, len(h.pieces))
	for i := range parts {
		parts[i] = h.pieces[i].data
	}
	return bytes.Join(parts, nil), uint32(h.size) * uint32(flagNumber(h.mixed))
}

// Discard empties a Haul, and lets new blocks have its buffers.
func (s *Shard) Discard(h *Haul) {
	for i := range h.pieces {
		if piece := &h.pieces[i]; piece.starts != nil {
			s.engine.keepSpare(piece)
		}
	}
	*h = Haul{}
}
