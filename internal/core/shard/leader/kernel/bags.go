package kernel

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// KeyOf returns the store's key for a bag's waiting tuples.
func KeyOf(bag command.Bag) store.BagKey {
	return store.NewBagKey(bag.Space, wire.Waiting, bag.Signature)
}

// BagOf is the reverse of KeyOf.
func BagOf(key store.BagKey) command.Bag {
	return command.Bag{Space: key.Space(), Signature: key.Signature()}
}

// IsHomeOf reports whether this shard is a bag's home. A keyed bag has none.
func (t *Term) IsHomeOf(bag command.Bag) bool {
	view := t.Links.View()
	space, ok := view.SpaceByID(bag.Space)
	if !ok {
		return false
	}
	placement := view.Placement(space)
	shards, isDirected := placement.Candidates(tuple.MustParsePattern(tuple.Signature(bag.Signature).Pattern()))
	return isDirected && shards[0] == t.Shard
}

// IsSpread reports whether a bag is keyed or wide.
func (t *Term) IsSpread(bag store.BagKey) bool {
	view := t.Links.View()
	if view == nil {
		return false
	}
	space, _ := view.SpaceByID(bag.Space())
	placement := tuple.Placement{Keys: space.Keys}
	return view.IsListed(bag.Space(), bag.Signature()) || len(space.Keys) > 0 && placement.KeyField(tuple.Fields(bag.Signature().Pattern(), nil)) > 0
}
