package starter

import (
	"os"
	"os/signal"
	"strconv"
	"syscall"
)

const (
	// EchoFlag asks for a witness that copies a socket's input back to it. SocketVariable has that socket's descriptor.
	EchoFlag, SocketVariable = "--start-program-with-echo", "SHARDLINE_WITNESS"
	// parentFlag starts the witness's parent. That exits at once, so that the program has no child which it does not know of.
	parentFlag = "--start-echo"
)

func init() {
	if takeOver(EchoFlag, startEcho); len(os.Args) == 2 && os.Args[0] == Name && os.Args[1] == parentFlag {
		beParent()
		syscall.Exit(0)
	}
}

func startEcho(int) (id int) {
	socket, _ := strconv.Atoi(os.Getenv(SocketVariable)) // The worker has set it.
	_ = os.Unsetenv(SocketVariable)
	syscall.CloseOnExec(socket)
	executable, err := os.Executable()
	var pipe [2]int
	if err != nil || syscall.Pipe(pipe[:]) != nil {
		return 0
	}
	syscall.CloseOnExec(pipe[0])
	syscall.CloseOnExec(pipe[1])
	// The witness must keep none of the program's files open. Those have the numbers below the socket's.
	files := []uintptr{uintptr(socket), uintptr(pipe[1])}
	for len(files) < socket {
		files = append(files, 0)
	}
	parent, err := syscall.ForkExec(executable, []string{Name, parentFlag}, &syscall.ProcAttr{Files: files})
	if err != nil {
		return 0
	}
	_ = syscall.Close(pipe[1])
	var number [20]byte
	length, _ := syscall.Read(pipe[0], number[:])
	_, _ = syscall.Wait4(parent, nil, 0, nil)
	id, _ = strconv.Atoi(string(number[:max(length, 0)]))
	return id
}

// beParent starts the witness on the socket at descriptor 0, and prints its ID.
func beParent() {
	// A program inherits the signals that are ignored. These do not ask for a stop.
	signal.Ignore(syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGALRM, syscall.SIGQUIT)
	if id, err := syscall.ForkExec("/bin/cat", []string{"cat"}, &syscall.ProcAttr{Files: []uintptr{0, 0, 2}}); err == nil {
		_, _ = syscall.Write(1, []byte(strconv.Itoa(id)))
	}
}
