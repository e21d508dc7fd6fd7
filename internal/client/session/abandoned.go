package session

import (
	"bytes"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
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

// leavesClaimHeld reports whether r is a release that may not have run, but may succeed later.
func leavesClaimHeld(r *wire.Request, code errcode.Code) bool {
	return r.Op == wire.OpRelease && code.IsTrouble()
}

// releaseAgain repeats a release that has no caller to do so. The connection would otherwise hold its job forever.
func (s *Session) releaseAgain(c *call) {
	c.seq++
	seq := c.seq
	c.request.Seq, c.sent = seq, false
	time.AfterFunc(jitter(retryPause), func() {
		s.mu.Lock()
		defer s.unlockAndFlushLater()
		if c.busy && c.seq == seq && !c.sent {
			s.send(c)
		}
	})
}
