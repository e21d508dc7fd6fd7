// Package span says on which shards a pattern's matches may be. A gateway learns that nowhere else.
package span

import (
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Span is the shards that may hold a pattern's matches, in rising order. It never changes, so
// requests and goroutines may share it. The zero Span has no shards.
type Span struct {
	shards     []uint32
	isDirected bool
}

// Of returns the span of a pattern in one space.
func Of(pattern *tuple.Pattern, placement *tuple.Placement) Span {
	shards, isDirected := placement.Candidates(pattern)
	return Span{shards, isDirected}
}

// IsDirected reports whether the pattern names one shard in a cluster of any size.
func (s Span) IsDirected() bool { return s.isDirected }

// Home is the shard of a directed pattern.
func (s Span) Home() uint32 { return s.shards[0] }

// Len is the number of shards.
func (s Span) Len() int { return len(s.shards) }

// At returns the shard at an index below Len.
func (s Span) At(index int) uint32 { return s.shards[index] }

// Index undoes At, and returns -1 for a shard outside the span.
func (s Span) Index(shard uint32) int { return slices.Index(s.shards, shard) }

// Any reports whether any of the shards passes the test.
func (s Span) Any(test func(shard uint32) bool) bool { return slices.ContainsFunc(s.shards, test) }

// Shards returns a list that the caller must not change.
func (s Span) Shards() []uint32 { return s.shards }
