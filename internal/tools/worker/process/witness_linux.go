package process

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A program that handles a signal leaves no trace of it. So a witness stands in its process group: a process that is
// stopped before its first instruction, and in which each signal stays pending, with its sender. The worker traces
// the witness, and never the program. Only a descendant can join a session, so a starter makes the witness
// and then becomes the program. See journal/late-stops.md.

const thisProgram = "/proc/self/exe"

// starters bounds the memory and descriptors that a burst of starts takes.
var starters = make(chan struct{}, 2*runtime.GOMAXPROCS(0))

// startWitnessed locks the goroutine to its thread until dismissWitness, since only that thread traces the witness.
func (s *Session) startWitnessed(starter []string) error {
	starters <- struct{}{}
	defer func() { <-starters }()
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	p, path := s.program, s.program.Path
	p.Path, p.Args, p.Stdin = thisProgram, slices.Concat(starter, []string{path}, p.Args), writer
	runtime.LockOSThread()
	err = s.guard.start(p, false)
	_ = writer.Close()
	report, _ := io.ReadAll(reader) // A starter that is killed says nothing, and passes for the program.
	var errno syscall.Errno
	if _, _ = fmt.Sscan(string(report), &s.witness, &errno); s.witness == 0 {
		runtime.UnlockOSThread()
	}
	if errno != 0 {
		_ = p.Wait()
		s.End(false)
		return &fs.PathError{Op: "fork/exec", Path: path, Err: errno}
	}
	return err
}

// RunStarter makes a witness if the system allows it, and becomes the program with this path and these arguments.
// On descriptor 0, it writes the witness's ID or 0, and then an error's number if it fails. Any other descriptor may be meant for the program.
func RunStarter(path string, arguments []string) {
	runtime.LockOSThread()
	report, err := takeInput()
	if err != nil {
		_, _ = syscall.Write(0, fmt.Appendf(nil, "0 %d\n", err))
		return
	}
	witness, _ := syscall.ForkExec(thisProgram, []string{"shardline-witness", "--help"},
		&syscall.ProcAttr{Sys: &syscall.SysProcAttr{Ptrace: true, Cloneflags: unix.CLONE_PARENT}})
	_, _ = syscall.Write(report, fmt.Appendln(nil, witness))
	_ = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0) // Only the first thread has inherited it.
	err = syscall.Exec(path, arguments, os.Environ())
	_, _ = syscall.Write(report, fmt.Appendf(nil, "%d\n", err))
}

// takeInput moves descriptor 0 to one that the program will not inherit, and leaves an empty input in its place.
func takeInput() (moved int, err error) {
	if moved, err = unix.FcntlInt(0, unix.F_DUPFD_CLOEXEC, 0); err != nil {
		return 0, err
	}
	empty, err := unix.Open(os.DevNull, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	return moved, unix.Dup3(empty, 0, 0)
}

// signalInfo is siginfo_t for a signal that a process has sent.
type signalInfo struct {
	number, _, _ int32
	_            [0]uintptr
	sender       int32
	_            [128 - 16 - (unsafe.Sizeof(uintptr(0)) - 4)]byte
}

// OutsideStop returns the signal by which another session has told this one's group to stop, or 0. It must come before End.
// A sender that is gone may have been the program's own, and so does not count.
func (s *Session) OutsideStop() syscall.Signal {
	if s.witness == 0 {
		return 0
	}
	// It may not have reached its stop yet.
	_ = unix.Waitid(unix.P_PID, s.witness, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	var pending [32]signalInfo
	wanted := struct {
		offset       uint64
		flags, count uint32
	}{0, unix.PTRACE_PEEKSIGINFO_SHARED, uint32(len(pending))}
	// After an error, the list stays empty.
	_, _, _ = unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_PEEKSIGINFO, uintptr(s.witness), uintptr(unsafe.Pointer(&wanted)), uintptr(unsafe.Pointer(&pending)), 0, 0)
	for _, info := range pending {
		signal := syscall.Signal(info.number)
		if signal != syscall.SIGTERM && signal != syscall.SIGINT && signal != syscall.SIGHUP {
			continue
		}
		// A sender outside this container has the ID 0, which gives the worker's own session.
		if leader, err := unix.Getsid(int(info.sender)); err == nil && leader != s.program.Process.Pid {
			return signal
		}
	}
	return 0
}

func (s *Session) dismissWitness() {
	if s.witness == 0 {
		return
	}
	defer runtime.UnlockOSThread()
	_ = syscall.Kill(s.witness, syscall.SIGKILL) // It has not been collected.
	for {
		var status syscall.WaitStatus
		if _, err := syscall.Wait4(s.witness, &status, 0, nil); !errors.Is(err, syscall.EINTR) && !status.Stopped() {
			return
		}
	}
}
