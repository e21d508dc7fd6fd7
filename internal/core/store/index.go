package store

import (
	"math/bits"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// An index is sorted runs (run.go), each for one stretch of a bag. It only ever names places where a match may be, and
// each is checked, so removals need not touch it. It starts as a count of wasted work, and is built once scans have cost
// about as much as that would. build.go makes and merges the runs, stored_runs.go moves them to the disk, and
// index_memory.go keeps all of a node's within one budget. candidates.go searches them, and bands.go serves top.

// indexed has a bit for each field of an index. Its keys are the hash of those fields, unless bit 0 is
// set too. Then there is one field, a number, and the keys are its ordinals.
type indexed uint64

func orderOf(field int) indexed { return 1 | 1<<field }

func (i indexed) isOrdered() bool { return i&1 == 1 }

func (i indexed) field() int { return bits.Len64(uint64(i)) - 1 }

type index struct {
	bag      *bag
	fields   indexed
	wasted   uint64
	since    time.Duration // when wasted began to count
	lastUsed time.Duration
	shareAt  time.Duration
	used     bool // since the evictor last passed
	released bool
	charge   charge

	// contents is nil until the index has been earned.
	*contents
}

// contents are the runs of [start, covered), in order and with no holes. The first `stored` are on disk.
type contents struct {
	start, covered uint64
	runs           []*run
	stored         int
	entries        uint64
	// goneBefore is how many of the bag's numbers had no tuple when these were begun.
	goneBefore uint64
	// isLarge says that it is among the engine's largeIndexes, and so has upkeep off the loop.
	isLarge bool
	// isSearched is false while no search here has used it lately, as on a follower.
	isSearched bool
	searchedAt time.Duration
	memory     indexMemory

	stride                    uint64    // the numbers that one piece is expected to cover
	building, merging, saving bool      // off the loop
	waiting                   []*Reader // for more to be covered
	heldTicks                 uint64    // for which those have waited for room
	fetchesFilters            bool
	written                   bool // the disk may hold some of it
	retryAfter                int  // the tick before which a failed write is not tried again
}

const (
	indexOverhead = 256
	// A bag has up to indexesPerBag hashes and as many orders with contents, and as many again that only count waste.
	indexesPerBag = 8
	// tolerableMisses is the waste in one search that is not worth an index.
	tolerableMisses = 8
)

// weight is b's size, in which large tuples count for more.
func (b *bag) weight() uint64 { return b.live * b.scanCost() }

// isSmall reports that a scan of all of b is quick enough for the loop.
func (b *bag) isSmall() bool { return b.weight() <= b.shard().engine.tuning.smallBagTuples }

func (x *index) engine() *Engine { return x.bag.shard().engine }

func (x *index) built() bool { return x != nil && x.contents != nil }

// index returns the index of these fields, or nil.
func (b *bag) index(fields indexed) *index {
	for _, x := range b.indexes {
		if x.fields == fields {
			return x
		}
	}
	return nil
}

// idlest returns nil if the bag has room for another index like this one that is built, or for another that
// is not. Otherwise it returns the one of that sort which has gone unused for longest.
func (b *bag) idlest(like indexed, built bool) (idlest *index) {
	count := 0
	for _, x := range b.indexes {
		if x.built() == built && x.fields.isOrdered() == like.isOrdered() {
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

// useIndex returns the index of these fields, which it adds if need be.
func (b *bag) useIndex(fields indexed) *index {
	e, x := b.shard().engine, b.index(fields)
	if x == nil {
		b.dropIndex(b.idlest(fields, false))
		x = &index{bag: b, fields: fields, since: e.env.Now()}
		b.indexes, e.indexes = append(b.indexes, x), append(e.indexes, x)
		b.shard().indexCount++
		x.account()
	}
	x.lastUsed, x.used = e.env.Now(), true
	return x
}

// begin gives x empty contents, from seq on.
func (x *index) begin(seq uint64) {
	x.bag.dropIndex(x.bag.idlest(x.fields, true))
	x.contents = &contents{start: seq, covered: seq, stride: uint64(x.pieceTuples()), goneBefore: x.bag.tail - x.bag.live}
	x.noteSize()
}

// noteSize has the engine look after an index whose bag is too large to be indexed in one go.
func (x *index) noteSize() {
	if e := x.engine(); !x.isLarge && (x.stored > 0 || x.bag.weight() > e.tuning.loopTuples) {
		x.isLarge, e.largeIndexes = true, append(e.largeIndexes, largeIndex{x, x.contents})
		x.account()
	}
}

// waste is the work that an index could have spared a search.
type waste struct {
	// missed counts the tuples that did not match, and barren those of them in blocks where none did.
	missed, barren uint64
	// sample is one of them, which shows what field is to blame.
	sample []byte
}

// noteWaste counts the waste of a search from start towards an index that the bag lacks.
func (b *bag) noteWaste(p *tuple.Pattern, w waste, start uint64) {
	t, wasted := &b.shard().engine.tuning, w.missed
	if !b.isSmall() {
		// Most of the cost is in reading blocks, and an index spares none near the tail.
		wasted = w.barren * b.scanCost()
		if (b.tail-min(start, b.tail))*b.scanCost() < t.shortScan {
			return
		}
	}
	if wasted <= tolerableMisses {
		return
	}
	if values := indexed(p.Bound &^ 1); !b.index(values).built() && values != 0 && !p.MatchesUnbounded(w.sample) {
		// Hashing costs little more than a scan, so it need not wait for a whole one.
		b.earnIndex(values, wasted, min(2*b.live, t.smallBagTuples))
		return
	}
	for _, r := range p.LaterRanges() {
		if !b.index(orderOf(r.Field)).built() && !r.Has(tuple.OrdinalAt(w.sample, r.Field)) {
			b.earnIndex(orderOf(r.Field), wasted, 2*b.live)
			return
		}
	}
}

func (b *bag) earnIndex(fields indexed, wasted, enough uint64) {
	b.shard().onLoop(func() {
		if b.place != nil {
			b.useIndex(fields).earn(wasted, enough)
		}
	})
}

// earn begins x once so much has been wasted. To take the place of another index, it must have wasted two
// whole scans while that one went unused. Sets of fields that take turns then do not rebuild one another for ever.
func (x *index) earn(wasted, enough uint64) {
	if x.wasted += wasted; x.wasted < enough {
		return
	}
	rival := x.bag.idlest(x.fields, true)
	if rival != nil && rival.lastUsed > x.since {
		x.wasted, x.since = 0, x.lastUsed
	}
	if rival == nil || x.wasted >= 2*x.bag.weight() {
		x.begin(x.bag.head)
		x.isSearched, x.searchedAt = true, x.lastUsed
	}
}

// keysFor returns the keys that a pattern's matches have, unless x is of no use to it.
func (x *index) keysFor(p *tuple.Pattern) (keys tuple.Interval, ok bool) {
	switch field := x.fields.field(); {
	case uint64(x.fields)&^1&^p.Bound != 0:
		for _, r := range p.Ranges {
			if x.fields == orderOf(r.Field) {
				return r.Interval, true
			}
		}
		return keys, false
	case x.fields.isOrdered():
		keys.Low = p.Fields[field].Ordinal()
	default:
		keys.Low = tuple.Ordinal(x.engine().hasher.ofFields(p.Fields, uint64(x.fields)))
	}
	keys.High = keys.Low
	return keys, true
}

// shareEvery is well within an unused index's life.
const shareEvery = time.Minute

// noteSearch keeps x alive, and now and then tells the other replicas of it.
func (x *index) noteSearch() {
	b := x.bag
	x.lastUsed, x.used = x.engine().env.Now(), true
	if x.searchedAt = x.lastUsed; !x.isSearched {
		x.isSearched = true
		x.account()
	}
	x.noteSize()
	if tell := b.shard().OnIndexUsed; tell != nil && x.lastUsed >= x.shareAt && !b.isSmall() && x.hasCaughtUp() {
		x.shareAt = x.lastUsed + shareEvery
		tell(b.key, uint64(x.fields))
	}
}

// WantIndex keeps, or builds a piece at each tick, an index that OnIndexUsed has named on another replica.
func (s *Shard) WantIndex(k BagKey, fields uint64) {
	if b := s.liveBag(k); b != nil && !b.isSmall() {
		s.onLoop(func() {
			if b.place == nil {
				return
			}
			if x := b.useIndex(indexed(fields)); !x.built() {
				x.begin(b.head)
			}
		})
	}
}

// outgrown reports that the contents are mostly about removed tuples. Those that had gone before it was begun do not count,
// since a new index may find them in the stored blocks again, and would then be built for ever.
func (x *index) outgrown() bool {
	if !x.built() {
		return false
	}
	b := x.bag
	return b.live == 0 && x.isLarge || x.entries > 4*b.live+x.engine().tuning.loopTuples && b.tail-b.live > x.goneBefore+x.entries/2
}

// clear deletes the contents, in memory and on disk.
func (x *index) clear() {
	if x.built() && x.written {
		x.engine().deleteIndex(x.diskKey(kindIndex))
	}
	x.forgetContents()
	x.wasted = 0
	x.account()
}

// release frees the memory of an index that its bag no longer lists.
func (x *index) release() {
	x.forgetContents()
	x.released = true
	x.bag.shard().indexCount--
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

// keepsBag reports that x is too dear to build again whenever the cache is full.
func (x *index) keepsBag() bool { return x.built() && x.isLarge }

// evictIndexes drops idle indexes that are quick to build again.
func (b *bag) evictIndexes() {
	b.dropIndexes(func(x *index) bool {
		idle := !x.used && !b.used
		x.used = false
		return idle && !x.keepsBag()
	})
}

func (e *Engine) expireIndexes() {
	expired := func(x *index) bool {
		life := e.tuning.indexLife
		if x.built() && x.written {
			life = e.tuning.storedLife
		}
		return e.env.Now()-x.lastUsed > life || x.outgrown()
	}
	e.indexes = slices.DeleteFunc(e.indexes, func(x *index) bool {
		if !x.released && expired(x) {
			x.bag.dropIndexes(expired)
		}
		if x.built() && x.isSearched && e.env.Now()-x.searchedAt > shareEvery {
			x.isSearched = false
			x.account()
		}
		return x.released
	})
}
