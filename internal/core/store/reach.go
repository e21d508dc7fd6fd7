package store

// A search without a Reader holds the loop, so it is for bags of at most this many blocks and bytes.
const quickBlocks, quickBytes = 256, 4 << 20

// IsQuickToSearch reports whether all of a bag is in memory, and small enough for a replica that has it on disk to read it.
func (s *Shard) IsQuickToSearch(k BagKey) bool {
	b := s.liveBag(k)
	if b == nil {
		return true
	}
	if len(b.blocks) > quickBlocks {
		return false
	}
	reached, bytes := b.head, 0
	for i, blk := range b.blocks {
		if reached < b.holeEnd(i) {
			return false
		}
		reached, bytes = max(reached, blk.end), bytes+blk.rowBytes()
	}
	return reached >= b.durableEnd && bytes <= quickBytes
}
