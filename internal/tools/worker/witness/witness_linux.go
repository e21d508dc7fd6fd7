package witness

import (
	"bytes"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/tools/worker/witness/starter"
)

// forked is the process ID of a witness that the starter has forked. It is a child of the worker.
type forked int

// Start has a command run with a witness, and calls start, which must start it. The program has no standard input.
func Start(program *exec.Cmd, start func() error) (Witness, error) {
	id, err := throughStarter(program, start, "/proc/self/exe", starter.Flag) // This path holds even after an upgrade has replaced the file.
	if err != nil {
		return nil, err
	}
	return forked(id), nil
}

// HasSeenNothing needs no answer. A signal wakes a witness while it is being sent, so one that sleeps has dealt with all so far.
func (w forked) HasSeenNothing() bool {
	for ; ; time.Sleep(time.Millisecond) {
		switch w.state() {
		case 'S':
			return true
		case 'T':
			_ = syscall.Kill(int(w), syscall.SIGCONT) // The next look shows whether it is gone.
		case 'R', 'D', 't':
		default:
			return false
		}
	}
}

// state returns the letter that ps shows, or 0. It is called for most answers of a persistent child, so it avoids package os.
func (w forked) state() byte {
	file, err := syscall.Open("/proc/"+strconv.Itoa(int(w))+"/stat", syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	var start [64]byte
	_, _ = syscall.Read(file, start[:]) // An error leaves it empty.
	_ = syscall.Close(file)
	if _, rest, _ := bytes.Cut(start[:], []byte(") ")); len(rest) > 0 {
		return rest[0]
	}
	return 0
}

// Dismiss leaves out the signals of the program's own session.
func (w forked) Dismiss() string {
	_ = syscall.Kill(int(w), starter.Dismissal) // It has not been collected.
	_ = syscall.Kill(int(w), syscall.SIGCONT)
	return unix.SignalName(syscall.Signal(max(collect(int(w)).ExitStatus(), 0)))
}
