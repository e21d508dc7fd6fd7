package socket

import (
	"errors"
	"syscall"
)

// The ways in which a connection ends. The first to be seen counts.
const (
	stillOpen = iota
	closedThere
	// givenUp is by this side or its kernel, so the other side may still be alive.
	givenUp
)

// WasClosedThere reports whether the other side has been seen to close or reset the connection.
func (c *Conn) WasClosedThere() bool { return c.transport.endedBy.Load() == closedThere }

// noteEndOfInput takes the error that has ended the reading, which may be nil.
func (t *transport) noteEndOfInput(err error) {
	t.noteError(err)
	t.endedBy.CompareAndSwap(stillOpen, closedThere)
}

// noteError takes the result of a read or write. The kernel tells only one caller that it has given up, and
// the reader may meanwhile find a plain end of input, so that overrides it.
func (t *transport) noteError(err error) {
	switch errno, _ := errors.AsType[syscall.Errno](err); errno {
	case 0, syscall.EAGAIN:
	case syscall.ECONNRESET, syscall.EPIPE:
		t.endedBy.CompareAndSwap(stillOpen, closedThere)
	default:
		t.endedBy.Store(givenUp)
	}
}
