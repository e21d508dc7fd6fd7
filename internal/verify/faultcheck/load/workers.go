package load

import (
	"bufio"
	"bytes"
	"context"
	_ "embed" // for the Python worker
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// Work is a worker process: it does the jobs of a space until it is killed, and prints
// "finished" or "lost" with each job and token. worker.py is its twin.
func Work(ctx context.Context, space string, report io.Writer) error {
	c, err := shardline.Connect(ctx, nil, shardline.WithSpace(space))
	if err != nil {
		return err
	}
	for {
		claim, err := c.Claim(ctx, anyJob, shardline.WithLease(lease), shardline.WithTries(claimTries), shardline.WithMaxAge(lease))
		if err != nil {
			return err
		}
		id, token := claim.Tuple[1].(int64), newToken()
		pause(ctx, rand.N(100*time.Millisecond))
		outcome := "finished"
		if err := claim.Finish(ctx, jobEffects(id, token).forLibrary()); errors.Is(err, shardline.ErrClaimLost) {
			outcome = "lost"
		} else if err != nil {
			return err
		}
		if _, err := fmt.Fprintln(report, outcome, id, token); err != nil {
			return err
		}
	}
}

func (r *Run) workerCommand(language string, args ...string) *exec.Cmd {
	return r.command(r.Workers[language], args...)
}

// command returns a process that finds the cluster through its environment.
func (r *Run) command(command []string, args ...string) *exec.Cmd {
	worker := exec.Command(command[0], slices.Concat(command[1:], args)...)
	worker.Env = append(os.Environ(), "SHARDLINE_ADDR="+strings.Join(r.Addrs, ","))
	if r.Credentials != "" {
		worker.Env = append(worker.Env, "SHARDLINE_CREDENTIALS="+r.Credentials)
	}
	if len(r.Program) > 0 {
		worker.Env = append(worker.Env, "SHARDLINE_BIN="+r.Program[0])
	}
	return worker
}

// signalWorker signals a worker and its children, since the claims of Python's space.work are a child's. It returns those children.
func signalWorker(worker *os.Process, signal syscall.Signal) (children []string) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", worker.Pid)) // the pattern is valid
	for _, list := range lists {
		text, _ := os.ReadFile(list) // the thread may have ended
		children = append(children, strings.Fields(string(text))...)
	}
	if worker.Signal(signal) != nil {
		return nil
	}
	signalAll(children, signal)
	return children
}

func signalAll(pids []string, signal syscall.Signal) {
	for _, text := range pids {
		if pid, err := strconv.Atoi(text); err == nil {
			_ = syscall.Kill(pid, signal) // it may have ended
		}
	}
}

// abuseWorker runs a worker process, perhaps freezes it until it has lost its claim,
// and kills it.
func (c *campaign) abuseWorker(language string) {
	r := c.run
	worker := r.workerCommand(language, c.clients[0].space)
	var complaint bytes.Buffer
	worker.Stderr = &complaint
	report, err := worker.StdoutPipe()
	if err == nil {
		err = worker.Start()
	}
	if err != nil {
		c.Violate(verdict.Checked, "starting a worker: %v", err)
		return
	}
	go func() {
		defer signalWorker(worker.Process, syscall.SIGKILL)
		pause(r.loading, time.Second+rand.N(3*time.Second))
		if oneIn(2) {
			frozen := signalWorker(worker.Process, syscall.SIGSTOP)
			pause(r.loading, lease+rand.N(lease))
			signalWorker(worker.Process, syscall.SIGCONT)
			signalAll(frozen, syscall.SIGCONT) // A child whose worker was just exiting would keep its output open for ever.
			pause(r.loading, time.Second)
		}
	}()
	for lines := bufio.NewScanner(report); lines.Scan(); {
		var outcome string
		var id, token int64
		if _, err := fmt.Sscan(lines.Text(), &outcome, &id, &token); err != nil {
			c.Violate(verdict.Checked, "a %s worker printed %q", language, lines.Text())
		} else if outcome == "finished" {
			c.Add("jobs done by "+language+" processes", 1)
			c.finished(id, token)
		} else {
			c.refused(id, token)
		}
	}
	if err := worker.Wait(); worker.ProcessState.Exited() {
		// It may meet a full disk or find no node. The account of its jobs holds anyway.
		c.Logf("a %s worker ended with %v: %s", language, err, lastLine(complaint.String()))
		if !libraryError.Match(complaint.Bytes()) {
			c.Violate(verdict.NoCrash, "a %s worker crashed: %s", language, &complaint)
		}
	}
	c.Add("worker processes ended", 1)
}

// libraryError finds one that a Go or Python worker has ended with.
var libraryError = regexp.MustCompile(`(?m)^(Error: |shardline\.errors\.)`)

//go:embed worker.py
var pythonWorker string

// PythonWorker returns the command that runs Work's twin with this interpreter.
func PythonWorker(python string) []string { return []string{python, "-c", pythonWorker} }

func lastLine(text string) string {
	text = strings.TrimSpace(text)
	return text[strings.LastIndexByte(text, '\n')+1:]
}
