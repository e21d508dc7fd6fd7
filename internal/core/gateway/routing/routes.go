// Package routing checks patterns, tuples and updates, and says which shards they belong on. It is pure, and runs off the loop.
package routing

import (
	"bytes"

	"github.com/shardline/shardline/internal/core/gateway/memory"
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Route is a checked pattern and where its matches can be. Requests share it, so it never changes.
type Route struct {
	Parsed *tuple.Pattern
	// Text is the encoded pattern, as a key for maps.
	Text string
	Span span.Span
	// Signature is nil unless all matches have the same.
	Signature tuple.Signature
	keyField  int
}

// NewRoute keeps encoded.
func NewRoute(encoded []byte, placement *tuple.Placement) (*Route, error) {
	pattern, err := tuple.ParsePattern(encoded)
	if err != nil {
		return nil, err
	}
	to := &Route{Parsed: pattern, Text: string(encoded), Span: span.Of(pattern, placement), keyField: placement.KeyField(pattern.Fields)}
	to.Signature, _ = pattern.Signature()
	return to, nil
}

// KeptPatternBytes is the size up to which a pattern's route, or a copy of its match, is kept.
const KeptPatternBytes = 256

var keptRouteBytes = threshold.Of(1<<20, 4*memory.EntryBytes)

type routeKey struct {
	space   uint64
	pattern string
}

// routes are those of recent patterns, since a campaign sends the same few with every job.
// The table is emptied when it is full. Its zero value is ready for use.
type routes struct {
	byQuery map[routeKey]*Route
	bytes   int
}

// RouteOf checks a pattern and returns its route, which may be one that an earlier request had.
func (rs *routes) RouteOf(pattern []byte, placement *tuple.Placement) (*Route, error) {
	if known := rs.byQuery[routeKey{space: placement.Space, pattern: string(pattern)}]; known != nil {
		return known, nil
	}
	if len(pattern) > KeptPatternBytes {
		return NewRoute(pattern, placement)
	}
	to, err := NewRoute(bytes.Clone(pattern), placement)
	if err != nil {
		return nil, err
	}
	if rs.byQuery == nil || rs.bytes > keptRouteBytes {
		*rs = routes{byQuery: map[routeKey]*Route{}}
	}
	rs.bytes += memory.EntryBytes + 2*len(pattern) + 4*to.Span.Len()
	rs.byQuery[routeKey{space: placement.Space, pattern: to.Text}] = to
	return to, nil
}
