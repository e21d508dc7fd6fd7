//go:build !linux

package socket

import "time"

// Silence is known only on Linux.
func (c *Conn) Silence() time.Duration { return 0 }

// blockage knows only of the backlog. The kernel's own limits find a machine that has vanished.
func (c *Conn) blockage() (isBlocked, hasVanished bool) {
	return c.transport.backlogBytes.Load() > 0, false
}
