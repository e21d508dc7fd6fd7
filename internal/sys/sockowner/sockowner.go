// Package sockowner tells which operating-system user is at the other end of a loopback
// TCP connection.
package sockowner

import (
	"fmt"
	"net"
	"os"
)

// RequireSameUser returns an error unless the socket at the other end of conn is open and
// belongs to this process's user. On a connection that this process dialled, call it only
// after the other side has answered, because a socket has no owner until it is accepted.
func RequireSameUser(conn net.Conn) error {
	local, remote := conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)
	owner, err := ownerOf(remote, local)
	if err != nil {
		return fmt.Errorf("cannot tell which user owns the other end of the connection: %w", err)
	}
	if self := os.Geteuid(); owner != self {
		return fmt.Errorf("this node belongs to user %d, and the other end of the connection to user %d", self, owner)
	}
	return nil
}

// Supported returns why this system cannot tell a socket's owner, or nil if it can.
func Supported() error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return err
	}
	defer func() { _ = dialled.Close() }()
	_, err = ownerOf(dialled.LocalAddr().(*net.TCPAddr), dialled.RemoteAddr().(*net.TCPAddr))
	return err
}
