package socket

import (
	"time"

	"golang.org/x/sys/unix"
)

// Silence is how long the kernel has had no input for the connection, so a reader that is behind does not add to it.
// It is zero while input waits unread, since that may be what holds the sender back, and once the connection is closed.
func (c *Conn) Silence() (silence time.Duration) {
	measure := func(fd uintptr) {
		unread, err := unix.IoctlGetInt(int(fd), unix.SIOCINQ)
		if err != nil || unread > 0 {
			return
		}
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			silence = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	}
	t := &c.transport
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.closed.Load():
	case t.polled != nil:
		measure(uintptr(t.polled.fd))
	case t.raw != nil:
		_ = t.raw.Control(measure) // It fails only on a closed connection.
	}
	return silence
}
