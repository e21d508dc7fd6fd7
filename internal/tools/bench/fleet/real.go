package fleet

import (
	"bufio"
	"bytes"
	"context"
	_ "embed"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/bench/screen"
)

// A real machine runs a real worker, with a process for each slot. Each of its jobs connects to the machine, and
// sends its fields, those of its parameter, and the path of its state, if any. The machine times the run as it does a
// simulated one. It has the job make each save (real_saves.go), and in the end sends "done" and the results, as lines
// with tabs. Each field ends with a zero byte.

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

//go:embed job.bash
var commandJob string

// unfinishedExit is the exit code of a worker that has left before the campaign's end, as it does when it is no longer needed.
const unfinishedExit = 3

// hasGrace reports whether real workers get a notice before they are stopped.
func (h *host) hasGrace() bool { return canSave && h.Grace > 0 }

func (m *machine) workerCommand(port, dir string) *exec.Cmd {
	h := m.host
	hasCopies := h.SecondCopies && secondCopies() != nil
	args := []string{
		h.Python, "-c", pythonWorker, port, strconv.Itoa(m.Slots), strconv.FormatBool(h.isWhole()), strconv.FormatBool(hasCopies),
		fmt.Sprint(h.Grace.Seconds()), fmt.Sprint(h.Lease.Seconds()),
	}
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
		if h.hasGrace() {
			args = append(args, "--grace", h.Grace.String())
		}
		if h.Lease > 0 {
			args = append(args, "--lease", h.Lease.String())
		}
		args = append(args, "--", "bash", "-c", commandJob, port)
	}
	command := exec.CommandContext(m.powered, args[0], args[1:]...)
	command.Env = append(slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "SHARDLINE_") }),
		"TMPDIR="+dir, "SHARDLINE_BIN="+h.Program, "SHARDLINE_ADDR="+strings.Join(h.Access.Addrs, ","),
		"SHARDLINE_CREDENTIALS="+h.Access.Credentials, "SHARDLINE_SPACE="+h.Access.Space)
	command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, stopWait
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	return command
}

// runWorker runs a real worker, which gets SIGUSR1 for a notice with a grace, SIGTERM to stop, and SIGKILL when the machine goes off.
func (m *machine) runWorker() error {
	dir, err := os.MkdirTemp("", "shardline-bench-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }() // a job that has outlived its worker may still write there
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
			jobs.Go(func() { m.serve(conn, dir, free) })
		}
	})
	var output bytes.Buffer
	command := m.workerCommand(strconv.Itoa(listener.Addr().(*net.TCPAddr).Port), dir)
	command.Stderr = &output
	if err := command.Start(); err != nil {
		return err
	}
	signalAfter := func(ctx context.Context, signal os.Signal) func() bool {
		return context.AfterFunc(ctx, func() { _ = command.Process.Signal(signal) }) // it may have ended
	}
	stopped := m.working
	if m.host.hasGrace() {
		stopped = m.running
		defer signalAfter(m.working, syscall.SIGUSR1)()
	}
	defer signalAfter(stopped, syscall.SIGTERM)()
	if err := command.Wait(); err != nil && m.working.Err() == nil && (!m.host.SecondCopies || command.ProcessState.ExitCode() != unfinishedExit) {
		return fmt.Errorf("%w: %s", err, &output)
	}
	return nil
}

// serve runs one job. If that is cut short, it stays silent until the worker has ended the job's process.
func (m *machine) serve(conn net.Conn, dir string, free chan int) {
	connected, hangUp := context.WithCancel(m.powered)
	defer hangUp()
	context.AfterFunc(connected, func() { _ = conn.Close() }) // the job notices a missing answer
	reader := bufio.NewReader(conn)
	job, param, statePath, err := readJob(reader)
	if err != nil {
		return
	}
	slot := <-free
	k := &realKeeper{machine: m, conn: conn, connected: connected, statePath: statePath, dir: dir, replies: make(chan string, 1)}
	go func() {
		defer hangUp()
		for reply, err := readField(reader); err == nil; reply, err = readField(reader) {
			k.replies <- reply
		}
	}()
	r, ok := m.begin(slot, job.Int(1))
	if ok {
		isComplete := m.compute(connected, &r, k)
		ok = m.end(slot, r, isComplete)
	}
	free <- slot
	if ok {
		_, _ = fmt.Fprintf(conn, "done\x00%s", answer(job, m.unpad(param))) // the job then fails, and runs again
	}
	<-connected.Done()
}

func readField(reader *bufio.Reader) (string, error) {
	text, err := reader.ReadString(0)
	return strings.TrimSuffix(text, "\x00"), err
}

func readJob(reader *bufio.Reader) (job, param shardline.Tuple, statePath string, err error) {
	fields := shardline.Tuple(slices.Concat(screen.JobPattern, screen.ParamPattern))
	for i, expected := range fields {
		text, err := readField(reader)
		if fields[i] = text; err == nil && expected == shardline.Int {
			fields[i], err = strconv.ParseInt(text, 10, 64)
		}
		if err != nil {
			return nil, nil, "", err
		}
	}
	statePath, err = readField(reader)
	return fields[:len(screen.JobPattern)], fields[len(screen.JobPattern):], statePath, err
}

func answer(job, param shardline.Tuple) (lines []byte) {
	id, scores := job.Int(1), screen.Scores(job, param)
	for pose, score := range scores {
		lines = fmt.Appendf(lines, "result\t%d\t%d\t%v\n", id, pose, score)
	}
	return fmt.Appendf(lines, "best\t%d\t%v\x00", id, slices.Max(scores[:]))
}
