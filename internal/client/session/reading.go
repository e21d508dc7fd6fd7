package session

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"time"
)

// One goroutine at a time reads a connection. That is the session's own, until it has answered a
// lone call. It then steps back, and each next caller reads its own reply, which saves waking a
// second goroutine. It returns for overlapping requests, for a large reply, and when the watchdog fires.

// frameHeaderBytes is the size of a frame's length.
const frameHeaderBytes = 4

// attend makes the session's own goroutine read, if nobody does.
func (c *connection) attend() {
	if c != nil && c.unattended {
		c.unattended = false
		c.resume <- struct{}{}
	}
}

// readOwnReply reads until c ends or ctx does, and leaves anything unusual to the session's own goroutine.
func (s *Session) readOwnReply(ctx context.Context, conn *connection, c *call) {
	stop := context.AfterFunc(ctx, conn.interrupt)
	var err error
	conn.callerReads = true
	for len(c.done) == 0 && err == nil && conn.awaitSmallFrame() {
		err = s.readReply(conn)
	}
	if conn.callerReads = false; err != nil {
		s.drop(conn, err)
	}
	stop()
	s.mu.Lock()
	if conn.unattended = true; s.conn != conn || len(c.done) == 0 || !s.idle() || conn.reader.Buffered() > 0 {
		conn.attend()
	}
	s.unlockAndFlushLater()
}

// awaitSmallFrame reports whether a whole frame has come that fits the buffer. It consumes nothing.
func (c *connection) awaitSmallFrame() bool {
	header, err := c.reader.Peek(frameHeaderBytes)
	if err != nil {
		return false
	}
	size := frameHeaderBytes + int(binary.BigEndian.Uint32(header))
	if size <= readBufferBytes {
		_, err = c.reader.Peek(size)
	}
	return err == nil && size <= readBufferBytes
}

func (c *connection) interruptRead() { _ = c.raw.SetReadDeadline(time.Unix(1, 0)) }

// wasInterrupted reports whether err came of an interrupt, and ends that.
func (c *connection) wasInterrupted(err error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded) && c.raw.SetReadDeadline(time.Time{}) == nil
}
