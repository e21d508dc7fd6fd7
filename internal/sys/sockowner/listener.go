package sockowner

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"syscall"
)

// ErrOtherUser is in the error for a listener that belongs to another user.
var ErrOtherUser = errors.New("another user's program listens there")

// RequireOwnListener returns an error if conn was dialled to a port of this machine on which no
// program of this process's user listens. It needs no answer from that program, so call it before
// sending anything. Other machines pass, as do systems that cannot tell a socket's owner.
func RequireOwnListener(conn net.Conn) error {
	near, far := conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)
	if !far.IP.IsLoopback() && !far.IP.Equal(near.IP) {
		return nil
	}
	owner, err := ownerOf(far, &net.TCPAddr{IP: near.IP}) // Only a listener matches port 0.
	if err != nil {
		if _, ownErr := ownerOf(near, far); ownErr != nil && !isShortage(err) && !isShortage(ownErr) {
			return nil //nolint:nilerr // The system does not even know this end's owner.
		}
		return fmt.Errorf("cannot tell which user listens there: %w", err)
	}
	if self := os.Geteuid(); owner != self && owner != 0 { // root can act as any user anyway
		return fmt.Errorf("%w (user %d, and this is user %d)", ErrOtherUser, owner, self)
	}
	return nil
}

func isShortage(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS}, errno)
}
