package socket

import (
	"time"

	"golang.org/x/sys/unix"
)

// Silence is how long the kernel has had no input for the connection, so a reader that is behind does not add to it.
// It is zero while input waits unread, since that may be what holds the sender back, and once the connection is closed.
func (c *Conn) Silence() (silence time.Duration) {
	c.transport.control(func(fd uintptr) {
		unread, err := unix.IoctlGetInt(int(fd), unix.SIOCINQ)
		if err != nil || unread > 0 {
			return
		}
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			silence = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return silence
}

// blockage reports whether the kernel has output that it cannot send yet, and whether the other
// machine has stopped answering it. One whose program does not read still answers.
func (c *Conn) blockage() (isBlocked, hasVanished bool) {
	const lostInARow, probeGapMillis = 2, 2000
	c.transport.control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || info.Notsent_bytes == 0 {
			return
		}
		// Before Linux 6.15 this fails, and the gaps between probes grow to two minutes.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, probeGapMillis)
		silence := time.Duration(info.Last_ack_recv) * time.Millisecond
		isBlocked, hasVanished = true, max(info.Probes, info.Retransmits) >= lostInARow && silence >= VanishedAfter
	})
	return isBlocked, hasVanished
}
