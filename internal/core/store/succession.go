package store

// IndexName names an index to other replicas.
type IndexName struct {
	Bag BagKey
	// Fields has a bit for each indexed field.
	Fields uint64
}

// At most namedIndexes are named at once, and none of a bag whose key is over namedKeyBytes.
const namedIndexes, namedKeyBytes = 64, 1 << 10

// IndexesInUse returns the complete indexes of a group's large bags that have been used lately.
func (e *Engine) IndexesInUse(group uint32) (names []IndexName) {
	for _, c := range e.coarseIndexes {
		x, b := c.index, c.index.bag
		isUsed := c.current() && x.ready() && e.env.Now()-x.lastUsed <= e.tuning.indexLife
		if isUsed && b.shard().home.group == group && len(b.key) <= namedKeyBytes && len(names) < namedIndexes {
			names = append(names, IndexName{b.key, x.bound})
		}
	}
	return names
}

// IndexedTuples returns the sum of the sizes of these indexes' bags, which are an open replica's.
func (e *Engine) IndexedTuples(group uint32, names []IndexName) (tuples uint64) {
	for _, name := range names {
		if b := e.shards[group].liveBag(name.Bag); b != nil {
			tuples += b.live
		}
	}
	return tuples
}

// PrepareIndexes is WantIndex for a group's open replica, and reports whether that has them all already.
func (e *Engine) PrepareIndexes(group uint32, names []IndexName) (ready bool) {
	s := e.shards[group]
	if s == nil {
		return false
	}
	ready = true
	for _, name := range names {
		s.WantIndex(name.Bag, name.Fields)
		if b := s.liveBag(name.Bag); b != nil && b.weight() > e.tuning.smallBagTuples {
			ready = ready && b.index(name.Fields).coarse.hasCaughtUp()
		}
	}
	return ready
}

// hasCaughtUp reports whether little is left to index. A build stops short of the tail if the last tuples have been taken.
func (c *coarseIndex) hasCaughtUp() bool {
	return c.covered+2*c.stride >= c.index.bag.sealedEnd() || len(c.nextPieces(1)) == 0
}
