//go:build !linux

package deaf

import (
	"errors"
	"net"
)

// Set needs Linux.
func Set(*net.TCPConn, bool) error { return errors.ErrUnsupported }
