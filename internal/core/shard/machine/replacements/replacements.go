package replacements

import (
	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// An update, and a move within a space, replace tuples: to their users these stay, but they get another place
// in the order of a scan. A view hides that from its scan. The ledger counts replacements from version 3 on,
// so that a leader can tell whether a scan may go on without a view.

// State counts the tuples that have been replaced on a shard.
type State struct {
	wiring

	replacers replacers
	// hashed has, by buckets of signatures or shapes, the counts that replacers has no room for.
	hashed base.Buckets
}

// shapeBucket is for the patterns that several signatures can match. shape is an arity, and then the types, or at most the first if a pattern leaves some open.
func shapeBucket(space uint64, shape []byte) base.BagBucket {
	return base.BagBucket{Space: space, Hash: base.BagBuckets + uint16(xxhash.Sum64(shape)%base.BagBuckets)}
}

// nameBucket is for the patterns that give their first field, whose key is first, but leave a type open.
func nameBucket(space uint64, arity int, first []byte) base.BagBucket {
	return base.BagBucket{Space: space, Hash: 2*base.BagBuckets + uint16((xxhash.Sum64(first)+uint64(arity))%base.BagBuckets)}
}

func shapeOf(pattern *tuple.Pattern) []byte {
	shape := []byte{byte(len(pattern.Fields))}
	for i := range pattern.Fields {
		if pattern.Fields[i].Kind == tuple.Any {
			return shape[:min(len(shape), 2)]
		}
		shape = append(shape, byte(pattern.Fields[i].Kind))
	}
	return shape
}

func (st *State) countInBuckets(bag store.BagKey, times uint64) {
	space, shape := bag.Space(), bag.Signature().Shape()
	for _, bucket := range [...]base.BagBucket{
		base.SignatureBucket(bag), shapeBucket(space, shape), shapeBucket(space, shape[:1]), shapeBucket(space, shape[:2]),
		nameBucket(space, int(shape[0]), bag.Signature().First()),
	} {
		st.hashed.Set(bucket, st.hashed.Get(bucket)+times)
	}
}

// None is what Count returns until it first grows.
const None = 1

// Count returns a number that grows whenever a match of a pattern is replaced, and at some other times.
// It is zero while the shard does not count them.
func (st *State) Count(space uint64, area wire.Area, pattern *tuple.Pattern) uint64 {
	switch {
	case area != wire.Waiting:
		return None
	case st.Version() < wire.Version3:
		return 0
	}
	// Each of these buckets counts every unlisted replacement of a match, so the least of them grows with those too.
	buckets := &st.hashed
	unlisted := buckets.Get(shapeBucket(space, shapeOf(pattern)))
	if first := &pattern.Fields[0]; !first.Wild {
		unlisted = min(unlisted, buckets.Get(nameBucket(space, len(pattern.Fields), first.AppendKey(nil))))
	}
	if bag := store.OnlyBag(space, area, pattern); bag != "" {
		unlisted = min(unlisted, buckets.Get(base.SignatureBucket(bag)))
	}
	return None + st.replacers.overlapping(space, pattern) + unlisted
}

// DropSpace forgets a space.
func (st *State) DropSpace(space uint64) {
	st.hashed.DropSpace(space)
	st.replacers.dropSpace(space)
}

// Save returns this package's share of the ledger record.
func (st *State) Save() []ReplacerRecord {
	st.hashed.SaveApart(st.Store, replacementsPrefix)
	return st.replacers.records()
}

// Load restores what Save returned and wrote.
func (st *State) Load(records []ReplacerRecord) {
	st.replacers = loadReplacers(records)
	st.hashed.Load(nil, st.Store, replacementsPrefix)
}
