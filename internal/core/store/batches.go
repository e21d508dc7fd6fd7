package store

import (
	"maps"
	"math"
	"slices"
)

// The bulk records that one checkpoint adds to a space are a batch. Saved states are replaced at about the same age, so most
// batches die whole, and their tables can then be cut out unread (reclaim.go). But a deletion for each record would
// have Pebble copy the batch's survivors, just before those go too. So a checkpoint only puts their numbers on a
// freed list (freed_list.go). A record that is in no batch is deleted at once.
//
// Batches are known in memory only, and decide when a record is deleted, but never whether it is. They describe what
// is durable, so they change only on the loop as a write ends. The running write may read them.

// batch has every record in a range of numbers, as offsets from first.
type batch struct {
	first   uint64
	offsets []uint32
	// madeAt and halvedAt are ticks. The second is never until half of the records have been freed.
	madeAt, halvedAt int
}

func (b *batch) end() uint64 { return b.first + uint64(b.offsets[len(b.offsets)-1]) + 1 }

// batches are those of one space, oldest first.
type batches struct {
	all []batch
	// freed is the freed list. After a restart, it has numbers that are in no batch.
	freed []uint64
	// idleAt is the tick from which the space counts as having stopped to replace its records.
	idleAt int
	// isListStale is set if the stored list has more than freed.
	isListStale bool
}

func has[T uint32 | uint64](sorted []T, number T) bool {
	_, found := slices.BinarySearch(sorted, number)
	return found
}

// cutBelow splits sorted numbers.
func cutBelow(numbers []uint64, end uint64) (below, rest []uint64) {
	i, _ := slices.BinarySearch(numbers, end)
	return numbers[:i], numbers[i:]
}

// LetFreedRecordsStay allows freed lists. Release 0.6 would take the records on them for live ones.
func (s *Shard) LetFreedRecordsStay() { s.listsFreed = true }

// openFreedLists takes over the lists of an earlier process.
func (s *Shard) openFreedLists() {
	prefix := s.home.freedListsKey()
	s.engine.scan(prefix, prefixEnd(prefix), func(key, list []byte) bool {
		freed, err := decodeFreed(list)
		s.engine.fail(err)
		s.batches[lastNumber(key)], s.engine.reclaims.dueAt = &batches{freed: freed, isListStale: true}, 0
		return err == nil
	})
}

// batchRoom returns how many more records may be in batches. A disk that is short of room frees all at once.
func (e *Engine) batchRoom() int {
	if e.room.short() {
		return 0
	}
	room := e.tuning.batchedRecords
	for _, s := range e.shards {
		for _, bs := range s.batches {
			for i := range bs.all {
				room -= len(bs.all[i].offsets)
			}
		}
	}
	return room
}

// batchPlan is what a checkpoint makes of its spaces' batches, if it succeeds.
type batchPlan struct {
	tick, room int
	commits    []func()
	// dueAt is the tick by which a reclaim should follow.
	dueAt int
}

// add returns edits with those of a capture's freed lists, and leaves in the capture what must be deleted at once.
func (p *batchPlan) add(edits []edit, c *capture) []edit {
	s := c.shard
	changed := map[uint64]*batches{}
	for _, space := range c.dropped {
		if s.batches[space] != nil {
			changed[space] = &batches{isListStale: true}
		}
	}
	for i := range c.records {
		r := &c.records[i]
		id := r.space.id
		r.deleted = slices.Clone(r.bulk.freed)
		slices.Sort(r.deleted)
		r.deleted = slices.Compact(r.deleted)
		if r.bulk.isEmpty() || !c.listsFreed && s.batches[id] == nil {
			continue
		}
		if changed[id] == nil {
			if changed[id] = new(batches); s.batches[id] != nil {
				*changed[id] = *s.batches[id]
			}
		}
		p.change(changed[id], r, c.listsFreed)
	}
	for _, space := range slices.Sorted(maps.Keys(changed)) {
		edits = changed[space].appendList(edits, s.home, space)
	}
	p.commits = append(p.commits, func() {
		for space, bs := range changed {
			s.setBatches(space, bs)
		}
	})
	return edits
}

// change writes to no slice of bs, which is a copy.
func (p *batchPlan) change(bs *batches, r *capturedRecords, mayAdd bool) {
	var listed []uint64
	if listed, r.deleted = bs.split(r.deleted); len(listed) > 0 {
		delay := reclaimEvery
		if len(r.bulk.added) > 0 || bs.idleAt > p.tick {
			bs.idleAt = p.tick + onceIdle
		} else {
			delay = 0
		}
		bs.freed, bs.isListStale, p.dueAt = union(bs.freed, listed), true, min(p.dueAt, p.tick+delay)
	}
	b := batch{madeAt: p.tick, halvedAt: never}
	for _, record := range r.bulk.added[:min(len(r.bulk.added), max(p.room, 0))] {
		if record.value == nil || !mayAdd {
			continue
		}
		if b.offsets == nil {
			b.first, b.offsets = record.number, make([]uint32, 0, len(r.bulk.added))
		} else if record.number-b.first > math.MaxUint32 {
			return
		}
		b.offsets = append(b.offsets, uint32(record.number-b.first))
	}
	if len(b.offsets) > 0 {
		b.offsets = slices.Clone(b.offsets) // Many may have been freed already.
		bs.all, p.room, p.dueAt = append(slices.Clip(bs.all), b), p.room-len(b.offsets), min(p.dueAt, p.tick+longestBatch)
	}
}

// split tells the sorted numbers that are in a batch from the others.
func (bs *batches) split(numbers []uint64) (batched, others []uint64) {
	all, batched := bs.all, make([]uint64, 0, len(numbers))
	for _, number := range numbers {
		for len(all) > 0 && all[0].end() <= number {
			all = all[1:]
		}
		if len(all) > 0 && number >= all[0].first && has(all[0].offsets, uint32(number-all[0].first)) {
			batched = append(batched, number)
		} else {
			others = append(others, number)
		}
	}
	return batched, others
}

// union merges two sorted sets into a new one.
func union(a, b []uint64) []uint64 {
	both := make([]uint64, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if a[0] > b[0] {
			a, b = b, a
		}
		both, a = append(both, a[0]), a[1:]
	}
	return slices.Compact(append(append(both, a...), b...))
}

// appendList brings the stored list up to date.
func (bs *batches) appendList(edits []edit, h home, space uint64) []edit {
	if bs.isListStale {
		edits = append(edits, edit{key: h.freedListKey(space), value: encodeFreed(bs.freed)})
	}
	bs.isListStale = false
	return edits
}

func (s *Shard) setBatches(space uint64, bs *batches) {
	if s.batches[space] = bs; len(bs.all)+len(bs.freed) == 0 && !bs.isListStale {
		delete(s.batches, space)
	}
}

func (p *batchPlan) commit() {
	for _, commit := range p.commits {
		commit()
	}
}
