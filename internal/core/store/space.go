package store

import (
	"slices"

	"github.com/google/btree"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// space is one shard's part of a space.
type space struct {
	shard    *Shard
	id       uint64
	bagCount uint64 // bags with a live tuple
	coldBags uint64 // those of them that are not in memory
	usage    Usage

	// listed has every live bag that is in memory. A bag that empties stays until
	// a walk meets it, so one that empties and refills costs nothing here.
	listed *btree.BTreeG[BagKey]
	// cleared has stretches of keys with no cold bag, so that walks do not cross
	// the same deleted keys on disk again and again.
	cleared    []keyRange
	coldShapes coldShapes

	records       map[string][]byte // changed since the last capture; nil marks a deletion
	savingRecords map[string][]byte // captured, and not yet durable
	laterWrites   []recordWriter
	recordsStored bool // the disk may hold records
	recordCharge  charge
	// These have the keys of records and of savingRecords.
	recordOrder, savingOrder recordOrder
	// shrunk spans the records that have shrunk since the last capture.
	shrunk struct{ from, end string }
	// bulk and savingBulk are as records and savingRecords, and share their charge.
	bulk, savingBulk bulkChanges
}

type recordWriter = func(put func(key string, value []byte))

type keyRange struct{ from, end BagKey }

func (r keyRange) has(k BagKey) bool { return r.from <= k && k < r.end }

const clearedRanges = 16

func (s *Shard) space(id uint64) *space {
	sp := s.spaces[id]
	if sp == nil {
		sp = &space{shard: s, id: id, listed: btree.NewG(16, func(a, b BagKey) bool { return a < b })}
		s.spaces[id] = sp
	}
	return sp
}

func (sp *space) list(b *bag) {
	if !b.listed {
		b.listed = true
		sp.listed.ReplaceOrInsert(b.key)
	}
}

func (sp *space) unlist(b *bag) {
	if b.listed {
		b.listed = false
		sp.listed.Delete(b.key)
	}
}

// noteCold records that a live bag has left memory.
func (sp *space) noteCold(k BagKey) {
	if sp.coldBags == 0 {
		sp.coldShapes = coldShapes{isListed: true}
	}
	sp.coldBags++
	sp.coldShapes.add(k.shape())
	for i := range sp.cleared {
		if sp.cleared[i].has(k) {
			sp.cleared[i].end = k
		}
	}
}

// NextBag returns the first existing bag after `after`, in key order, whose
// signature p admits. An empty after starts, and a nil p admits all.
func (s *Shard) NextBag(space uint64, area wire.Area, p *tuple.Pattern, after BagKey) (BagKey, bool) {
	sp := s.spaces[space]
	if sp == nil || sp.bagCount == 0 {
		return "", false
	}
	return sp.nextBag(area, p, after, sp.firstCold)
}

func (sp *space) nextBag(area wire.Area, p *tuple.Pattern, after BagKey, firstCold func(from, end BagKey, p *tuple.Pattern) BagKey) (BagKey, bool) {
	var arity tuple.Signature
	if p != nil {
		arity = tuple.Signature{byte(len(p.Fields))}
	}
	prefix := NewBagKey(sp.id, area, arity)
	from, end := max(prefix, after+"\x00"), BagKey(prefixEnd([]byte(prefix)))
	for {
		k := firstCold(from, sp.firstListed(from, end), p)
		if k == end {
			return "", false
		}
		signature := k.signature()
		if p == nil || p.Admits(signature) {
			return k, true
		}
		// Jump to the next key of this shape that p may admit, or to the next shape.
		shape := k[:signatureStart+len(signature.Shape())]
		from = BagKey(prefixEnd([]byte(shape)))
		if p.AdmitsShape(signature.Shape()) {
			if first := p.NextFirst(signature); first != nil {
				from = shape + BagKey(first)
			}
		}
	}
}

// firstListed returns the first live bag of [from, end) that is in memory, or end.
func (sp *space) firstListed(from, end BagKey) BagKey {
	var emptied []*bag
	sp.listed.AscendRange(from, end, func(k BagKey) bool {
		if b := sp.shard.bags[k]; b.live == 0 {
			emptied = append(emptied, b)
			return true
		}
		end = k
		return false
	})
	for _, b := range emptied {
		sp.unlist(b)
	}
	return end
}

// firstCold returns the first bag of [from, end) that is only on disk, or end. It may pass those that p does not admit.
func (sp *space) firstCold(from, end BagKey, p *tuple.Pattern) BagKey {
	if sp.coldBags == 0 {
		return end
	}
	for part := sp.coldShapes.next(from, end, p); part.from < end; part = sp.coldShapes.next(part.end, end, p) {
		if k := sp.firstColdIn(part.from, part.end); k < part.end {
			return k
		}
	}
	return end
}

// firstColdIn is firstCold for any shape, in a range that is not empty.
func (sp *space) firstColdIn(from, end BagKey) BagKey {
	known := keyRange{from, from}
	if i := slices.IndexFunc(sp.cleared, func(r keyRange) bool { return r.from <= from && from <= r.end }); i >= 0 {
		known = sp.cleared[i]
		sp.cleared = slices.Delete(sp.cleared, i, i+1)
	}
	if s := sp.shard; known.end < end {
		lower, upper := s.home.bagKey(known.end), s.home.bagKey(end)
		known.end = end
		s.engine.scan(lower, upper, func(key, _ []byte) bool {
			if s.bags[BagKey(key[homeBytes:])] != nil {
				return true
			}
			known.end = BagKey(key[homeBytes:])
			return false
		})
	}
	sp.cleared = slices.Insert(sp.cleared[:min(len(sp.cleared), clearedRanges-1)], 0, known)
	return min(known.end, end)
}
