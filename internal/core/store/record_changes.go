package store

// recordChanges is a heap of unsaved records, with the lowest key first. A walk that stops early so need not sort them all.
type recordChanges []recordChange

type recordChange struct {
	key   string
	value []byte
}

// changesFrom has all that a walk needs for its first `most` records. Those lie no further on than that many of either layer.
func (sp *space) changesFrom(prefix, from string, most int) (changes recordChanges) {
	left := most
	add := func(key string, value []byte) (more bool) {
		if changes = append(changes, recordChange{key, value}); value != nil {
			left--
		}
		return left > 0
	}
	sp.recordOrder.each(sp.records, prefix, from, func(key string) bool { return add(key, sp.records[key]) })
	left = most
	sp.savingOrder.each(sp.savingRecords, prefix, from, func(key string) bool {
		_, hidden := sp.records[key]
		return hidden || add(key, sp.savingRecords[key])
	})
	for i := len(changes)/2 - 1; i >= 0; i-- {
		changes.sink(i)
	}
	return changes
}

func (c recordChanges) sink(i int) {
	for child := 2*i + 1; child < len(c); i, child = child, 2*child+1 {
		if child+1 < len(c) && c[child+1].key < c[child].key {
			child++
		}
		if c[i].key <= c[child].key {
			return
		}
		c[i], c[child] = c[child], c[i]
	}
}

func (c *recordChanges) takeFirst() (key string, value []byte) {
	all := *c
	first, last := all[0], len(all)-1
	all[0], *c = all[last], all[:last]
	c.sink(0)
	return first.key, first.value
}
