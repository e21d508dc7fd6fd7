package witness

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"github.com/shardline/shardline/internal/tools/worker/witness/starter"
)

// echo is a witness for any Unix: cat(1), which a signal to stop kills. A process with such a signal pending never runs again.
// So if it sends a byte back, the group had got none when that was sent. It cannot tell the program's own signals from others.
type echo struct {
	id int
	mu sync.Mutex
	// socket is the witness's input and output. It exits when that is closed, also by the worker's death.
	socket *os.File
}

// StartEcho is [Start] with a witness that needs nothing of Linux.
func StartEcho(program *exec.Cmd, start func() error) (Witness, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	syscall.ForkLock.RLock() // No other program may inherit the sockets.
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(pair[0])
		syscall.CloseOnExec(pair[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	e, theirs := &echo{socket: os.NewFile(uintptr(pair[0]), "witness")}, os.NewFile(uintptr(pair[1]), "worker")
	defer theirs.Close()
	const firstExtraFile = 3
	program.Env = append(program.Environ(), fmt.Sprint(starter.SocketVariable, "=", firstExtraFile+len(program.ExtraFiles)))
	program.ExtraFiles = append(program.ExtraFiles, theirs)
	if e.id, err = throughStarter(program, start, executable, starter.EchoFlag); err != nil {
		_ = e.socket.Close()
		return nil, err
	}
	return e, nil
}

func (e *echo) HasSeenNothing() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	var ping [1]byte
	if _, err := e.socket.Write(ping[:]); err != nil {
		return false
	}
	_ = syscall.Kill(e.id, syscall.SIGCONT) // The group may have been suspended. The write shows that the ID is still the witness's.
	_, err := e.socket.Read(ping[:])
	return err == nil
}

func (e *echo) Dismiss() string {
	defer e.socket.Close()
	if e.HasSeenNothing() {
		return ""
	}
	return "a signal to stop"
}
