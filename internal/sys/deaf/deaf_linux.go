package deaf

import (
	"cmp"
	"net"

	"golang.org/x/sys/unix"
)

// Set makes the kernel drop all that reaches a socket, without acknowledging it. Nodes tell a lost machine from
// a busy one only by that. It takes no privilege: the socket asks for a time to live that no packet has.
func Set(socket *net.TCPConn, isDeaf bool) error {
	leastTTL := 0
	if isDeaf {
		leastTTL = 255
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MINTTL, leastTTL) })
	return cmp.Or(closed, err)
}
