//go:build !linux

package socket

// Segments has counts only on Linux.
func (c *Conn) Segments() (sent, lost uint32) { return 0, 0 }
