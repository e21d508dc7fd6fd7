package store

// MeasureSpaces estimates, off the loop, the bytes that each space takes in the checkpoints of all shards.
func (e *Engine) MeasureSpaces(done func(bytes map[uint64]uint64)) {
	e.recall()
	homes := map[uint64][]home{}
	for _, shard := range e.shards {
		for space := range shard.spaces {
			homes[space] = append(homes[space], shard.home)
		}
	}
	bytes := map[uint64]uint64{}
	e.env.Go(func() {
		for space := range homes {
			for _, h := range homes[space] {
				for _, k := range spaceKinds {
					prefix := h.key(k, space)
					size, _ := e.disk.db.EstimateDiskUsage(prefix, prefixEnd(prefix)) // a table that cannot be read counts as empty
					bytes[space] += size
				}
			}
		}
	}, func() { done(bytes) })
}

// GroupBytes estimates what one group's checkpoint takes. It may read the disk, so it is called off the loop.
func (e *Engine) GroupBytes(group uint32) (bytes int64) {
	for _, k := range spaceKinds {
		prefix := groupKey(k, group)
		size, _ := e.disk.db.EstimateDiskUsage(prefix, prefixEnd(prefix)) // a table that cannot be read counts as empty
		bytes += int64(size)
	}
	return bytes
}
