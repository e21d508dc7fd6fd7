package starter

import (
	"os"
	"syscall"
	"unsafe"
)

const (
	// Flag asks for a witness that is forked.
	Flag = "--start-program"
	// Dismissal has that witness exit with 0. It is the last of all pending signals to be delivered.
	Dismissal = syscall.Signal(64)
)

const setMask, maskBytes = 2, 8

func init() { takeOver(Flag, forkWitness) }

func forkWitness(report int) (id int) {
	w := &watch{report: uintptr(report), leader: uintptr(syscall.Getpid()), name: []byte(Name + "\x00"), all: ^uint64(0)}
	for _, argument := range os.Args[1:] {
		w.arguments = append(w.arguments, unsafe.Slice(unsafe.StringData(argument), len(argument)))
	}
	return w.fork()
}

// watch is all the memory that a witness uses. A forked process lacks the runtime's threads, so it may neither allocate nor grow its stack.
type watch struct {
	report, leader uintptr
	name           []byte
	// arguments is the memory that ps shows.
	arguments [][]byte
	// all and before are sets of signals.
	all, before uint64
	// signal is the kernel's siginfo_t.
	signal struct {
		number, _, code int32
		_               [0]uintptr
		sender          int32
		_               [112]byte
	}
}

// fork returns the ID of the witness, or 0. That is a child of the worker, so that the program has none which it does not know of.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (w *watch) fork() int {
	_, _, _ = syscall.RawSyscall6(syscall.SYS_RT_SIGPROCMASK, setMask, uintptr(unsafe.Pointer(&w.all)), uintptr(unsafe.Pointer(&w.before)), maskBytes, 0, 0)
	id, _, errno := syscall.RawSyscall6(syscall.SYS_CLONE, syscall.CLONE_PARENT|uintptr(syscall.SIGCHLD), 0, 0, 0, 0, 0)
	if errno == 0 && id == 0 {
		w.detach()
		_, _, _ = syscall.RawSyscall(syscall.SYS_EXIT_GROUP, uintptr(w.awaitStop()), 0, 0)
	}
	_, _, _ = syscall.RawSyscall6(syscall.SYS_RT_SIGPROCMASK, setMask, uintptr(unsafe.Pointer(&w.before)), 0, maskBytes, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(id)
}

// detach gives up the program's pipes and its command line, by which pgrep would take the witness for a second copy.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (w *watch) detach() {
	for _, argument := range w.arguments {
		clear(argument)
	}
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_NAME, uintptr(unsafe.Pointer(unsafe.SliceData(w.name))), 0)
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_PDEATHSIG, uintptr(syscall.SIGKILL), 0)
	for _, descriptor := range [...]uintptr{0, 1, 2, 3, 4, 5, w.report} { // A persistent child has up to three more.
		_, _, _ = syscall.RawSyscall(syscall.SYS_CLOSE, descriptor, 0, 0)
	}
}

// awaitStop returns the first signal to stop that the program's session has not sent itself, or 0 on dismissal.
// A sender that is already gone counts as a stranger, since running a job again is the safe mistake.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (w *watch) awaitStop() syscall.Signal {
	const sentByKernel = 0x80
	for {
		number, _, errno := syscall.RawSyscall6(syscall.SYS_RT_SIGTIMEDWAIT, uintptr(unsafe.Pointer(&w.all)), uintptr(unsafe.Pointer(&w.signal)), 0, maskBytes, 0, 0)
		switch signal, sender := syscall.Signal(number), uintptr(w.signal.sender); {
		case errno == syscall.EINTR:
		case errno != 0 || signal == Dismissal:
			return 0
		case signal != syscall.SIGTERM && signal != syscall.SIGINT && signal != syscall.SIGHUP || sender == w.leader:
		case signal == syscall.SIGHUP && w.signal.code == sentByKernel: // The program had a terminal, and has exited.
		case sender == 0: // It is outside this container.
			return signal
		default:
			if session, _, _ := syscall.RawSyscall(syscall.SYS_GETSID, sender, 0, 0); session != w.leader {
				return signal
			}
		}
	}
}
