package wire

import "github.com/shardline/shardline/internal/protocol/tuple"

// Sought returns a pattern that covers all that a request looks for, with both kinds of number where it takes both.
// It is nil if the request has none, and malformed if the request's is.
func (r *Request) Sought() []byte {
	if r.Op == OpUpdate && len(r.Updates) > 0 {
		return r.Updates[0].Pattern
	}
	if r.Numbers != 0 {
		if pattern, err := tuple.ParsePattern(r.Pattern); err == nil {
			return pattern.Opened(r.Numbers)
		}
	}
	return r.Pattern
}
