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
	return nil, false
}

func (sp *space) addBulk(r bulkRecord) {
	sp.bulk.added = append(sp.bulk.added, r)
	sp.chargeRecords(addedBytes + cap(r.value))
}

func (sp *space) freeBulk(number uint64) {
	if r := sp.bulk.findAdded(number); r != nil {
		sp.chargeRecords(-cap(r.value))
		r.value = nil
		return
	}
	sp.bulk.freed = append(sp.bulk.freed, number)
	sp.chargeRecords(freedBytes)
}

// captureBulk puts the sweep off while a space keeps replacing its bulk records. It would copy the survivors just before they go too.
func (c *capture) captureBulk(sp *space) bulkChanges {
	changes := sp.bulk
	if sp.bulk, sp.savingBulk = (bulkChanges{}), changes; len(changes.freed) == 0 {
		return changes
	}
	h := c.shard.home
	freed := edit{key: h.bulkKey(nil, sp.id, slices.Min(changes.freed)), end: h.bulkKey(nil, sp.id, slices.Max(changes.freed)+1)}
	if len(changes.added) > 0 {
		c.thinned = append(c.thinned, freed)
	} else {
		c.gone = append(c.gone, freed)
	}
	return changes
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

// appendEdits runs off the loop, and appends in the order of the keys. Neighbours that were freed share a range deletion.
func (c *bulkChanges) appendEdits(edits []edit, h home, space uint64) []edit {
	const keyBytes = homeBytes + spaceBytes + len(bulkPrefix) + 8
	var keys []byte
	key := func(number uint64) []byte {
		if cap(keys)-len(keys) < keyBytes {
			keys = make([]byte, 0, keyBytes*min(len(c.added)+2*len(c.freed), 256))
		}
		keys = h.bulkKey(keys, space, number)
		return slices.Clip(keys[len(keys)-keyBytes:])
	}
	freed := slices.Clone(c.freed)
	slices.Sort(freed)
	for len(freed) > 0 {
		n := 1
		for n < len(freed) && freed[n] <= freed[n-1]+1 {
			n++
		}
		deletion := edit{key: key(freed[0])}
		if n > 1 {
			deletion.end = key(freed[n-1] + 1)
		}
		edits, freed = append(edits, deletion), freed[n:]
	}
	for _, r := range c.added {
		if r.value != nil {
			edits = append(edits, edit{key: key(r.number), value: r.value})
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
				all, count = append(all, r), count+len(r.bulk.added)+len(r.bulk.freed)
			}
		}
	}
	slices.SortFunc(all, func(a, b *capturedRecords) int {
		return cmp.Or(cmp.Compare(a.space.shard.home.group, b.space.shard.home.group), cmp.Compare(a.space.id, b.space.id))
	})
	sortEdits(edits)
	edits = slices.Grow(edits, count)
	for _, r := range all {
		edits = r.bulk.appendEdits(edits, r.space.shard.home, r.space.id)
	}
	return edits
}
