package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/loop"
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
	var retry retryAfterFinder
	stderr, err := process.NewErrorOutput(io.MultiWriter(&retry, w.Log))
	if err != nil {
		return nil, loop.Abort(err)
	}
	cmd, scratch := w.command(ctx, slot, arguments)
	defer process.RemoveScratch(scratch)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(cmd.Env, fmt.Sprint("SHARDLINE_FAILURES=", job.Failures), ClaimVariable+"="+job.Handle().String()), writer, stderr.Pipe
	cmd.Env = append(cmd.Env, spaceVariable+job.Terms.SpaceName)
	stdout, outputEnded := &cappedOutput{pipe: reader, stop: cancel, log: stderr}, make(chan struct{})
	s := &w.slots[slot]
	s.running.begin(working, stdout)
	defer s.running.end()
	state, err := w.resumeProgram(working, cmd, scratch)
	if err != nil {
		_ = stderr.Pipe.Close()
		return nil, err
	}
	defer state.close()
	started, itsWitness, err := w.startProgram(cmd, stderr, process.Stopping{Grace: s.running.killGrace, Around: state.aroundSignal, HearsOrphans: w.restarts != nil})
	switch _ = writer.Close(); {
	case errors.Is(err, syscall.E2BIG):
		return nil, errors.New("its fields are too long to be a program's arguments")
	case err != nil:
		return nil, loop.Abort(err)
	}
	stdout.program.Store(int64(cmd.Process.Pid))
	go func() {
		defer close(outputEnded)
		stdout.collect()
	}()
	isRunning := func() bool {
		return !started.HasExited() || w.Background == WaitForBackground && !isClosed(outputEnded)
	}
	stopPolling := state.poll(func() bool { return isRunning() && itsWitness.HasSeenNothing() })
	wasNoticed := w.signalAtNotice(started)
	if w.TimeLimit > 0 { // a burst of starts can take seconds, which are not the program's
		limit := w.clock.countDown(w.TimeLimit)
		go func() {
			if !limit.await(ctx) || !isRunning() {
				return
			}
			if loop.InquireBeforeStop(working); isRunning() {
				cancel(timeLimit(w.TimeLimit))
			}
		}()
	}
	err = cmd.Wait()
	hasBackground := err == nil && !w.awaitOutput(ctx, outputEnded)
	stopPolling()
	stdout.close()
	<-outputEnded
	outsideStop := itsWitness.Dismiss()
	// A program that traps a signal may exit with any code, so what it printed counts only if nobody has stopped it.
	stop := context.Cause(ctx)
	if wasNoticed() && stop == nil {
		stop = errNoticed
	}
	if stop == nil {
		s.inLoop.Load().Defer()
	}
	if err != nil || stop != nil || outsideStop != "" || hasBackground {
		w.endCutShort(state, started, cmd.ProcessState, runEnd{stop != nil, outsideStop != "", hasBackground, loop.HasMetTrouble(working)})
	} else {
		started.End(false)
	}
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
		s.inLoop.Load().NoteUsage(usageOf(cmd.ProcessState, tail))
	}
	if _, isInterrupted := errors.AsType[loop.Interruption](err); isInterrupted {
		w.logf(job.Tuple, "nothing is stored: %v", err)
		return nil, err
	}
	if errors.Is(err, errNoticed) {
		return nil, loop.Excuse(err)
	}
	if isTryLater(err) {
		return nil, retry.later()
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
