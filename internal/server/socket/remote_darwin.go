package socket

import "golang.org/x/sys/unix"

// established is TCPS_ESTABLISHED of netinet/tcp_fsm.h.
const established = 4

func remoteOf(fd int) Remote {
	info, err := unix.GetsockoptTCPConnectionInfo(fd, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return Remote{}
	}
	return Remote{Left: info.State != established, Behind: info.Snd_sbbytes > 0}
}
