// Package base has what a machine's kernel and all its features share: the store, the entry that is being applied, the keys of bags, and a few records.
package base

import (
	"bytes"
	"math"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Common is the part of a replica's state that the kernel and all features share.
type Common struct {
	ShardID uint32
	Store   *store.Shard
	// Opener may be replaced by one that a node's machines share, so that its memory stays in the processor's cache.
	Opener *command.Opener

	// Only the kernel changes these four. LogVersion is what Version returns.
	LogVersion uint32
	// Stamp is the leader's clock when it proposed the entry being applied.
	Stamp         uint64
	DroppedSpaces map[uint64]bool
	// UsedPriorities has a bit for each priority above 0 that a bucket's signatures have had.
	UsedPriorities Buckets

	// Fields is scratch memory, which BagOf overwrites too.
	Fields []tuple.Field
	// These save making the same key, buffer or pattern again.
	lastBag store.BagKey
	encoded []byte
	targets map[string]*Target
}

// New returns the state of an empty shard.
func New(shard uint32, s *store.Shard) Common {
	return Common{ShardID: shard, Store: s, Opener: new(command.Opener), DroppedSpaces: map[uint64]bool{}, targets: map[string]*Target{}}
}

// Version is the cluster version that this shard's log has reached.
func (st *Common) Version() uint32 { return st.LogVersion }

// BagOf returns the bag of a batch's first tuple.
func (st *Common) BagOf(space uint64, area wire.Area, batch []byte) store.BagKey {
	st.Fields = tuple.Fields(batch, st.Fields)
	var signature [96]byte
	return st.Bag(space, area, tuple.AppendSignature(signature[:0], st.Fields))
}

// Bag returns the key of a bag, and allocates nothing if it is the last one asked for.
func (st *Common) Bag(space uint64, area wire.Area, signature tuple.Signature) store.BagKey {
	if !st.lastBag.Is(space, area, signature) {
		st.lastBag = store.NewBagKey(space, area, signature)
	}
	return st.lastBag
}

// OnlyBag returns the one bag of the waiting area that a pattern can match, or "" if there may be several.
func (st *Common) OnlyBag(space uint64, pattern []byte) store.BagKey {
	return st.Target(space, pattern).Bag
}

// Dropped reports whether the space is gone.
func (st *Common) Dropped(space uint64) bool { return st.DroppedSpaces[space] }

// OpenMessage returns a parcel that is valid until the next call.
func (st *Common) OpenMessage(message *command.Message) *command.Parcel {
	parcel, err := st.Opener.Open(message)
	MustDecode(err)
	return parcel
}

// FirstMatch searches without a budget, so that all replicas find the same tuple.
func (st *Common) FirstMatch(bag store.BagKey, pattern *tuple.Pattern, from uint64) (seq uint64, found bool) {
	budget := math.MaxInt
	st.Store.Find(bag, pattern, from, &budget, func(at uint64, _ []byte) bool {
		seq, found = at, true
		return false
	})
	return seq, found
}

// Target is a decoded pattern, with its bag if it has just one.
type Target struct {
	space   uint64
	Pattern *tuple.Pattern
	Bag     store.BagKey
	// Family is the key of its pending updates, once that has been needed.
	Family store.BagKey
	// IsNoted says that the ledger has the bag as updated.
	IsNoted bool
}

// A hot tuple's pattern is decoded once, not once per update.
const cachedTargetBytes = 256

var cachedTargets = threshold.Of(1024, 2)

// Target decodes a pattern, or finds it in a cache.
func (st *Common) Target(space uint64, encoded []byte) *Target {
	if known := st.targets[string(encoded)]; known != nil && known.space == space {
		return known
	}
	pattern := tuple.MustParsePattern(bytes.Clone(encoded))
	t := &Target{space: space, Pattern: pattern, Bag: store.OnlyBag(space, wire.Waiting, pattern)}
	if len(st.targets) >= cachedTargets {
		clear(st.targets)
	}
	if len(encoded) <= cachedTargetBytes {
		st.targets[string(encoded)] = t
	}
	return t
}
