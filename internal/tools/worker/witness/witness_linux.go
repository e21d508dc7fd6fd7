package witness

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/tools/worker/witness/starter"
)

// IsSupported says whether this system has witnesses.
const IsSupported = true

// starting bounds the starters, since each has several threads and a pipe.
var starting = make(chan struct{}, 4)

// HasRoom reports whether the limits on processes are so wide that this many programs will not miss the room of their witnesses.
func HasRoom(programs int) bool {
	const forEachProgram, forTheWorker = 8, 64
	needed := uint64(forEachProgram*programs + forTheWorker)
	var own unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NPROC, &own) == nil && own.Cur < needed {
		return false
	}
	groups, _ := os.ReadFile("/proc/self/cgroup") // There may be none.
	for line := range strings.Lines(string(groups)) {
		parts := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(parts) < 3 || parts[1] != "" && parts[1] != "pids" {
			continue
		}
		const root = "/sys/fs/cgroup"
		for group := path.Join(root, parts[1], parts[2]); strings.HasPrefix(group, root); group = path.Dir(group) {
			text, _ := os.ReadFile(path.Join(group, "pids.max")) // Not every group has a limit.
			if limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil && limit < needed {
				return false
			}
		}
	}
	return true
}

// Start has a command run through the starter, and calls start, which must start it. The program has no standard input.
func Start(program *exec.Cmd, start func() error) (Witness, error) {
	starting <- struct{}{}
	defer func() { <-starting }()
	reader, writer, err := os.Pipe()
	if err != nil {
		return 0, ErrNotStarted
	}
	defer reader.Close()
	// This path holds even after an upgrade has replaced the file.
	program.Path, program.Args, program.Stdin = "/proc/self/exe", slices.Concat([]string{starter.Name, starter.Flag, program.Path}, program.Args), writer
	err = start()
	if _ = writer.Close(); err != nil {
		return 0, ErrNotStarted
	}
	report, _ := io.ReadAll(reader) // An error leaves it empty.
	number, hasFailed := strings.CutSuffix(string(report), starter.Failed)
	id, _ := strconv.Atoi(number)
	if id == 0 || hasFailed {
		_ = syscall.Kill(-program.Process.Pid, syscall.SIGKILL) // The starter has not been collected.
		_ = program.Wait()
		collect(-program.Process.Pid)
		return 0, ErrNotStarted
	}
	return Witness(id), nil
}

// HasSeenNothing reports whether the witness still waits for a stop. Otherwise only Dismiss can tell more.
// A signal wakes it while that is being sent, so one that sleeps has dealt with all so far.
func (w Witness) HasSeenNothing() bool {
	for ; w != 0; time.Sleep(time.Millisecond) {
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
	return true
}

// state returns the letter that ps shows, or 0. It is called for most answers of a persistent child, so it avoids package os.
func (w Witness) state() byte {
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

// Dismiss ends a witness, and may be called only once. It returns the signal that came from outside the program's session, or 0.
func (w Witness) Dismiss() syscall.Signal {
	if w == 0 {
		return 0
	}
	_ = syscall.Kill(int(w), starter.Dismissal) // It has not been collected.
	_ = syscall.Kill(int(w), syscall.SIGCONT)
	return syscall.Signal(max(collect(int(w)).ExitStatus(), 0))
}

// collect waits for a child, if there is one with this ID or in this negated group.
func collect(id int) (status syscall.WaitStatus) {
	for {
		if _, err := syscall.Wait4(id, &status, 0, nil); err != syscall.EINTR { //nolint:errorlint // It is a bare number.
			return status
		}
	}
}
