package server

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// processorTime is how long the process has run, on all its threads together.
func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// threadTime is how long the calling thread has run.
func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // It fails only on bad arguments.
	return time.Duration(now.Nano())
}
