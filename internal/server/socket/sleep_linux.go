package socket

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SharpenSleep has the process's threads oversleep by a microsecond, and not by Linux's usual 50. An idle thread
// sleeps for 3 µs before it takes over a goroutine that a running one has just woken, and a request passes
// through dozens of such hand-offs. It does nothing in a program that is built with cgo.
func SharpenSleep() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(time.Microsecond), 0)
}
