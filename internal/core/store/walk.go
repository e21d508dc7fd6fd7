package store

import (
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A walk reads a run of bags' records off the loop, and keeps them, since a look into Pebble for each
// would take ten times as long. A bag that is only on disk has not changed since the shard's last
// checkpoint, so until the next one the records are true of every bag that is not in memory.

// walkAheadBytes bounds what a walk keeps, as tuning.walkAheadBags does. For each bag that it may
// keep, it may pass over passedPerKept that have no match.
const walkAheadBytes, passedPerKept = 1 << 20, 16

// A reader's first walk is this many times shorter, since most searches end early and their readers linger.
const firstWalkShare = 8

// walk is the bags on disk in a range of keys, less some that have no match of pattern.
type walk struct {
	keyRange
	pattern *tuple.Pattern
	records []bagRecord
	// It was read from this space, after this checkpoint. isRepeat says that one had outdated the walk before it.
	space    *space
	capture  uint64
	isRepeat bool
}

type bagRecord struct {
	key   BagKey
	value []byte
}

func (w *walk) isCurrent(sp *space) bool { return w.space == sp && w.capture == sp.shard.savedCapture }

// place returns that of the first record at or after k.
func (w *walk) place(k BagKey) int {
	return sort.Search(len(w.records), func(i int) bool { return w.records[i].key >= k })
}

// firstCold is space.firstCold, but may pass bags that have no match.
func (w *walk) firstCold(from, end BagKey, p *tuple.Pattern) BagKey {
	if from = w.space.coldShapes.next(from, end, p).from; !w.has(from) {
		return w.space.firstCold(from, end, p)
	}
	for _, record := range w.records[w.place(from):] {
		if record.key >= end || w.space.shard.bags[record.key] == nil {
			return min(record.key, end)
		}
	}
	return w.space.firstCold(w.end, end, p)
}

// NextBag is Shard.NextBag, but may pass bags that have no match. If r has to wait, it returns after.
func (r *Reader) NextBag(s *Shard, space uint64, area wire.Area, p *tuple.Pattern, after BagKey) (BagKey, bool) {
	if !r.walkAhead(s, max(after, NewBagKey(space, area, tuple.Signature{byte(len(p.Fields))})), p) {
		return after, true
	}
	w, sp := &r.walked, s.spaces[space]
	if !s.HasColdBags(space) || !w.isCurrent(sp) {
		return s.NextBag(space, area, p, after)
	}
	k, found := sp.nextBag(area, p, after, w.firstCold)
	if !found {
		r.walked = walk{}
	} else if i := w.place(k); i < len(w.records) && w.records[i].key == k && s.bags[k] == nil {
		s.engine.fetches.values[string(s.home.bagKey(k))] = w.records[i].value
	}
	return k, found
}

// walkAhead reports whether the disk's next bags from `from` on have been read lately, and otherwise makes r
// wait for that. A walk that a checkpoint has outdated is repeated, but only once.
func (r *Reader) walkAhead(s *Shard, from BagKey, p *tuple.Pattern) bool {
	if !s.HasColdBags(from.Space()) {
		return true
	}
	last, sp := &r.walked, s.spaces[from.Space()]
	if !r.listColdShapes(sp) {
		return false
	}
	ahead := sp.coldShapes.span(from, from[:signatureStart+1].prefixEnd(), p)
	if ahead.from == ahead.end {
		return true
	}
	covers := last.has(ahead.from) && p.Narrows(last.pattern)
	if covers && (last.isCurrent(sp) || last.isRepeat) {
		return true
	}
	next := walk{keyRange: ahead, pattern: p, space: sp, capture: s.savedCapture, isRepeat: covers}
	home, most := s.home, s.engine.tuning.walkAheadBags
	if last.space == nil {
		most = 1 + most/firstWalkShare
	}
	r.await(s.engine, "", 0, func(v *view) (func(), error) {
		isEmpty, err := next.read(v, home, most)
		return func() {
			if r.walked = next; isEmpty && next.isCurrent(sp) {
				sp.coldShapes.forget(next.keyRange)
			}
		}, err
	})
	return false
}

// read runs off the loop, and moves w.end back to where it stops. It reports whether the disk has no bag in the range.
func (w *walk) read(v *view, h home, most int) (isEmpty bool, err error) {
	room, bytes := most*passedPerKept, 0
	var u unpacker
	err = v.scan(h.bagKey(w.from), h.bagKey(w.end), func(key, value []byte) bool {
		key = key[homeBytes:]
		if room <= 0 || bytes > walkAheadBytes {
			w.end = BagKey(key)
			return false
		}
		if w.pattern.Selective() && u.lacksMatch(value, w.pattern) {
			room--
			return true
		}
		w.records = append(w.records, bagRecord{BagKey(key), slices.Clone(value)})
		room, bytes = room-passedPerKept, bytes+len(key)+len(value)
		return true
	})
	return room == most*passedPerKept, err
}

// lacksMatch reports whether a bag's record holds all its tuples, and none of them matches.
func (u *unpacker) lacksMatch(record []byte, p *tuple.Pattern) bool {
	var b bag
	last, err := b.decodeCounts(record)
	if err != nil || len(last) == 0 {
		return false
	}
	// Damage is reported when the bag is loaded.
	if u.packed, err = decodePacked(b.tail, last, u.starts); err != nil || uint64(u.slots()) != b.live {
		return false
	}
	u.openRows()
	for slot := range u.slots() {
		if p.Matches(u.tuples(slot, slot+1)) {
			return false
		}
	}
	return true
}

// Tally counts the tuples of the bags in a run that p admits, and brings none into memory. The run is
// from k to last, and all its bags have k's arity and types. The result is void if r is Waiting.
func (r *Reader) Tally(s *Shard, k BagKey, p *tuple.Pattern) (live uint64, last BagKey) {
	sp := s.spaces[k.Space()]
	if sp == nil || !r.walkAhead(s, k, p) {
		return 0, k
	}
	end := k.shape().prefixEnd()
	mayBeCold := sp.coldBags > 0 && sp.coldShapes.next(k, end, p).from < end
	if mayBeCold {
		end = min(end, r.walked.end)
	}
	room := s.engine.tuning.walkAheadBags
	last = k
	sp.listed.AscendRange(k, end, func(next BagKey) bool {
		room--
		if room < 0 {
			end = next
			return false
		}
		last = next
		if p.Admits(next.signature()) {
			live += s.bags[next].live
		}
		return true
	})
	if !mayBeCold {
		return live, last
	}
	var lastCold []byte
	s.engine.scan(s.home.bagKey(k), s.home.bagKey(end), func(key, value []byte) bool {
		if s.bags[BagKey(key[homeBytes:])] == nil {
			var b bag
			_, err := b.decodeCounts(value)
			s.engine.fail(err)
			lastCold = append(lastCold[:0], key[homeBytes:]...)
			if p.Admits(lastCold[signatureStart:]) {
				live += b.live
			}
		}
		return true
	})
	return live, max(last, BagKey(lastCold))
}
