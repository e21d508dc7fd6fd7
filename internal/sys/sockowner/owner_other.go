//go:build !linux

package sockowner

import (
	"errors"
	"net"
)

func ownerOf(_, _ *net.TCPAddr) (uid int, err error) {
	return 0, errors.New("only Linux reports the owner of a TCP socket")
}
