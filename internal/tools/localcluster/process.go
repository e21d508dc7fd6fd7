package localcluster

import (
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	stopTimeout  = 10 * time.Second
	logTailLines = 5
)

// process is one run of a node. The node exits when its standard input closes,
// which the kernel sees to however this process ends.
type process struct {
	command  *exec.Cmd
	addr     string
	logPath  string
	logStart int64
	stdin    io.Closer
	exited   chan struct{}
}

func startProcess(command []string, nodes int, addr, logPath string) (*process, error) {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	p := &process{command: exec.Command(command[0], command[1:]...), addr: addr, logPath: logPath, exited: make(chan struct{})}
	if p.logStart, err = log.Seek(0, io.SeekEnd); err != nil {
		return nil, err
	}
	p.command.Stdout, p.command.Stderr, p.command.Env = log, log, append(os.Environ(), MemberEnv+"="+strconv.Itoa(nodes))
	// In its own group, the node leaves Ctrl-C to its parent.
	p.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if p.stdin, err = p.command.StdinPipe(); err != nil {
		return nil, err
	}
	if err := p.command.Start(); err != nil {
		return nil, err
	}
	go func() {
		_ = p.command.Wait() // the result is in ProcessState
		close(p.exited)
	}()
	return p, nil
}

func (p *process) running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *process) kill() {
	_ = p.command.Process.Kill() // it may have ended already
	<-p.exited
}

func (p *process) stop() {
	_ = p.stdin.Close()
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		p.kill()
	}
}

// logTail returns the last lines that this run wrote.
func (p *process) logTail() string {
	text, err := os.ReadFile(p.logPath)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(text[min(int(p.logStart), len(text)):])), "\n")
	return strings.Join(lines[max(0, len(lines)-logTailLines):], "\n")
}
