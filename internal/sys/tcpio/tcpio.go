// Package tcpio reads and writes sockets without telling Go's scheduler. These calls
// never block, and announcing one wakes the runtime's monitor thread, which on a
// lightly loaded machine takes longer than the call itself.
package tcpio

import (
	"io"
	"net"
	"os"
	"syscall"
)

// conn is a TCP connection for one reader and one writer at a time.
type conn struct {
	*net.TCPConn
	raw              syscall.RawConn
	reading, writing transfer
}

// transfer is a Read or Write under way. try is made once, so that neither allocates.
type transfer struct {
	data  []byte
	done  int
	errno syscall.Errno
	try   func(fd uintptr) (ended bool)
}

// Wrap returns c with faster Read and Write methods, if it is a TCP connection. Two
// Reads may not overlap, nor two Writes.
func Wrap(c net.Conn) net.Conn {
	socket, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return c
	}
	wrapped := &conn{TCPConn: socket, raw: raw}
	wrapped.reading.try, wrapped.writing.try = wrapped.reading.read, wrapped.writing.write
	return wrapped
}

func (t *transfer) read(fd uintptr) bool {
	t.done, t.errno = Receive(fd, t.data)
	return t.errno != syscall.EAGAIN
}

func (t *transfer) write(fd uintptr) bool {
	for t.errno = 0; t.errno == 0 && t.done < len(t.data); {
		var n int
		n, t.errno = Send(fd, t.data[t.done:])
		t.done += n
	}
	return t.errno != syscall.EAGAIN
}

func (t *transfer) run(name string, wait func(func(uintptr) bool) error, data []byte) (int, error) {
	t.data, t.done, t.errno = data, 0, 0
	err := wait(t.try)
	t.data = nil
	if err == nil && t.errno != 0 {
		err = os.NewSyscallError(name, t.errno)
	}
	return t.done, err
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.reading.run("read", c.raw.Read, p)
	if n == 0 && err == nil && len(p) > 0 {
		err = io.EOF
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) { return c.writing.run("write", c.raw.Write, p) }

// HasInput reports whether bytes wait to be read from a connection that Wrap has returned. It may overlap a Read.
func HasInput(c net.Conn) (has bool) {
	if wrapped, ok := c.(*conn); ok {
		_ = wrapped.raw.Control(func(fd uintptr) { // A closed connection has none.
			n, _, _ := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
			has = n > 0
		})
	}
	return has
}
