package worker

import (
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// socket is the worker's end of a child's socket. Only its slot uses it, except for wake.
//
// The runtime is woken by each write to a file that it watches, even if no goroutine reads that. So the
// socket is a file only while the slot may have to wait for it, and otherwise a bare descriptor.
type socket struct {
	// atOnce is for calls that must not wait. It belongs to the watched file, if there is one.
	atOnce  descriptor
	watched atomic.Pointer[os.File]
}

type descriptor int

func (d descriptor) Read(b []byte) (int, error) {
	n, err := syscall.Read(int(d), b)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return max(n, 0), err
}

// socketPair returns the worker's end, which does not block, and the child's.
func socketPair() (own *socket, other *os.File, err error) {
	syscall.ForkLock.RLock() // no other child may inherit them
	defer syscall.ForkLock.RUnlock()
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	syscall.CloseOnExec(pair[0])
	syscall.CloseOnExec(pair[1])
	_ = syscall.SetNonblock(pair[0], true) // it fails only for a descriptor that is not open
	return &socket{atOnce: descriptor(pair[0])}, os.NewFile(uintptr(pair[1]), "worker"), nil
}

// watch returns a file whose calls wait. It is valid until unwatch.
func (s *socket) watch() *os.File {
	if s.watched.Load() == nil {
		s.watched.Store(os.NewFile(uintptr(s.atOnce), "child"))
	}
	return s.watched.Load()
}

// unwatch does nothing if the process is out of descriptors, which only costs time.
func (s *socket) unwatch() {
	if s.watched.Load() == nil {
		return
	}
	if bare, err := unix.FcntlInt(uintptr(s.atOnce), unix.F_DUPFD_CLOEXEC, 0); err == nil {
		s.atOnce = descriptor(bare)
		_ = s.watched.Swap(nil).Close()
	}
}

// wake ends a read of the watched file.
func (s *socket) wake() { _ = s.watched.Load().SetReadDeadline(time.Unix(0, 1)) } // there may be none, or it is closed

func (s *socket) close() { _ = s.watch().Close() }
