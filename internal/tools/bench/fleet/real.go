package fleet

import (
	"bufio"
	"bytes"
	"context"
	_ "embed"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bench/screen"
)

// A real machine runs a real worker, with a process for each slot. Each of its jobs connects to the machine, and
// sends its fields and those of its parameter. The machine times the run as it does a simulated one, and then
// sends the results as lines with tabs. Each field and the answer end with a zero byte.

// kind is what a machine's worker is.
type kind uint8

const (
	simulated kind = iota
	pythonWork
	commandWork
	kinds
)

var kindNames = [kinds]string{"simulated", "python", "command"}

//go:embed worker.py
var pythonWorker string

const commandJob = `exec 3<>"/dev/tcp/127.0.0.1/$0" && printf '%s\0' "$@" >&3 && read -rd '' results <&3 && echo "$results"`

func (m *machine) workerCommand(port string) *exec.Cmd {
	h := m.host
	hasCopies := h.SecondCopies && secondCopies() != nil
	args := []string{h.Python, "-c", pythonWorker, port, strconv.Itoa(m.Slots), strconv.FormatBool(h.isWhole()), strconv.FormatBool(hasCopies)}
	if m.Kind == commandWork {
		args = []string{
			h.Program, "work", `("job", ?int, ?string, ?int)`, "--jobs", strconv.Itoa(m.Slots),
			"--read", `("param", @3, ?string)`, "--keep-max", "best:2",
		}
		if h.isWhole() {
			args = append(args, "--until-done", "--allow-parked", "--after", `("loading")`)
		}
		if hasCopies {
			args = append(args, "--second-copies")
		}
		args = append(args, "--", "bash", "-c", commandJob, port)
	}
	command := exec.CommandContext(m.powered, args[0], args[1:]...)
	command.Env = append(slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "SHARDLINE_") }),
		"SHARDLINE_BIN="+h.Program, "SHARDLINE_ADDR="+strings.Join(h.Access.Addrs, ","),
		"SHARDLINE_CREDENTIALS="+h.Access.Credentials, "SHARDLINE_SPACE="+h.Access.Space)
	command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, stopWait
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	return command
}

// runWorker runs a real worker, which gets SIGTERM for a notice, and SIGKILL when the machine goes off.
func (m *machine) runWorker() error {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }() // its worker has ended
	free := make(chan int, m.Slots)
	for slot := range m.Slots {
		free <- slot
	}
	jobs.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			jobs.Go(func() { m.serve(conn, free) })
		}
	})
	var output bytes.Buffer
	command := m.workerCommand(strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
	command.Stderr = &output
	if err := command.Start(); err != nil {
		return err
	}
	defer context.AfterFunc(m.working, func() { _ = command.Process.Signal(syscall.SIGTERM) })() // it may have ended
	if err := command.Wait(); err != nil && m.working.Err() == nil {
		return fmt.Errorf("%w: %s", err, &output)
	}
	return nil
}

// serve runs one job. If that is cut short, it stays silent until the worker has ended the job's process.
func (m *machine) serve(conn net.Conn, free chan int) {
	connected, hangUp := context.WithCancel(m.powered)
	defer hangUp()
	context.AfterFunc(connected, func() { _ = conn.Close() }) // the job notices a missing answer
	job, param, err := readJob(conn)
	if err != nil {
		return
	}
	running, cutShort := context.WithCancel(m.running)
	go func() {
		_, _ = io.Copy(io.Discard, conn) // an error is an end too
		hangUp()
		cutShort()
	}()
	slot := <-free
	r, ok := m.begin(slot, job.Int(1))
	ok = ok && m.end(slot, r, pace.Sleep(running, r.Health.stretch(r.Length)))
	free <- slot
	if ok {
		_, _ = conn.Write(answer(job, m.unpad(param))) // the job then fails, and runs again
	}
	<-connected.Done()
}

func readJob(conn io.Reader) (job, param shardline.Tuple, err error) {
	reader, fields := bufio.NewReader(conn), shardline.Tuple(slices.Concat(screen.JobPattern, screen.ParamPattern))
	for i, expected := range fields {
		text, err := reader.ReadString(0)
		text = strings.TrimSuffix(text, "\x00")
		if fields[i] = text; err == nil && expected == shardline.Int {
			fields[i], err = strconv.ParseInt(text, 10, 64)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return fields[:len(screen.JobPattern)], fields[len(screen.JobPattern):], nil
}

func answer(job, param shardline.Tuple) (lines []byte) {
	id, scores := job.Int(1), screen.Scores(job, param)
	for pose, score := range scores {
		lines = fmt.Appendf(lines, "result\t%d\t%d\t%v\n", id, pose, score)
	}
	return fmt.Appendf(lines, "best\t%d\t%v\x00", id, slices.Max(scores[:]))
}
