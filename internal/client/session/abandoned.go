package session

import (
	"bytes"
	"slices"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// MayHoldAbandoned reports whether jobs of this pattern may be claimed for callers that have left. That
// lasts until their requests are answered, and the session has released whatever those won.
func (s *Session) MayHoldAbandoned(pattern []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.unreleased) > 0 && !s.isShutDown || slices.ContainsFunc(s.slots, func(c *call) bool {
		r := &c.request
		return c.busy && c.orphan && (r.Op == wire.OpRelease || r.Lease != nil && bytes.Equal(r.Pattern, pattern))
	})
}
