// Package span says on which shards a pattern's matches may be. A gateway learns that nowhere else.
//
// The hash gives a pattern's candidates. If they are the homes of its bags, some of those bags may be wide, and have
// parts on further shards. Only a home knows them, so a Cache is a guess, and each answer of a home has the epoch
// by which to judge it. See journal/wide/wide-routing.md.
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
	// bags is nil if the shards are the same for ever.
	bags *bags
	// epochs has one for each home, or is nil if all are 0.
	epochs []uint64
}

// bags are those that a pattern admits.
type bags struct {
	space   uint64
	pattern *tuple.Pattern
	homes   []uint32
	// signature is nil unless there is just one bag.
	signature tuple.Signature
}

// Of returns the span that a pattern has in one space while all its bags are narrow.
func Of(pattern *tuple.Pattern, placement *tuple.Placement) Span {
	shards, isDirected := placement.Candidates(pattern)
	s := Span{shards: shards, isDirected: isDirected}
	if placement.KeyField(pattern.Fields) == 0 && (isDirected || len(shards) < int(placement.Shards)) {
		s.bags = &bags{space: placement.Space, pattern: pattern, homes: shards}
		s.bags.signature, _ = pattern.Signature()
	}
	return s
}

// All returns the span of every shard of a cluster.
func All(shards uint32) Span {
	s := Span{shards: make([]uint32, shards)}
	for shard := range shards {
		s.shards[shard] = shard
	}
	return s
}

// Covering turns the span that Of has given into that of a wider pattern, as far as its bags have the same homes.
func (s Span) Covering(pattern *tuple.Pattern) Span {
	if s.isDirected = false; s.bags != nil {
		s.bags = &bags{space: s.bags.space, pattern: pattern, homes: s.bags.homes}
	}
	return s
}

// IsDirected reports whether the pattern names one shard in a cluster of any size, and no bag of it is known to be wide.
func (s Span) IsDirected() bool { return s.isDirected }

// IsLookUp reports whether the pattern picks some of the tuples of one bag.
func (s Span) IsLookUp() bool {
	return s.bags != nil && s.bags.signature != nil && s.bags.pattern.Selective()
}

// Home is the shard of a directed pattern.
func (s Span) Home() uint32 { return s.shards[0] }

// Len is the number of shards.
func (s Span) Len() int { return len(s.shards) }

// At returns the shard at an index below Len.
func (s Span) At(index int) uint32 { return s.shards[index] }

// Has reports whether a shard is in the span.
func (s Span) Has(shard uint32) bool {
	_, found := slices.BinarySearch(s.shards, shard)
	return found
}

// Any reports whether any of the shards passes the test.
func (s Span) Any(test func(shard uint32) bool) bool { return slices.ContainsFunc(s.shards, test) }

// Shards returns a list that the caller must not change.
func (s Span) Shards() []uint32 { return s.shards }

// Without returns the shards that another span lacks.
func (s Span) Without(other Span) []uint32 {
	return slices.DeleteFunc(slices.Clone(s.shards), other.Has)
}

// Homes returns the shards that can add others to the span. The caller must not change the list.
func (s Span) Homes() []uint32 {
	if s.bags == nil {
		return nil
	}
	return s.bags.homes
}

// Fixed returns the same shards as a span that never changes.
func (s Span) Fixed() Span { return Span{shards: s.shards, isDirected: s.isDirected} }

// IsStale reports whether a shard is a home of the span, and has answered with another epoch than the span's.
func (s Span) IsStale(shard uint32, epoch uint64) bool {
	at := slices.Index(s.Homes(), shard)
	if at >= 0 && s.epochs != nil {
		return epoch != s.epochs[at]
	}
	return at >= 0 && epoch != 0
}

// Signature is that of the pattern's one bag, or nil if it admits several, or has the same shards for ever.
func (s Span) Signature() tuple.Signature {
	if s.bags == nil {
		return nil
	}
	return s.bags.signature
}
