package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/health"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

const (
	// killGrace is the time from SIGTERM to SIGKILL.
	killGrace = 2 * time.Second
	// drainWait is how long the last error output may take to arrive while a daemon keeps the pipe open.
	drainWait = 250 * time.Millisecond
)

// jobFailure is why a program failed, with the end of its error output.
type jobFailure struct {
	cause  error
	stderr []byte
}

// timeLimit is the cause of a program that was stopped for taking too long.
type timeLimit time.Duration

func (t timeLimit) Error() string {
	return fmt.Sprintf("it ran past the time limit of %v", time.Duration(t))
}

// Is tells the loop that the program timed out, which says less about a machine than a crash does.
func (f *jobFailure) Is(target error) bool {
	_, timedOut := errors.AsType[timeLimit](f.cause)
	return timedOut && target == context.DeadlineExceeded
}

// As passes on only whether the failure came too soon, since a cause's code would say something false about the loop.
func (f *jobFailure) As(target any) bool {
	tooSoon, asked := target.(*health.TooSoon)
	return asked && errors.As(f.cause, tooSoon)
}

func (f *jobFailure) Error() string {
	return strings.TrimSpace(strings.ToValidUTF8(f.cause.Error()+"\n"+string(f.stderr), ""))
}

// run runs the program on one job, in a session that does not outlive it, and returns its results.
func (w *worker) run(working context.Context, job shardline.Tuple) (results []shardline.Tuple, err error) {
	ctx, cancel := context.WithCancelCause(working)
	defer cancel(nil)
	claim, fields := shardline.ClaimOf(ctx), fieldsOf(job)
	for _, read := range claim.Reads {
		fields = append(fields, fieldsOf(read)...)
	}
	arguments, err := arguments(fields)
	if err != nil {
		return nil, err
	}
	stderr, err := newErrorOutput(w.Log)
	if err != nil {
		return nil, shardline.Abort(err)
	}
	stdout := &cappedOutput{stop: cancel}
	cmd := exec.CommandContext(ctx, w.path, slices.Concat(w.Command[1:], arguments)...)
	cmd.Args[0] = w.Command[0]
	cmd.Env = append(slices.Clip(w.Env),
		fmt.Sprint("SHARDLINE_SLOT=", shardline.SlotOf(ctx)), fmt.Sprint("SHARDLINE_FAILURES=", claim.Failures))
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr, cmd.WaitDelay = stdout, stderr.pipe, processAttributes(), killGrace
	terminate := sync.OnceValue(func() (killAt time.Time) {
		if signalSessions(map[int]bool{cmd.Process.Pid: true}, syscall.SIGTERM) == 0 {
			_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) // it may have ended
		}
		return time.Now().Add(killGrace)
	})
	cmd.Cancel = func() error { terminate(); return nil }
	awaitLateStop := w.stops.begin()
	witness, isWitnessed := new(witness), affordsWitnesses(w.Slots, openFileLimit())
	if isWitnessed {
		witness, err = startWitnessed(cmd, w.guard.start)
	} else {
		err = w.guard.start(cmd)
	}
	defer witness.stop()
	_ = stderr.pipe.Close() // the program has its own copy
	if err != nil && cmd.Process != nil {
		w.guard.tell(-cmd.Process.Pid, "")
	}
	switch {
	case errors.Is(err, syscall.E2BIG):
		return nil, errors.New("its fields are too long to be a program's arguments")
	case errors.Is(err, syscall.ENOEXEC):
		return nil, shardline.Abort(fmt.Errorf("%w; a script starts with a line such as #!/bin/sh", err))
	case err != nil:
		return nil, shardline.Abort(err)
	}
	if w.TimeLimit > 0 { // a burst of starts can take seconds, which are not the program's
		timer := time.AfterFunc(w.TimeLimit, func() { cancel(timeLimit(w.TimeLimit)) })
		defer timer.Stop()
	}
	err = cmd.Wait()
	// A program that traps the signal may exit with any code, so what it printed counts only if nobody has stopped it.
	stop := context.Cause(ctx)
	if stop == nil {
		awaitLateStop(working, func() bool { return !isWitnessed || stoppedBySignal(cmd) || witness.hasDied() })
		stop = context.Cause(working)
	}
	if err != nil || stop != nil { // the next try must not meet this one's processes
		awaitSession(cmd.Process.Pid, terminate())
		killSessions(map[int]bool{cmd.Process.Pid: true})
	}
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // the group is usually empty by now
	w.guard.tell(-cmd.Process.Pid, "")
	switch {
	case stop != nil:
		err = stop
	case errors.Is(err, exec.ErrWaitDelay):
		err = errors.New("it ended while a process that it started could still print results; wait for that, or send its output to /dev/null")
	case err == nil:
		results, err = w.readOutput(fields[:len(job)], stdout.text, fields[len(job):]...)
	}
	tail := stderr.tail()
	if err != nil {
		return nil, &jobFailure{err, tail}
	}
	return results, nil
}

func stoppedBySignal(cmd *exec.Cmd) bool {
	code := cmd.ProcessState.ExitCode() // a shell adds 128 to the signal
	return code == -1 || code == 128+int(syscall.SIGTERM) || code == 128+int(syscall.SIGINT)
}

func arguments(job []tuple.Field) (arguments []string, err error) {
	for i, field := range job {
		text := notation.AppendPlain(nil, &field)
		if bytes.IndexByte(text, 0) >= 0 {
			return nil, fmt.Errorf("field %d holds a NUL, which an argument cannot", i)
		}
		arguments = append(arguments, string(text))
	}
	return arguments, nil
}

// cappedOutput stops a program that prints more than a finish could carry.
type cappedOutput struct {
	text       []byte
	overflowed bool
	stop       context.CancelCauseFunc
}

func (o *cappedOutput) Write(b []byte) (int, error) {
	o.overflowed = o.overflowed || len(o.text)+len(b) > limits.OutputBytes
	if o.overflowed {
		o.stop(fmt.Errorf("it printed more than the limit of %d bytes", limits.OutputBytes))
	} else {
		o.text = append(o.text, b...)
	}
	return len(b), nil
}

// errorOutput passes a program's error output on and keeps its end. It has its own pipe,
// because exec would wait for every process that inherits one, such as a daemon.
type errorOutput struct {
	pipe   *os.File // the end for the program
	log    io.Writer
	closed chan struct{}

	mu   sync.Mutex
	text []byte
}

func newErrorOutput(log io.Writer) (*errorOutput, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	o := &errorOutput{pipe: writer, log: log, closed: make(chan struct{})}
	go func() {
		defer close(o.closed)
		defer reader.Close()
		_, _ = io.Copy(o, reader) // error output is only for people to read
	}()
	return o, nil
}

func (o *errorOutput) Write(b []byte) (int, error) {
	o.mu.Lock()
	o.text = append(o.text, b...)
	o.text = slices.Delete(o.text, 0, max(0, len(o.text)-limits.ErrorBytes))
	o.mu.Unlock()
	_, _ = o.log.Write(b) // a full log must not fail the job
	return len(b), nil
}

// tail returns the end of the output of a program that has exited.
func (o *errorOutput) tail() []byte {
	select {
	case <-o.closed:
	case <-time.After(drainWait):
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.text)
}
