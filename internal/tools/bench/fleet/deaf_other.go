//go:build !linux

package fleet

import (
	"errors"
	"net"
)

func setDeaf(*net.TCPConn, bool) error { return errors.ErrUnsupported }
