package peer

import "github.com/shardline/shardline/internal/core/env"

// Segments counts the TCP segments that the current Fast connection to addr has sent and lost.
func (m *Mesh) Segments(addr string) (sent, lost uint32) {
	if l := m.links[route{addr, env.Fast}]; l != nil && l.conn != nil {
		return l.conn.Segments()
	}
	return 0, 0
}
