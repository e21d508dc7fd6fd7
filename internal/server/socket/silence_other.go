//go:build !linux

package socket

import "time"

// Silence is known only on Linux.
func (c *Conn) Silence() time.Duration { return 0 }
