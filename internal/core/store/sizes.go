package store

import (
	"maps"
	"slices"
)

// MeasureSpaces estimates, off the loop, the bytes that each space takes in the checkpoints of all shards.
func (e *Engine) MeasureSpaces(done func(bytes map[uint64]uint64)) {
	e.recall()
	spaces := map[home][]uint64{}
	for _, shard := range e.shards {
		if len(shard.spaces) > 0 {
			spaces[shard.home] = slices.Collect(maps.Keys(shard.spaces))
		}
	}
	var bytes map[uint64]uint64
	e.env.Go(func() {
		bytes = measureSpaces(spaces, func(key, end []byte) uint64 {
			size, _ := e.disk.db.EstimateDiskUsage(key, end) // a table that cannot be read counts as empty
			return size
		})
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
