package socket

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	retransmitOption = unix.TCP_USER_TIMEOUT
	retransmitUnit   = time.Millisecond
)

// SharePorts is the Control of a net.Dialer that has a local address. Without it, each
// connection takes a port for itself, and many nodes on one machine run out of them.
func SharePorts(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) // dialling works without it
	})
}
