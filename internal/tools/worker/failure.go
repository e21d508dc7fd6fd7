package worker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// jobFailure is why a program failed, with the end of its error output. It does not wrap its cause, whose code would say something false about the loop.
type jobFailure struct {
	cause  error
	stderr []byte
}

func (f *jobFailure) Error() string {
	return strings.TrimSpace(strings.ToValidUTF8(f.cause.Error()+"\n"+string(f.stderr), ""))
}

// Is tells the loop that the program timed out, which says less about a machine than a crash does, or that its results are too large.
func (f *jobFailure) Is(target error) bool {
	_, timedOut := errors.AsType[timeLimit](f.cause)
	return timedOut && target == context.DeadlineExceeded || errcode.Is(target, errcode.TooLarge) && errcode.Is(f.cause, errcode.TooLarge)
}

// timeLimit is the cause of a program that was stopped for taking too long.
type timeLimit time.Duration

func (t timeLimit) Error() string {
	return fmt.Sprintf("it ran past the time limit of %v", time.Duration(t))
}

// describeExit completes a sentence about a process that has ended.
func describeExit(state *os.ProcessState) string {
	if status, ok := state.Sys().(syscall.WaitStatus); ok && status.Signaled() {
		if name := unix.SignalName(status.Signal()); name != "" {
			return "was killed by " + name
		}
		return fmt.Sprintf("was killed by signal %d", status.Signal())
	}
	return fmt.Sprintf("exited with code %d", state.ExitCode())
}
