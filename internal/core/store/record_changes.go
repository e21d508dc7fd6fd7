package store

// recordChanges is a heap of unsaved records, with the lowest key first. A walk that stops early so need not sort them all.
type recordChanges []recordChange

type recordChange struct {
	key   string
	value []byte
}

func (sp *space) changesFrom(prefix, from string) (changes recordChanges) {
	sp.recordOrder.each(sp.records, prefix, from, func(key string) {
		changes = append(changes, recordChange{key, sp.records[key]})
	})
	sp.savingOrder.each(sp.savingRecords, prefix, from, func(key string) {
		if _, hidden := sp.records[key]; !hidden {
			changes = append(changes, recordChange{key, sp.savingRecords[key]})
		}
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
