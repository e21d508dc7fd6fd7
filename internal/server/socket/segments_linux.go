package socket

import "golang.org/x/sys/unix"

// Segments counts the TCP segments with data that were sent, and those among them that were lost.
// A resend counts as a loss until the other side reports that it got the segment twice.
func (c *Conn) Segments() (sent, lost uint32) {
	if raw := c.transport.raw; raw != nil {
		_ = raw.Control(func(fd uintptr) { // A closed connection has no counts.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				sent, lost = info.Data_segs_out, info.Total_retrans-min(info.Dsack_dups, info.Total_retrans)
			}
		})
	}
	return sent, lost
}
