package socket

import "golang.org/x/sys/unix"

// backlog returns how many connections wait at a port. They are accepted in the order in which they came.
func backlog(fd uintptr) (count uint64, isKnown bool) {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, false
	}
	return uint64(info.Unacked), true // A listener has the length of its queue there.
}
