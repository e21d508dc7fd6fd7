//go:build unix && !linux

package tcpio

import (
	"errors"
	"syscall"
)

// Receive reads what a non-blocking socket has now.
func Receive(fd uintptr, p []byte) (int, syscall.Errno) { return call(syscall.Read, fd, p) }

// Send writes what a non-blocking socket takes now.
func Send(fd uintptr, p []byte) (int, syscall.Errno) { return call(syscall.Write, fd, p) }

func call(transfer func(int, []byte) (int, error), fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, err := transfer(int(fd), p)
		if errno, _ := errors.AsType[syscall.Errno](err); errno != syscall.EINTR {
			return max(n, 0), errno
		}
	}
}
