package socket

import "golang.org/x/sys/unix"

func remoteOf(fd int) Remote {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return Remote{}
	}
	return Remote{Left: info.State != unix.BPF_TCP_ESTABLISHED, Behind: info.Unacked > 0 || info.Notsent_bytes > 0}
}
