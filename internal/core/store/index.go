package store

import (
	"math/bits"
	"slices"
	"time"
)

// index speeds up the patterns that give one set of a bag's fields. It only
// ever names places where a match may be, and each is checked, so removals need
// not touch it. It starts as a count of wasted work, and gets contents once
// scans have cost about as much as building them would.
type index struct {
	bag      *bag
	bound    uint64 // the fields, without the first
	wasted   uint64
	since    time.Duration // when wasted began to count
	lastUsed time.Duration
	shareAt  time.Duration
	used     bool // since the evictor last passed
	released bool
	charge   charge

	// At most one is set.
	exact  *exactIndex
	coarse *coarseIndex
}

const (
	indexOverhead = 256
	// A bag has up to indexesPerBag indexes with contents, and as many that only count waste.
	indexesPerBag = 8
	// tolerableMisses is the waste in one search that is not worth an index.
	tolerableMisses = 8
)

// weight is b's size for choosing an index. Large tuples count for more, since an exact
// index must read them all on the loop, and a coarse one only their digests off it.
func (b *bag) weight() uint64 { return b.live * b.scanCost() }

func (x *index) built() bool { return x.exact != nil || x.coarse != nil }

// ready reports that a search would not have to wait for much of x to be built.
func (x *index) ready() bool {
	return x.exact != nil || x.coarse != nil && x.coarse.covered+x.coarse.stride >= x.bag.durableEnd
}

// standIn returns a ready index on some of these fields, the more the better, unless own is ready.
func (b *bag) standIn(own *index, bound uint64) (best *index) {
	if own != nil && own.ready() {
		return nil
	}
	for _, x := range b.indexes {
		if x.bound&^bound == 0 && x.ready() && (best == nil || bits.OnesCount64(x.bound) > bits.OnesCount64(best.bound)) {
			best = x
		}
	}
	return best
}

// idlest returns nil if the bag has room for another index that is built, or for another that
// is not. Otherwise it returns the one of that sort which has gone unused for longest.
func (b *bag) idlest(built bool) (idlest *index) {
	count := 0
	for _, x := range b.indexes {
		if x.built() == built {
			count++
			if idlest == nil || x.lastUsed < idlest.lastUsed {
				idlest = x
			}
		}
	}
	if count < indexesPerBag {
		return nil
	}
	return idlest
}

// dropIndex ignores nil.
func (b *bag) dropIndex(unwanted *index) { b.dropIndexes(func(x *index) bool { return x == unwanted }) }

func (b *bag) addIndex(bound uint64) *index {
	e := b.shard().engine
	b.dropIndex(b.idlest(false))
	x := &index{bag: b, bound: bound, since: e.env.Now(), lastUsed: e.env.Now(), used: true}
	b.indexes, e.indexes = append(b.indexes, x), append(e.indexes, x)
	x.account()
	return x
}

// noteWaste weighs a search from start that had no help from x, the index of its own fields, which may be nil.
func (b *bag) noteWaste(x *index, bound uint64, f *search, start uint64) {
	t := &b.shard().engine.tuning
	small, wasted := b.weight() <= t.smallBagTuples, f.missed
	if !small {
		// A coarse index saves only whole blocks, and none near the tail.
		wasted = f.barren * b.scanCost()
		if (b.tail-min(start, b.tail))*b.scanCost() < t.shortScan {
			return
		}
	}
	if wasted <= tolerableMisses {
		return
	}
	if x == nil {
		x = b.addIndex(bound)
	}
	x.lastUsed, x.used, x.wasted = b.shard().engine.env.Now(), true, x.wasted+wasted
	switch {
	case x.built() || x.wasted < min(2*b.live, t.smallBagTuples) || !x.earnsPlace():
	case small:
		b.dropIndex(b.idlest(true))
		x.exact = &exactIndex{seqs: map[uint32][]uint64{}}
	default:
		b.dropIndex(b.idlest(true))
		x.coarse = newCoarseIndex(x, b.head, b.head)
	}
}

// earnsPlace reports whether x may be built. To take the place of another, it must have wasted two whole
// scans while that one went unused. Sets of fields that take turns then do not rebuild one another for ever.
func (x *index) earnsPlace() bool {
	rival := x.bag.idlest(true)
	if rival != nil && rival.lastUsed > x.since {
		x.wasted, x.since = 0, x.lastUsed
	}
	return rival == nil || x.wasted >= 2*x.bag.weight()
}

func (x *index) search(f *search, visit visitor) {
	e := x.bag.shard().engine
	x.lastUsed, x.used = e.env.Now(), true
	if x.outgrown() {
		x.clear()
	}
	switch hash := e.hasher.ofFields(f.pattern.Fields, x.bound); {
	case x.exact != nil:
		x.exact.catchUp(x, f)
		x.exact.search(hash, f, visit)
		x.account()
	case x.coarse != nil:
		x.coarse.unhurried = false
		x.coarse.search(hash, f, visit)
		x.share()
	}
}

// shareEvery is well within an unused index's life.
const shareEvery = time.Minute

// share tells of an index that is in use and has caught up with its bag.
func (x *index) share() {
	b := x.bag
	if tell := b.shard().OnIndexUsed; tell != nil && x.lastUsed >= x.shareAt && x.ready() {
		x.shareAt = x.lastUsed + shareEvery
		tell(b.key, x.bound)
	}
}

// WantIndex keeps, or builds a piece at each tick, an index that OnIndexUsed has named on another replica.
func (s *Shard) WantIndex(k BagKey, fields uint64) {
	b := s.liveBag(k)
	if b == nil || b.weight() <= s.engine.tuning.smallBagTuples {
		return
	}
	x := b.index(fields)
	if x == nil {
		x = b.addIndex(fields)
	}
	if !x.built() {
		b.dropIndex(b.idlest(true))
	}
	x.lastUsed = s.engine.env.Now()
	if x.coarse == nil {
		x.exact, x.coarse = nil, newCoarseIndex(x, b.head, b.head)
		x.coarse.unhurried = true
		x.account()
	}
}

// index returns the index of these fields, or nil.
func (b *bag) index(bound uint64) *index {
	if i := slices.IndexFunc(b.indexes, func(x *index) bool { return x.bound == bound }); i >= 0 {
		return b.indexes[i]
	}
	return nil
}

// outgrown reports that the contents no longer suit the bag: its size has
// changed class, or they are mostly about removed tuples.
func (x *index) outgrown() bool {
	live, weight, small := x.bag.live, x.bag.weight(), x.bag.shard().engine.tuning.smallBagTuples
	switch {
	case x.exact != nil:
		return weight > 2*small || x.exact.entries > 4*live+small/16
	case x.coarse != nil:
		return weight < small/2 || x.coarse.tuples > 4*live
	}
	return false
}

func (x *index) account() {
	size := int64(indexOverhead)
	if x.exact != nil {
		size += x.exact.size()
	}
	if x.coarse != nil {
		size += x.coarse.size()
	}
	x.bag.shard().recharge(&x.charge, size, false)
}

// clear deletes the contents, in memory and on disk.
func (x *index) clear() {
	if x.coarse != nil {
		x.coarse.deleteStored()
	}
	x.exact, x.coarse, x.wasted = nil, nil, 0
	x.account()
}

// release frees the memory of an index that its bag no longer lists.
func (x *index) release() {
	x.exact, x.coarse, x.released = nil, nil, true
	x.bag.shard().recharge(&x.charge, 0, false)
}

func (b *bag) dropIndexes(unwanted func(*index) bool) {
	b.indexes = slices.DeleteFunc(b.indexes, func(x *index) bool {
		if unwanted(x) {
			x.clear()
			x.release()
		}
		return x.released
	})
}

// evictIndexes drops idle indexes that are quick to build again.
func (b *bag) evictIndexes() {
	b.dropIndexes(func(x *index) bool {
		idle := !x.used && !b.used
		x.used = false
		return idle && x.coarse == nil
	})
}

func (e *Engine) expireIndexes() {
	expired := func(x *index) bool {
		life := e.tuning.indexLife
		if x.coarse != nil && x.coarse.written {
			life = e.tuning.storedLife
		}
		return e.env.Now()-x.lastUsed > life || x.outgrown()
	}
	e.indexes = slices.DeleteFunc(e.indexes, func(x *index) bool {
		if !x.released && expired(x) {
			x.bag.dropIndexes(expired)
		}
		return x.released
	})
}
