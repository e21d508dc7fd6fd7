package loop

import (
	"context"
	"errors"
	"runtime"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/client/progress"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// Package progress sends the states that jobs save. The loop tells it when a run began, and when the worker has notice.

// ErrSavedAtNotice is the cause with which a handler's context ends once a state that it saved during the grace
// is stored, or cannot be stored in time. The rest of the grace would be lost work, so the job goes back at no cost. So does a job whose worker is no longer needed.
var ErrSavedAtNotice = errors.New("the worker is about to leave, and the job has saved its progress")

var errHandedOn = errors.New("the job is far behind and has saved its progress, so another worker goes on with it")

// ErrBatchSaves refuses a save in a batch.
var ErrBatchSaves = errcode.New(errcode.Invalid, "a job in a batch cannot save its progress; run such jobs one at a time")

// ProgressOf returns the saves of the job that a [Handler] was given ctx for. Any goroutine may use them until the handler returns.
// The loop then sends the newest state before it hands the job back or fails it.
func ProgressOf(ctx context.Context) (*progress.Run, error) {
	h := handlingOf(ctx)
	switch {
	case h == nil:
		return nil, errcode.New(errcode.Invalid, "only a job's handler can save its progress")
	case h.loop.Batches.Size > 0:
		return nil, ErrBatchSaves
	}
	if run := h.progress.Load(); run != nil {
		return run, nil
	}
	start := progress.Start{At: time.Now().Add(h.started - clock()), Notice: h.loop.noticed.Done(), Part: h.partAfterSave}
	start.SignalGrace, start.Unstopped, start.Deadline = h.loop.SignalGrace, h.loop.unstopped, h.loop.deadlineOfState
	start.Meter = h.loop.meter.NewSaves(h.claim.Saved != nil)
	start.IsSpare, start.HandOn = &h.loop.departure.hasBegun, func() { h.stopAfterSave(errHandedOn) }
	run := h.claim.Progress(start)
	h.progress.Store(run)
	return run, nil
}

// A machine outlives its grace by some time, in which states are stored and jobs go back. A large state
// that has to wait for its turn may use lateSaves of that, or stoppedSaves from when it was made if the grace was over then.
const lateSaves, stoppedSaves = 5 * time.Second, 10 * time.Second

// deadlineOfState returns the zero time unless the worker has notice, and its grace is limited.
func (l *loop) deadlineOfState(made time.Time) time.Time {
	var end *time.Time
	if l.GraceEnd != nil {
		end = l.GraceEnd()
	}
	if at := l.noticedAt.Load(); end == nil && at != nil && l.Grace > 0 {
		end = new(at.Add(l.Grace))
	}
	switch {
	case end == nil:
		return time.Time{}
	case made.After(*end):
		return made.Add(stoppedSaves)
	default:
		return end.Add(lateSaves)
	}
}

// SinceRequest returns how long ago the claim of a [Handler]'s job was asked for. Its state is no older than that.
func SinceRequest(ctx context.Context) time.Duration {
	return clock() - handlingOf(ctx).claim.FirstRequested
}

// IsSecondCopy reports whether another worker had a [Handler]'s job when its claim was made.
func IsSecondCopy(ctx context.Context) bool { return handlingOf(ctx).claim.IsSecondCopy }

// HoldsUpHandler reports whether its caller runs on a handler's own goroutine, so that a wait of its is lost to the job.
// Jobs also wait for their saves on other goroutines, and work on meanwhile. Only the stack tells those apart.
func HoldsUpHandler() bool {
	var callers [256]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers[:])])
	for {
		frame, more := frames.Next()
		if isHandler := strings.HasSuffix(frame.Function, "/loop.(*loop).callHandler"); isHandler || !more {
			return isHandler
		}
	}
}

// NoticeOf returns a channel that is closed once the worker of a handler's context has notice, or is stopped. It is nil for other contexts.
func NoticeOf(ctx context.Context) <-chan struct{} {
	if h := handlingOf(ctx); h != nil {
		return h.loop.noticed.Done()
	}
	return nil
}

func (h *handling) part() { h.stopAfterSave(ErrSavedAtNotice) }

// stopAfterSave stops the run as the loss of its claim would, unless its handler has returned.
func (h *handling) stopAfterSave(cause error) {
	if h.claims.CompareAndSwap(1, 0) {
		h.stop(cause)
	}
}
