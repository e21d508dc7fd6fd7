package gateway

import (
	"bytes"

	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// route is a checked pattern and where its matches can be. Requests share it, so it never changes.
type route struct {
	pattern *tuple.Pattern
	// text is the encoded pattern, as a key for maps.
	text string
	span span.Span
	// signature is nil unless all matches have the same.
	signature tuple.Signature
	keyField  int
}

// newRoute keeps encoded.
func newRoute(encoded []byte, placement *tuple.Placement) (*route, error) {
	pattern, err := tuple.ParsePattern(encoded)
	if err != nil {
		return nil, err
	}
	to := &route{pattern: pattern, text: string(encoded), span: span.Of(pattern, placement), keyField: placement.KeyField(pattern.Fields)}
	to.signature, _ = pattern.Signature()
	return to, nil
}

// keptPatternBytes is the size up to which a pattern's route, or a copy of its match, is kept.
const keptPatternBytes = 256

var keptRouteBytes = threshold.Of(1<<20, 4*entryBytes)

type routeKey struct {
	space   uint64
	pattern string
}

// routes are those of recent patterns, since a campaign sends the same few with every job.
// The table is emptied when it is full. Its zero value is ready for use.
type routes struct {
	byQuery map[routeKey]*route
	bytes   int
}

func (rs *routes) routeOf(pattern []byte, placement *tuple.Placement) (*route, error) {
	if known := rs.byQuery[routeKey{space: placement.Space, pattern: string(pattern)}]; known != nil {
		return known, nil
	}
	if len(pattern) > keptPatternBytes {
		return newRoute(pattern, placement)
	}
	to, err := newRoute(bytes.Clone(pattern), placement)
	if err != nil {
		return nil, err
	}
	if rs.byQuery == nil || rs.bytes > keptRouteBytes {
		*rs = routes{byQuery: map[routeKey]*route{}}
	}
	rs.bytes += entryBytes + 2*len(pattern) + 4*to.span.Len()
	rs.byQuery[routeKey{space: placement.Space, pattern: to.text}] = to
	return to, nil
}
