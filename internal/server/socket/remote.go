package socket

// Remote is what the kernel knows of a connection's other end.
type Remote struct {
	// Left is set once it has closed the connection or its own half, even if input waits unread.
	Left bool
	// Behind is set while it has yet to acknowledge something that was written.
	Behind bool
}

// Remote is for a TCP connection that no Poller has.
func (c *Conn) Remote() Remote {
	remote := Remote{Left: true}
	if raw := c.transport.raw; raw != nil {
		_ = raw.Control(func(fd uintptr) { remote = remoteOf(int(fd)) }) // It fails only on a closed connection.
	}
	return remote
}
