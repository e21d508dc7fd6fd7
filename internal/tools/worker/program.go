package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/worker/process"
)

// ClaimVariable has the ID of a program's claim, under which it puts large values.
const ClaimVariable = "SHARDLINE_CLAIM"

// runProgram is the handler that runs the program on one job, and turns its output into effects.
func (w *worker) runProgram(ctx context.Context, _ []any) (loop.Results, error) {
	job, _ := loop.JobOf(ctx)
	made, err := w.run(ctx)
	if err != nil {
		return nil, err
	}
	if len(w.Results.Shapes) == 0 {
		for _, warning := range w.shapes.Note(made) {
			w.logf(job.Tuple, "%s", warning)
		}
	}
	return w.finishOf(job, made, nil), nil
}

// run runs the program in a session that does not outlive it, and returns its results.
func (w *worker) run(working context.Context) (made []shardline.Tuple, err error) {
	ctx, cancel := context.WithCancelCause(working)
	defer cancel(nil)
	job, slot := loop.JobOf(ctx)
	fields := tuple.Fields(encode(job.Tuple), nil)
	for _, read := range job.Reads {
		fields = append(fields, tuple.Fields(encode(read), nil)...)
	}
	arguments, err := arguments(fields)
	if err != nil {
		return nil, err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, loop.Abort(err)
	}
	defer reader.Close()
	defer writer.Close()
	stderr, err := process.NewErrorOutput(w.Log)
	if err != nil {
		return nil, loop.Abort(err)
	}
	cmd, scratch := w.command(ctx, slot, arguments)
	defer process.RemoveScratch(scratch)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(cmd.Env, fmt.Sprint("SHARDLINE_FAILURES=", job.Failures), ClaimVariable+"="+job.Handle().String()), writer, stderr.Pipe
	cmd.Env = append(cmd.Env, spaceVariable+job.Terms.SpaceName)
	started, itsWitness, err := w.startProgram(cmd, stderr)
	switch _ = writer.Close(); {
	case errors.Is(err, syscall.E2BIG):
		return nil, errors.New("its fields are too long to be a program's arguments")
	case err != nil:
		return nil, loop.Abort(err)
	}
	stdout, outputEnded := &cappedOutput{stop: cancel}, make(chan struct{})
	go func() {
		defer close(outputEnded)
		_, _ = process.Copy(stdout, reader) // Only closing the pipe makes this fail.
	}()
	if w.TimeLimit > 0 { // a burst of starts can take seconds, which are not the program's
		limit := w.clock.countDown(w.TimeLimit)
		go func() {
			if limit.await(ctx) && (!started.HasExited() || w.Background == WaitForBackground && !isClosed(outputEnded)) {
				cancel(timeLimit(w.TimeLimit))
			}
		}()
	}
	err = cmd.Wait()
	hasBackground := err == nil && !w.awaitOutput(ctx, outputEnded)
	_ = reader.Close()
	<-outputEnded
	outsideStop := itsWitness.Dismiss()
	// A program that traps a signal may exit with any code, so what it printed counts only if nobody has stopped it.
	stop := context.Cause(ctx)
	if stop == nil {
		w.slots[slot].inLoop.Load().Defer()
	}
	started.End(err != nil || stop != nil || outsideStop != "" || hasBackground)
	switch {
	case stop != nil:
		err = stop
	case outsideStop != "" && err == nil:
		err = stoppedFromOutside(outsideStop)
	case hasBackground && w.Background == "":
		return nil, loop.Abort(ErrBackground)
	case err == nil:
		made, err = w.Results.Read(fields, stdout.text)
	}
	tail := stderr.Tail()
	if cmd.ProcessState != nil {
		w.slots[slot].inLoop.Load().NoteUsage(usageOf(cmd.ProcessState, tail))
	}
	if _, isInterrupted := errors.AsType[loop.Interruption](err); isInterrupted {
		w.logf(job.Tuple, "nothing is stored: %v", err)
		return nil, err
	}
	if err != nil {
		return nil, &jobFailure{err, tail}
	}
	return made, nil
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
		o.stop(errcode.New(errcode.TooLarge, "it printed more than the limit of %d bytes", limits.OutputBytes))
	} else {
		o.text = append(o.text, b...)
	}
	return len(b), nil
}
