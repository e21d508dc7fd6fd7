package store

import (
	"cmp"
	"slices"
)

// bulkChanges are what has become of a space's bulk records between two captures. They come in the order
// of their keys, so a million saved states need neither a map nor a sort.
type bulkChanges struct {
	added []bulkRecord
	// freed has the numbers of earlier records.
	freed []uint64
}

// bulkRecord has no value once it has been freed.
type bulkRecord struct {
	number uint64
	value  []byte
}

// These are the memory of a place in each list.
const addedBytes, freedBytes = 32, 8

func (c *bulkChanges) isEmpty() bool { return len(c.added)+len(c.freed) == 0 }

func (c *bulkChanges) findAdded(number uint64) *bulkRecord {
	if len(c.added) == 0 || number < c.added[0].number {
		return nil
	}
	if i, found := slices.BinarySearchFunc(c.added, number, func(r bulkRecord, n uint64) int { return cmp.Compare(r.number, n) }); found {
		return &c.added[i]
	}
	return nil
}

// changedBulk is changedRecord for a bulk record.
func (sp *space) changedBulk(number uint64) (value []byte, changed bool) {
	for _, c := range [...]*bulkChanges{&sp.bulk, &sp.savingBulk} {
		if r := c.findAdded(number); r != nil {
			return r.value, true
		} else if slices.Contains(c.freed, number) {
			return nil, true
		}
	}
	bs := sp.shard.batches[sp.id]
	return nil, bs != nil && has(bs.freed, number)
}

// appendDoubling copies a long list twice in all, where append would do so five times.
func appendDoubling[T any](list []T, item T) []T {
	if len(list) == cap(list) {
		list = slices.Grow(list, len(list))
	}
	return append(list, item)
}

func (sp *space) addBulk(r bulkRecord) {
	sp.bulk.added = appendDoubling(sp.bulk.added, r)
	sp.chargeRecords(addedBytes + cap(r.value))
}

func (sp *space) freeBulk(number uint64) {
	if r := sp.bulk.findAdded(number); r != nil {
		sp.chargeRecords(-cap(r.value))
		r.value = nil
		return
	}
	sp.bulk.freed = appendDoubling(sp.bulk.freed, number)
	sp.chargeRecords(freedBytes)
}

func (sp *space) captureBulk() bulkChanges {
	sp.bulk, sp.savingBulk = bulkChanges{}, sp.bulk
	return sp.savingBulk
}

// sweepBulk puts the sweep off while a space keeps replacing its bulk records. It would copy the survivors just before they go too.
func (s *Shard) sweepBulk(r *capturedRecords) {
	if len(r.deleted) == 0 {
		return
	}
	delay := soon
	if len(r.bulk.added) > 0 {
		delay = onceIdle
	}
	s.engine.sweepLater([]edit{s.home.bulkRange(r.space.id, r.deleted[0], r.deleted[len(r.deleted)-1]+1)}, delay)
}

func (h home) bulkRange(space, first, end uint64) edit {
	return edit{key: h.bulkKey(nil, space, first), end: h.bulkKey(nil, space, end)}
}

// unsaveBulk takes back the changes of a checkpoint that has failed.
func (sp *space) unsaveBulk(older bulkChanges) {
	newer := sp.bulk
	sp.bulk = bulkChanges{added: slices.Concat(older.added, newer.added)}
	for _, r := range older.added {
		sp.chargeRecords(addedBytes + cap(r.value))
	}
	sp.chargeRecords(-freedBytes * len(newer.freed))
	for _, number := range slices.Concat(older.freed, newer.freed) {
		sp.freeBulk(number)
	}
}

// bulkKeys makes many keys of one space with few allocations.
type bulkKeys struct {
	home  home
	space uint64
	// wanted is about how many there will be.
	wanted int
	buffer []byte
}

func (k *bulkKeys) of(number uint64) []byte {
	const keyBytes = homeBytes + spaceBytes + len(bulkPrefix) + 8
	if cap(k.buffer)-len(k.buffer) < keyBytes {
		k.buffer = make([]byte, 0, keyBytes*min(k.wanted, 256))
	}
	k.buffer = k.home.bulkKey(k.buffer, k.space, number)
	return slices.Clip(k.buffer[len(k.buffer)-keyBytes:])
}

// appendBulkDeletions takes distinct numbers in order. Neighbours share a range deletion.
func appendBulkDeletions(edits []edit, h home, space uint64, numbers []uint64) []edit {
	keys := bulkKeys{home: h, space: space, wanted: 2 * len(numbers)}
	for len(numbers) > 0 {
		n, deletion := runLength(numbers), edit{key: keys.of(numbers[0])}
		if n > 1 {
			deletion.end = keys.of(numbers[n-1] + 1)
		}
		edits, numbers = append(edits, deletion), numbers[n:]
	}
	return edits
}

// appendBulk runs off the loop, and appends in the order of the keys.
func (r *capturedRecords) appendBulk(edits []edit) []edit {
	keys := bulkKeys{home: r.space.shard.home, space: r.space.id, wanted: len(r.bulk.added)}
	edits = appendBulkDeletions(edits, keys.home, keys.space, r.deleted)
	for _, record := range r.bulk.added {
		if record.value != nil {
			edits = append(edits, edit{key: keys.of(record.number), value: record.value})
		}
	}
	return edits
}

// appendBulkEdits completes a checkpoint's edits, and leaves them in order unless a space's bulk records are dropped whole. Sorting them then costs one pass.
func appendBulkEdits(edits []edit, captures []*capture) []edit {
	var all []*capturedRecords
	count := 0
	for _, c := range captures {
		for i := range c.records {
			if r := &c.records[i]; !r.bulk.isEmpty() {
				all, count = append(all, r), count+len(r.bulk.added)+len(r.deleted)
			}
		}
	}
	slices.SortFunc(all, func(a, b *capturedRecords) int {
		return cmp.Or(cmp.Compare(a.space.shard.home.group, b.space.shard.home.group), cmp.Compare(a.space.id, b.space.id))
	})
	sortEdits(edits)
	edits = slices.Grow(edits, count)
	for _, r := range all {
		edits = r.appendBulk(edits)
	}
	return edits
}
