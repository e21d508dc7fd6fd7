package socket

// These methods let any goroutine find a connection whose other side has been left waiting, and speak to it.

// Writes counts the times that a Writer has written to the connection.
func (c *Conn) Writes() uint32 { return c.writes.Load() }

// IsClosed reports whether the connection has ended at this side.
func (c *Conn) IsClosed() bool { return c.transport.closed.Load() }

// IsUnanswered reports whether the connection is not being read, or nothing has been written since its last input.
func (c *Conn) IsUnanswered() bool {
	return c.isUnanswered.Load() || c.isPumpBusy.Load() || c.transport.isPaused.Load()
}

// IsHeldUp reports whether the connection's input waits to be read, or its output to be written.
func (c *Conn) IsHeldUp() bool {
	return c.isUnread.Load() || c.isPumpBusy.Load() || c.transport.isPaused.Load() || c.staged.Load() > 0
}

// Interject writes a frame between those of two turns. It does nothing before a Writer's
// first write, or while other output is on its way.
func (c *Conn) Interject(frame []byte) {
	if !c.writing.TryLock() {
		return
	}
	defer c.writing.Unlock()
	if c.Writes() > 0 && c.transport.backlogBytes.Load() == 0 {
		c.isUnanswered.Store(false)
		c.isUnread.Store(false)
		_, _ = c.Stream().Write(frame) // The reader meets the same failure.
	}
}
