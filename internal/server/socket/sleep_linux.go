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

// Sleep blocks the thread for about d, or less if a signal comes. It is for pauses between
// Polls: time.Sleep rounds up to a millisecond in an idle process, and costs more.
func Sleep(d time.Duration) {
	slack, _, errno := unix.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_TIMERSLACK, 0, 0)
	if errno == 0 {
		d -= time.Duration(slack)
	}
	if d > 0 {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(d))), nil)
	}
}
