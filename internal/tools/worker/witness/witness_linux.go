package witness

import (
	"io"
	"os"
	"os/exec"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"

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

// Dismiss ends the witness of a program that has exited. It returns the signal that came from outside the program's session, or 0.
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
