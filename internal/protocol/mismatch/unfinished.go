package mismatch

import (
	"slices"

	"github.com/shardline/shardline/internal/protocol/admin"
)

// NewUnfinishedIndex indexes the bags with a tuple waiting or claimed. It suits requests that are
// blocked now, since a bag whose jobs are all over does nothing for them.
func NewUnfinishedIndex(bags []admin.Bag) Index {
	return NewIndex(slices.DeleteFunc(slices.Clone(bags), func(bag admin.Bag) bool { return bag.Waiting+bag.Claimed == 0 }))
}
