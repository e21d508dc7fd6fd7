package loop

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/health"
)

// This file has the verdict on a run that has ended without results: what it costs, and who runs the job next.
// The first row that fits decides.
//
//	The run                                   Costs                       The job goes
//	said "later"                              nothing                     back, after its delay
//	lost its claim                            nothing                     to whoever has it now
//	was stopped with its worker, or not run   nothing                     back, to the front if it has a state or has not run
//	met its caller's deadline or a signal     an interruption             back; its shard parks it if that keeps happening
//	aborted its worker                        nothing                     back, and the worker ends
//	met the cluster's trouble (trouble.go)    nothing                     back, and its slot rests
//	panicked in a worker that has done no job nothing, or an interruption to the back, and the worker ends (health/fatal.go)
//	failed in a process that may be broken    nothing                     to the front, for a new process
//	failed with results that say so           a try                       to a worker that has not had it, however long that takes
//	failed as a second copy                   what its shard decides      on with its first run
//	failed in a slot or a worker in doubt     nothing                     to the back, and the worker slows down or ends
//	failed otherwise                          a try, and at last parking  to the front after a delay, and preferably to another worker
//
// A run that reaches its maximum age has failed, even if its handler does not return (lost.go). Package health decides who is in doubt, and how long a retry is left to others.
// Python's `jobs` gives the same verdicts in the rows that it has, and both are held to testdata/scenarios/verdicts.json and testdata/vectors/loop_errors.json.

// handlerFailed ends the claim of a run whose handler has returned cause.
func (l *loop) handlerFailed(claim *claimed.Job, slot int, run jobRun, cause error) (verdict health.Verdict, err error) {
	_, aborted := errors.AsType[abortError](cause)
	_, interrupted := errors.AsType[Interruption](cause)
	switch early, isJudged := errors.AsType[*earlyVerdict](cause); {
	case isJudged:
		return early.verdict, early.fault
	case IsLater(cause):
		return l.sayLater(claim, cause)
	case claim.HasParted() && (wasStoppedForLoss(cause) || l.isChargeable(cause)):
		return verdict, l.releaseOnStop(claim)
	case wasStoppedForLoss(cause), l.isChargeable(cause) && l.wasTakenAway(claim, run):
		return verdict, l.release(claim, nil) // Its refusal says why.
	case l.isChargeable(cause):
		return l.chargeInSlot(claim, slot, run, cause)
	case errors.Is(cause, ErrNotStarted):
		return verdict, l.returnUnstarted(claim)
	case interrupted && run.deferring != nil && !l.outlastsGrace(run): // A job that is stopped with its worker never pays for that.
		return verdict, l.releaseOnStop(claim)
	case interrupted || errors.Is(l.working.Err(), context.DeadlineExceeded):
		return verdict, l.interrupt(claim, cause)
	case l.working.Err() != nil:
		return verdict, l.releaseOnStop(claim)
	case aborted:
		return verdict, cmp.Or(l.release(claim, nil), cause)
	default:
		return health.Verdict{Pause: retryPause}, l.release(claim, cause)
	}
}

// isChargeable reports whether a handler's error may be its job's fault.
func (l *loop) isChargeable(cause error) bool {
	_, aborted := errors.AsType[abortError](cause)
	_, excused := errors.AsType[excusedError](cause)
	_, interrupted := errors.AsType[Interruption](cause)
	return !aborted && !excused && !interrupted && !wasStoppedForLoss(cause) && !errors.Is(cause, ErrNotStarted) &&
		l.working.Err() == nil && !l.space.Session.IsShownTroubleBy(cause) && !IsLater(cause)
}

// chargeInSlot is charge, except that a failure costs nothing if its process or its slot seems to be at fault.
func (l *loop) chargeInSlot(claim *claimed.Job, slot int, run jobRun, cause error) (health.Verdict, error) {
	if unblamed, ok := errors.AsType[unblamedError](cause); ok {
		l.health.Spent(run.took)
		l.report(claim, JobReleased, unblamed.error)
		return health.Verdict{}, l.returnUnstarted(claim)
	}
	if _, ok := errors.AsType[elsewhereError](cause); ok {
		return health.Verdict{}, l.countTry(claim, run, cause, 0)
	}
	if claim.IsSecondCopy {
		return l.charge(claim, run, cause)
	}
	verdict, doubted := l.slotHealth.Failed(slot, run.took, HashJob(claim.Tuple))
	if !doubted {
		return l.charge(claim, run, cause)
	}
	if verdict.Broken {
		l.stopClaiming(fmt.Errorf("%w: its slot %d fails every job while its other slots succeed. The last failure: %s",
			ErrWorkerBroken, slot, cause.Error()))
	}
	verdict = l.health.FailedInSlot(l.noteFailure(claim, run, cause), verdict)
	return health.Verdict{Pause: verdict.Pause, KeepsBatch: !verdict.Broken}, l.passOver(claim, cause, verdict)
}

// charge ends the claim of a job that failed, at the cost that the worker's record calls for.
func (l *loop) charge(claim *claimed.Job, run jobRun, cause error) (health.Verdict, error) {
	if l.ahead != nil {
		l.ahead.update(func(time.Duration) { l.ahead.planner.Failed() })
	}
	if claim.IsSecondCopy { // The same few jobs are offered again and again, so their failures say nothing of this worker.
		return health.Verdict{Pause: retryPause}, l.failAfterGrace(claim, run, cause, 0)
	}
	failure := l.noteFailure(claim, run, cause)
	verdict := l.health.Failed(failure, l.census)
	if !verdict.CostsTry {
		return verdict, l.passOver(claim, cause, verdict)
	}
	return verdict, l.countTry(claim, run, cause, verdict.Delay)
}

// countTry fails a job, and delays its next try for at least this long.
func (l *loop) countTry(claim *claimed.Job, run jobRun, cause error, delay time.Duration) error {
	_, wouldStand := errors.AsType[elsewhereError](cause)
	l.health.Charged(health.Try{Job: HashJob(claim.Tuple), Failures: claim.Failures + 1, WouldStand: wouldStand})
	return l.failAfterGrace(claim, run, cause, l.delay(max(l.backOff(claim), delay)))
}

// endPanicked ends the claim of a job whose panic will end the loop. A worker that has done no job may be a broken one that is
// started again and again. Its job goes to the back of the bag, and its shard counts how often, once no other worker may do it.
func (l *loop) endPanicked(claim *claimed.Job, cause error) error {
	if l.hasSucceeded.Load() {
		return l.fail(claim, cause, 0)
	}
	fleet, census := l.survey(claim), l.censusWith(func(c *health.Census) bool { return c.Claimed > c.Own })
	waiters := uint64(0)
	if census != nil && census.Waiting == 0 {
		ctx, cancel := context.WithTimeout(l.working, censusWait)
		defer cancel()
		waiters = l.otherWaiters(ctx)
	}
	verdict := health.Fatal{
		Streak: claim.Streak, MarkAge: l.markAge(claim), New: claim.Failures == 0, Urgent: claim.Priority > 0,
		Held: clock() - claim.Arrived, Finished: fleet.Finished, Waiters: waiters,
	}.Judge(census)
	if !verdict.CostsTry {
		return l.passOver(claim, cause, verdict)
	}
	return l.interrupt(claim, cause)
}
