package gate

import "golang.org/x/sys/unix"

// peerUser returns the user at a socket's other end, or -1.
func peerUser(socket int) int {
	peer, err := unix.GetsockoptUcred(socket, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return -1
	}
	return int(peer.Uid)
}
