package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/client/gate"
	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/client/progress"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/worker/process"
	"github.com/shardline/shardline/internal/tools/worker/restart"
	"github.com/shardline/shardline/internal/tools/worker/savefile"
)

// This file passes the saves of programs and children to the loop, and gives a resumed job its state.

// savedVariable has the path of a job's last save.
const savedVariable = "SHARDLINE_SAVED="

const (
	// savingKillGrace takes the place of [process.KillGrace] for a job that saves, since it may write its state on SIGTERM.
	savingKillGrace = 10 * time.Second
	// queuePoll is how often a save looks whether its slot has caught up with a child that runs ahead.
	queuePoll = time.Millisecond
)

var (
	errNotRunning = errcode.New(errcode.ClaimLost, "this job is no longer running in this slot, so its state was not saved")
	// Only the run that finishes stores results. One that resumed after this save would never print these.
	errHasPrinted = errcode.New(errcode.Invalid, "the job has already printed results, which a run that resumed from here would lack; "+
		"keep results in the state and print them at the end, and send logs to the error output")
	errHasFilter = errcode.New(errcode.Invalid, "the job prints through a filter, whose buffer may hold results that a run which resumed from here would lack; "+
		"write to a file that is part of the state, and filter that at the end")
)

// withoutSaved drops the variable that a worker has inherited if it runs within a job.
func withoutSaved(env []string) []string {
	return slices.DeleteFunc(slices.Clone(env), func(entry string) bool { return strings.HasPrefix(entry, savedVariable) })
}

// running is what a slot's handler is doing. It is safe for concurrent use.
type running struct {
	mu sync.Mutex
	// handling is nil between jobs, and output for a persistent child.
	handling context.Context
	output   *cappedOutput
	// saves is set once the job has shown that it saves.
	saves bool
	// file is the job's restart file, or nil.
	file *restart.File
}

func (r *running) begin(handling context.Context, output *cappedOutput) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.handling, r.output, r.saves, r.file = handling, output, false, nil
}

func (r *running) end() { r.begin(nil, nil) } //nolint:staticcheck // No job is running.

// permit lets a run save one state.
type permit struct {
	*progress.Run
	// largest is the size above which the state cannot be the work of a pipe's reader, which is then taken for a filter.
	largest int64
}

// copy reads the state.
func (p permit) copy(source io.Reader) (progress.State, error) {
	if p.largest < math.MaxInt64 { // A restart file that is refused is offered again and again.
		source = io.LimitReader(source, p.largest+1)
	}
	state, err := progress.Copy(source)
	if err == nil && state.Size() > p.largest {
		state.Discard()
		return progress.State{}, errHasFilter
	}
	return state, err
}

// progressOf returns the saves of the job with this claim, if that may save now.
func (r *running) progressOf(claim string) (permit, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.handling == nil {
		return permit{}, errNotRunning
	}
	switch job, _ := loop.JobOf(r.handling); {
	case loop.IsBatch(r.handling):
		return permit{}, loop.ErrBatchSaves
	case job.Handle().String() != claim:
		return permit{}, errNotRunning
	case r.output != nil && r.output.hasPrinted():
		return permit{}, errHasPrinted
	}
	largest := int64(math.MaxInt64)
	if r.output != nil {
		largest = r.output.largestState()
	}
	if largest < 0 {
		return permit{}, errHasFilter
	}
	r.saves = true
	run, err := loop.ProgressOf(r.handling)
	return permit{run, largest}, err
}

func (r *running) follow(file *restart.File) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.file = file
}

// flush waits until the cluster has answered all that the job with this claim has saved so far.
func (r *running) flush(ctx context.Context, claim string) {
	r.mu.Lock()
	handling, file := r.handling, r.file
	r.mu.Unlock()
	if handling == nil {
		return
	}
	if job, _ := loop.JobOf(handling); job.Handle().String() == claim {
		if file != nil {
			file.AwaitCapture(ctx)
		}
		defer loop.NoteWait(handling)()
		job.FlushForPut(ctx)
	}
}

// killGrace is the time from SIGTERM to SIGKILL.
func (r *running) killGrace() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.handling != nil {
		if job, _ := loop.JobOf(r.handling); r.saves || job.Saved != nil {
			return savingKillGrace
		}
	}
	return process.KillGrace
}

// save answers a job's save at the gate.
func (w *worker) save(ctx context.Context, save gate.Save) error {
	if save.Slot >= len(w.slots) {
		return errNotRunning
	}
	if save.State == nil {
		w.slots[save.Slot].running.flush(ctx, save.Claim)
		return nil
	}
	run, err := w.slots[save.Slot].awaitProgress(ctx, save.Claim)
	if err != nil {
		return err
	}
	state, err := run.copy(save.State)
	if save.Hold || !w.Persistent {
		state = state.Held()
	}
	switch {
	case err != nil:
		return err
	case save.Wait:
		defer run.NotePause(time.Now())
		defer w.slots[save.Slot].inLoop.Load().NoteWait()()
		return run.SaveAndWait(ctx, state)
	default:
		return run.Save(state)
	}
}

// awaitProgress allows for a child that has started a queued job before the loop has called the handler for it.
func (s *slot) awaitProgress(ctx context.Context, claim string) (permit, error) {
	for {
		c := s.child.Load()
		mayFollow := c != nil && c.hasQueue()
		if run, err := s.running.progressOf(claim); !errcode.Is(err, errcode.ClaimLost) || !mayFollow || !pace.Sleep(ctx, queuePoll) {
			return run, err
		}
	}
}

// restoreApart writes the state of a handler's job into a new folder, which the caller removes. It returns the state's path too.
func (w *worker) restoreApart(handling context.Context) (folder, path string, err error) {
	if folder, err = w.guard.NewScratch(); err != nil {
		return folder, "", noRoomForState(err)
	}
	path = filepath.Join(folder, "saved")
	path, err = restore(handling, path, path, nil)
	return folder, path, err
}

// restore is [savefile.Unpack] for the state of a handler's job. Its error is the handler's.
// The path is empty if the cluster has lost the state, and then neither the file nor anything in the folder is left.
// Unless keep is nil, it gets a copy of the state.
func restore(handling context.Context, file, folder string, keep func(progress.State)) (path string, err error) {
	run, err := loop.ProgressOf(handling)
	if err != nil {
		return "", err
	}
	// The program has not started, so it gets no grace.
	ctx, cancel := context.WithCancel(handling)
	defer cancel()
	go func() {
		select {
		case <-loop.NoticeOf(handling):
			cancel()
		case <-ctx.Done():
		}
	}()
	reader, writer := io.Pipe()
	var fetching sync.WaitGroup
	fetching.Go(func() { writer.CloseWithError(run.WriteSaved(ctx, writer)) })
	defer fetching.Wait()
	defer reader.Close()
	var source io.Reader = reader
	if keep != nil {
		var state progress.State
		if state, err = progress.Copy(reader); err == nil {
			source = state.Reader()
			keep(state)
		}
	}
	if err == nil {
		path, err = savefile.Unpack(source, file, folder)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, source) // The state is known to be whole only at its end.
	}
	switch {
	case err == nil:
		return path, nil
	case handling.Err() != nil:
		return "", context.Cause(handling)
	case ctx.Err() != nil:
		return "", loop.ErrNotStarted
	case errors.Is(err, progress.ErrStateLost):
		return "", errors.Join(os.RemoveAll(file), os.RemoveAll(folder), os.Mkdir(folder, 0o700))
	case errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT):
		return "", noRoomForState(err)
	default:
		return "", fmt.Errorf("fetching its saved state: %w", err)
	}
}

// noRoomForState ends the worker. A failed try would bring the job nearer to losing its state, through no fault of its own.
func noRoomForState(err error) error {
	return loop.Abort(fmt.Errorf("%w: a job's saved state cannot be written; set TMPDIR to a folder with room: %w", loop.ErrWorkerBroken, err))
}
