package socket

// HasLeft reports whether the other end has closed the connection or its own half, even if input waits unread.
// It is for a TCP connection that no Poller has.
func (c *Conn) HasLeft() bool {
	left := true
	if raw := c.transport.raw; raw != nil {
		_ = raw.Control(func(fd uintptr) { left = hasLeft(int(fd)) }) // It fails only on a closed connection.
	}
	return left
}
