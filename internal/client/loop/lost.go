package loop

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/gate"
	"github.com/shardline/shardline/internal/client/health"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// A run that has lost its claim can store nothing, so it is stopped as a time limit would stop it: its handler's context ends.
// The session says when that is; see session/losses.go. A batch is stopped once it has lost all its claims.
// The loop still releases the claim, and the refusal says what became of it. See journal/workers/stopping-lost-runs.md.

// lostError is the cause of such a context's end, and replaces the error with which its handler returns.
type lostError struct{ error }

func (e lostError) Unwrap() error { return e.error }

var errLost = lostError{errcode.New(errcode.ClaimLost, "the job's claim has run out or was taken back, so its run was stopped")}

// A shard counts a try for a claim that reaches its maximum age, even if the job's machine hangs. So the loop stops such a run
// itself and judges it as a failure, and the claim lasts ageMargin longer than that age and the signal grace.
const (
	ageMargin = 3 * time.Second
	// This much of the margin is for the inquiry and for the handler's return. A run that is not over by then is judged without it.
	returnMargin = gate.InquiryWait + 250*time.Millisecond
)

// errTooOld replaces all that the handler of such a run returns.
var errTooOld error = tooOldError{}

type tooOldError struct{}

func (tooOldError) Error() string { return "the job took too long, and was stopped at its maximum age" }

func (tooOldError) Unwrap() error { return context.DeadlineExceeded }

func wasStoppedForLoss(err error) bool {
	_, isLost := errors.AsType[lostError](err)
	return isLost
}

// beginRun returns the context for a handler that is to run these jobs. A slot's runs share one until that ends,
// so that a job costs no lock of the loop's.
func (s *Slot) beginRun(first *claimed.Job, others []*claimed.Job, started time.Duration) *handling {
	if s.running == nil {
		s.running, s.stopRun = context.WithCancelCause(s.loop.working)
	}
	h := &handling{Context: s.running, stop: s.stopRun, loop: s.loop, claim: first, slot: s, started: started}
	h.claims.Store(int32(1 + len(others)))
	if !first.Terms.Lease.Detached { // No connection holds such a claim.
		first.Terms.Session.WatchClaim(first.ID, h)
		for _, job := range others {
			job.Terms.Session.WatchClaim(job.ID, h)
		}
	}
	if s.loop.ageLimit > 0 {
		claim := *first // A handler may change the original at any time.
		tooOldAt := first.Received + s.loop.ageLimit
		h.aging = time.AfterFunc(tooOldAt-clock(), func() {
			if h.inquire(); h.claims.CompareAndSwap(1, tooOld) {
				h.stop(errLost)
				time.AfterFunc(tooOldAt+s.loop.SignalGrace+returnMargin-clock(), func() { h.judgeIfStuck(&claim) })
			}
		})
	}
	return h
}

// earlyVerdict is that on a run whose handler had not returned in time. It replaces all that the handler returns.
type earlyVerdict struct {
	// The others are set when done is closed.
	done    chan struct{}
	verdict health.Verdict
	fault   error
}

func (*earlyVerdict) Error() string { return errTooOld.Error() }

// judgeIfStuck ends the claim of a run that is too old and cannot be interrupted, before its shard counts a try.
func (h *handling) judgeIfStuck(claim *claimed.Job) {
	l, early := h.loop, &earlyVerdict{done: make(chan struct{})}
	if !h.early.CompareAndSwap(nil, early) {
		return
	}
	defer close(early.done)
	run := jobRun{started: h.started, took: clock() - h.started}
	h.endMeter(claim)
	(&Slot{loop: l}).noteTry(run, claim)
	early.verdict, early.fault = l.handlerFailed(claim, h.slot.Index, run, h.excuseIfTroubled(errTooOld))
}

// awaitEarlyVerdict follows the return of a handler that was too old. If it returns nil, there will be none.
func (h *handling) awaitEarlyVerdict() *earlyVerdict {
	early := h.early.Swap(new(earlyVerdict))
	if early != nil {
		<-early.done
	}
	return early
}

// endMeter gives a claim the times of its run.
func (h *handling) endMeter(claim *claimed.Job) {
	claim.Run = h.loop.meter.End(h.started, clock())
	if run := h.progress.Load(); run != nil {
		claim.Run.Saves = run.Meter()
	}
}

// tooOld stands for the claims of a run that was stopped at its maximum age. The claim's end takes it lower.
const tooOld = -1

// ClaimEnded is for the session.
func (h *handling) ClaimEnded() {
	if h.claims.Add(-1) == 0 {
		h.stop(errLost)
	}
}

// end follows the handler's return, and reports whether the run was stopped by then, and whether for its age. Later ends stop nothing.
func (h *handling) end() (wasStopped, isTooOld bool) {
	if h.aging != nil {
		h.aging.Stop()
	}
	claims := h.claims.Swap(math.MaxInt32)
	if claims <= 0 {
		h.slot.running = nil
	}
	return claims <= 0, claims <= tooOld
}
