package store

// IndexName names an index to other replicas.
type IndexName struct {
	Bag BagKey
	// Fields has a bit for each indexed field, and bit 0 for the order of one.
	Fields uint64
}

// At most namedIndexes are named at once, and none of a bag whose key is over namedKeyBytes.
const namedIndexes, namedKeyBytes = 64, 1 << 10

// IndexesInUse returns the complete indexes of a group's large bags that have been used lately.
func (e *Engine) IndexesInUse(group uint32) (names []IndexName) {
	for _, x := range e.largeIndexes {
		b := x.bag
		isUsed := x.isCurrent() && !b.isSmall() && x.hasCaughtUp() && e.env.Now()-x.lastUsed <= e.tuning.indexLife
		if isUsed && b.shard().home.group == group && len(b.key) <= namedKeyBytes && len(names) < namedIndexes {
			names = append(names, IndexName{b.key, uint64(x.fields)})
		}
	}
	return names
}

// IndexedTuples returns the sum of the sizes of these indexes' bags, which are an open replica's.
func (e *Engine) IndexedTuples(group uint32, names []IndexName) (tuples uint64) {
	e.recall()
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
	s.recall()
	ready = true
	for _, name := range names {
		s.WantIndex(name.Bag, name.Fields)
		if b := s.liveBag(name.Bag); b != nil && !b.isSmall() {
			ready = ready && b.index(indexed(name.Fields)).hasCaughtUp()
		}
	}
	return ready
}
