package peer

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/env"
)

// On a slow link, one large message holds up all that follow it, heartbeats too. Only the listener can see
// that it is still arriving, since buffers and proxies hide that from the dialler. So the listener says so.

// progressGap is how long input must have been incomplete before the listener reports progress, and the least time between reports.
const progressGap = 100 * time.Millisecond

// noteProgress follows each read.
func (in *inbound) noteProgress() {
	switch {
	case in.message == nil:
		in.progressFrom = time.Time{}
	case in.progressFrom.IsZero():
		in.progressFrom = time.Now()
	case time.Since(in.progressFrom) >= progressGap:
		in.progressFrom = time.Now()
		in.congested.mark()
		sendByte(in.conn, progressByte)
	}
}

// IsCongested reports whether a message to or from addr has lately been slow to cross a lane, but kept moving.
func (m *Mesh) IsCongested(addr string, lane env.Lane) bool {
	r := route{addr, lane}
	if out := m.links[r]; out != nil && out.conn != nil && out.congested.isRecent() {
		return true
	}
	return slices.ContainsFunc(m.inbound[r], func(in *inbound) bool { return in.congested.isRecent() })
}
