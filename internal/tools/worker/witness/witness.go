// Package witness tells whether a program's process group was told to stop from outside, which the program itself can hide.
//
// A witness is an idle process in that group. Only a descendant of a session's leader can join its groups. So the worker's
// executable runs first, as a starter that makes the witness and then becomes the program. See journal/workers/late-stops.md.
//
// Linux has a witness of its own, which can tell who sent a signal. Other systems use the one in echo.go.
package witness

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/shardline/shardline/internal/tools/worker/witness/starter"
)

// ErrNotStarted says that the witness could not be started, so that the program was not either.
var ErrNotStarted = errors.New("a program's witness could not be started")

// Witness watches one program's group.
type Witness interface {
	// HasSeenNothing reports whether the witness still waits for a stop. Otherwise only Dismiss can tell more.
	HasSeenNothing() bool
	// Dismiss ends the witness, and may be called only once. It names the signal that came from outside, or returns "".
	Dismiss() string
}

// None stands in for the witness of a program whose exit code is trusted.
type None struct{}

// HasSeenNothing is always true.
func (None) HasSeenNothing() bool { return true }

// Dismiss has nothing to report.
func (None) Dismiss() string { return "" }

// starting bounds the starters, since each has several threads and a pipe.
var starting = make(chan struct{}, 4)

// throughStarter has a command run through the starter, and calls start, which must start it.
// It returns the witness's process ID. After an error, nothing is left running.
func throughStarter(program *exec.Cmd, start func() error, executable, flag string) (id int, err error) {
	starting <- struct{}{}
	defer func() { <-starting }()
	ours, theirs, err := os.Pipe()
	if err != nil {
		return 0, err
	}
	defer ours.Close()
	path := program.Path
	program.Path, program.Args, program.Stdin = executable, slices.Concat([]string{starter.Name, flag, path}, program.Args), theirs
	err = start()
	if _ = theirs.Close(); errors.Is(err, syscall.EAGAIN) {
		return 0, ErrNotStarted
	} else if err != nil {
		return 0, err
	}
	report, _ := io.ReadAll(ours) // An error leaves it empty.
	number, failure, hasFailed := strings.Cut(string(report), starter.Failed)
	if id, _ = strconv.Atoi(number); id != 0 && !hasFailed {
		return id, nil
	}
	_ = syscall.Kill(-program.Process.Pid, syscall.SIGKILL) // The starter has not been collected.
	_ = program.Wait()
	collect(-program.Process.Pid)
	if errno, err := strconv.Atoi(failure); err == nil {
		return 0, &os.PathError{Op: "exec", Path: path, Err: syscall.Errno(errno)}
	}
	return 0, ErrNotStarted
}

// collect waits for a child, if there is one with this ID or in this negated group.
func collect(id int) (status syscall.WaitStatus) {
	for {
		if _, err := syscall.Wait4(id, &status, 0, nil); err != syscall.EINTR { //nolint:errorlint // It is a bare number.
			return status
		}
	}
}
