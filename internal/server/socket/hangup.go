package socket

import "golang.org/x/sys/unix"

// HungUp reports whether the other side has closed or reset the connection. It works while that is paused.
func (c *Conn) HungUp() (gone bool) {
	c.transport.control(func(fd uintptr) {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: hangUpEvents}}, 0) // after a failure, the next look finds out
		gone = ready > 0
	})
	return gone
}
