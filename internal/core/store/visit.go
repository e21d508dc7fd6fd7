package store

// Visit shows each live tuple of [from, end) with its number. The tuple is valid during the visit
// only, and visit must not change the shard.
func (s *Shard) Visit(k BagKey, from, end uint64, visit func(seq uint64, tuple []byte)) {
	if b := s.liveBag(k); b != nil {
		b.collect(from, end, false, func(_ *bag, blk *block, first, stop int) {
			b.openRows(blk)
			for i := first; i < stop; i++ {
				visit(blk.seq(i), blk.tuples(i, i+1))
			}
		})
	}
}

// Horizon is a number above that of every present tuple. A bag that is empty now will never have a lower one.
func (s *Shard) Horizon() uint64 { return s.appended + 1 }
