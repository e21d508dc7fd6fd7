package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

const (
	// killGrace is the time from SIGTERM to SIGKILL.
	killGrace = 2 * time.Second
	// signalSkew is how much later than its programs a worker may get a signal that a
	// scheduler sends to all of them.
	signalSkew = 250 * time.Millisecond
	causeBytes = 512
)

// jobFailure is an error of one job, not of the worker. It counts as a try.
type jobFailure struct {
	cause  string
	stderr []byte
}

// Error keeps as much of the end of the error output as a cluster stores.
func (f *jobFailure) Error() string {
	cause := f.cause[:min(len(f.cause), causeBytes)]
	tail := f.stderr[max(0, len(f.stderr)-(limits.ErrorBytes-len(cause)-1)):]
	return strings.TrimSpace(strings.ToValidUTF8(cause+"\n"+string(tail), ""))
}

// run runs the program on one job, in a process group that does not outlive it.
func (w *worker) run(working context.Context, claim *shardline.Claim, slot int) (effects shardline.Effects, err error) {
	ctx, cancel := context.WithCancelCause(working)
	defer cancel(nil)
	if w.TimeLimit > 0 {
		timer := time.AfterFunc(w.TimeLimit, func() { cancel(fmt.Errorf("it ran past the time limit of %v", w.TimeLimit)) })
		defer timer.Stop()
	}
	arguments, err := arguments(claim.Tuple)
	if err != nil {
		return effects, err
	}
	stdout, stderr := &cappedOutput{stop: cancel}, &outputTail{echo: w.Log}
	cmd := exec.CommandContext(ctx, w.Command[0], slices.Concat(w.Command[1:], arguments)...)
	cmd.Env = append(slices.Clip(w.Env), fmt.Sprint("SHARDLINE_SLOT=", slot), fmt.Sprint("SHARDLINE_FAILURES=", claim.Failures))
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr, cmd.WaitDelay = stdout, stderr, processAttributes(), killGrace
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	switch err := cmd.Start(); {
	case errors.Is(err, syscall.E2BIG):
		return effects, &jobFailure{cause: "its fields are too long to be a program's arguments"}
	case errors.Is(err, syscall.ENOEXEC):
		return effects, fmt.Errorf("%w; a script starts with a line such as #!/bin/sh", err)
	case err != nil:
		return effects, err
	}
	err = cmd.Wait()
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // the group is usually empty by now
	switch {
	case err != nil && ctx.Err() != nil, stdout.overflowed:
		err = context.Cause(ctx)
	case errors.Is(err, exec.ErrWaitDelay):
		err = errors.New("it ended while a process that it started still had its output open")
	case err == nil:
		effects, err = w.parse(stdout.text)
	case stoppedBySignal(cmd):
		select {
		case <-working.Done():
		case <-time.After(signalSkew):
		}
	}
	if err != nil {
		return effects, &jobFailure{err.Error(), stderr.text}
	}
	return effects, nil
}

func stoppedBySignal(cmd *exec.Cmd) bool {
	code := cmd.ProcessState.ExitCode() // a shell adds 128 to the signal
	return code == -1 || code == 128+int(syscall.SIGTERM) || code == 128+int(syscall.SIGINT)
}

func arguments(job shardline.Tuple) (arguments []string, err error) {
	encoded, err := tuple.Append(nil, job...)
	if err != nil {
		return nil, err
	}
	for i, field := range tuple.Fields(encoded, nil) {
		text := notation.AppendPlain(nil, &field)
		if bytes.IndexByte(text, 0) >= 0 {
			return nil, &jobFailure{cause: fmt.Sprintf("field %d holds a NUL, which an argument cannot", i)}
		}
		arguments = append(arguments, string(text))
	}
	return arguments, nil
}

// parse reads one tuple from each line that is not blank.
func (w *worker) parse(output []byte) (effects shardline.Effects, err error) {
	number := 0
	for line := range bytes.Lines(output) {
		if number++; len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		if err := w.Rules.Apply(&effects, bytes.TrimSpace(line)); err != nil {
			return effects, fmt.Errorf("line %d of its output: %w (messages belong on standard error)", number, err)
		}
	}
	return effects, nil
}

// cappedOutput stops a program that prints more than a finish could carry.
type cappedOutput struct {
	text       []byte
	overflowed bool
	stop       context.CancelCauseFunc
}

func (o *cappedOutput) Write(b []byte) (int, error) {
	if o.overflowed = o.overflowed || len(o.text)+len(b) > limits.OutputBytes; o.overflowed {
		o.stop(fmt.Errorf("it printed more than the limit of %d bytes", limits.OutputBytes))
	} else {
		o.text = append(o.text, b...)
	}
	return len(b), nil
}

// outputTail passes output on and keeps its end.
type outputTail struct {
	text []byte
	echo io.Writer
}

func (o *outputTail) Write(b []byte) (int, error) {
	_, _ = o.echo.Write(b) // a full log must not fail the job
	o.text = append(o.text, b...)
	o.text = slices.Delete(o.text, 0, max(0, len(o.text)-limits.ErrorBytes))
	return len(b), nil
}
