package worker

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/tools/worker/launch"
)

// witness is a cat(1). It handles no signal, so it never answers again from the instant that one is sent.
type witness struct {
	// process is nil once it has been collected, or if it could not be started.
	process *os.Process
	in, out *os.File
	isDead  bool
}

// catPath is empty on a machine that has no cat.
var catPath = sync.OnceValue(func() string {
	path, _ := exec.LookPath("cat")
	return path
})

const (
	firstExtraFile = 3
	// mostWitnessedSlots bounds a burst of launches. More slots than this do hundreds of jobs a second even if each waits in full.
	mostWitnessedSlots = 64
	// A witnessed start has up to filesPerLaunch descriptors open, and the worker keeps ownFiles for its connections.
	filesPerLaunch, ownFiles = 16, 128
)

// affordsWitnesses reports whether each program gets a witness. If not, every job's end waits for the whole signalSkew.
func affordsWitnesses(slots int, openFiles uint64) bool {
	return slots <= mostWitnessedSlots && uint64(slots*filesPerLaunch+ownFiles) <= openFiles
}

var openFileLimit = sync.OnceValue(func() uint64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // 0 is the safe answer
	return limit.Cur
})

// inheritedFiles are the descriptors that programs get from whoever started the worker, as by 3>log, up to
// the first gap that has room for the launcher's. Others among them are nil.
var inheritedFiles = sync.OnceValue(func() (files []*os.File) {
	for next := 0; next < len(files)+launch.Descriptors; next++ {
		descriptor := uintptr(firstExtraFile + next)
		if flags, err := unix.FcntlInt(descriptor, unix.F_GETFD, 0); err == nil && flags&unix.FD_CLOEXEC == 0 {
			files = append(append(files, make([]*os.File, next-len(files))...), os.NewFile(descriptor, "inherited"))
		}
	}
	return files
})

// connect makes the witness's pipes, and returns the ends for its process, which the caller closes.
func (w *witness) connect() (theirs []*os.File, err error) {
	theirs = make([]*os.File, 2)
	var outErr error
	theirs[0], w.in, err = os.Pipe()
	w.out, theirs[1], outErr = os.Pipe()
	return theirs, errors.Join(err, outErr)
}

func closeAll(files ...*os.File) {
	for _, file := range files {
		_ = file.Close() // it may be nil or closed
	}
}

func startWitness() *witness {
	w := new(witness)
	theirs, err := w.connect()
	defer closeAll(theirs...)
	if err == nil { // the worker can do without one
		w.process, _ = os.StartProcess(catPath(), []string{"cat", "-u"}, &os.ProcAttr{Files: append(theirs, theirs[1]), Sys: processAttributes()})
	}
	return w
}

// startWitnessed has start run a program, with a witness in its process group where the system allows. The caller stops that, also after an error.
func startWitnessed(program *exec.Cmd, start func(*exec.Cmd) error) (*witness, error) {
	w, launcher, path := new(witness), launcherPath(), program.Path
	if launcher == "" || catPath() == "" {
		return w, start(program)
	}
	theirs, err := w.connect()
	report, reporter, reportErr := os.Pipe()
	defer closeAll(report)
	if err = errors.Join(err, reportErr); err == nil {
		first := strconv.Itoa(firstExtraFile + len(inheritedFiles()))
		program.Path, program.Args = launcher, slices.Concat([]string{launch.Name, first, catPath(), path}, program.Args)
		program.ExtraFiles = slices.Concat(inheritedFiles(), theirs, []*os.File{reporter})
		err = start(program)
	}
	if closeAll(append(theirs, reporter)...); err != nil {
		return w, err
	}
	var pid int
	var errno syscall.Errno
	_, _ = fmt.Fscan(report, &pid, &errno) // it ends early once the program runs
	if pid > 0 {
		w.process, _ = os.FindProcess(pid) // never fails here
	}
	if errno != 0 {
		_ = program.Wait()
		return w, &os.PathError{Op: "fork/exec", Path: path, Err: errno}
	}
	return w, nil
}

func (w *witness) hasDied() bool {
	if w.process != nil && !w.answers() {
		w.isDead = true
		w.stop()
	}
	return w.isDead
}

func (w *witness) answers() bool {
	// One that was suspended by itself must not hold up the worker.
	_ = w.out.SetReadDeadline(time.Now().Add(killGrace)) // pipes support that
	question := []byte("\n")
	_, err := w.in.Write(question)
	if err == nil {
		_, err = io.ReadFull(w.out, question)
	}
	return err == nil
}

func (w *witness) stop() {
	closeAll(w.in, w.out)
	if w.process != nil {
		_ = w.process.Kill() // it may be dead
		_, _ = w.process.Wait()
		w.process = nil
	}
}
