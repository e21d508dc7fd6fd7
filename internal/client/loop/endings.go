package loop

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/health"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// These are the ways in which a slot ends a job's claim by a request of its own, and reports that.

// finish stores a job's effects, and keeps them while the cluster cannot. It may claim the slot's next job.
func (l *loop) finish(claim *claimed.Job, effects claimed.Effects, claimNext bool) (next *claimed.Job, err error) {
	if claim.Terms.Lease.Shared != processIsShared() { // another loop has started or ended
		terms := *claim.Terms
		terms.Lease = l.nextLease()
		claim = &claimed.Job{Tuple: claim.Tuple, Lent: claim.Lent, Failures: claim.Failures, ID: claim.ID, Terms: &terms}
	}
	var unknown error
	for tries := 0; ; tries++ {
		sentAt := clock()
		if claimNext && l.claiming.Err() == nil {
			next, err = claim.FinishAndClaimUnread(l.ending, effects, false)
		} else {
			_, err = claim.Finish(l.ending, &wire.Request{Op: wire.OpFinish}, effects)
		}
		if errcode.Is(err, errcode.OutcomeUnknown) {
			unknown = err
		}
		// A stopped loop still waits out an overload, which is brief.
		patience := l.working
		if errcode.Is(err, errcode.Overloaded) {
			patience = l.ending
		}
		if !l.passing(err) || patience.Err() != nil {
			if next != nil {
				claims := []claimed.Job{*next}
				l.receive(claims, sentAt)
				next = &claims[0]
			}
			return next, afterEarlierTry(err, unknown)
		}
		if heldUp := err; tries == 0 {
			// The observer's own calls may wait for this very finish.
			l.background.Go(func() { l.report(claim, JobHeldUp, heldUp) })
		}
		pace.Sleep(patience, retryPause)
	}
}

// afterEarlierTry adds to the error of a finish whose claim is gone that an earlier try of it may be the cause.
func afterEarlierTry(err, earlier error) error {
	if earlier != nil && claimIsGone(err) && errcode.Is(earlier, errcode.OutcomeUnknown) {
		return errors.Join(err, earlier)
	}
	return err
}

// conclude accounts for a job whose finish returned err.
func (l *loop) conclude(claim *claimed.Job, run jobRun, err error) (health.Verdict, error) {
	if isRefused := err != nil && reactionTo(err) == failsJob; isRefused != l.resultsRefused.Load() {
		l.resultsRefused.Store(isRefused)
	}
	if err != nil {
		return l.blame(claim, run, err, "its results were refused")
	}
	if !run.isNoted {
		l.noteSuccess(claim, &run)
	}
	if !l.resultsStored.Load() {
		l.resultsStored.Store(true)
	}
	l.meter.Book(&claim.Run, bill.Finished)
	return health.Verdict{}, l.ended(claim, JobFinished, nil, nil)
}

func (l *loop) noteSuccess(claim *claimed.Job, run *jobRun) {
	run.isNoted = true
	l.health.Finished(health.Success{
		Job: func() uint64 { return HashJob(claim.Tuple) }, IsRetry: claim.Failures > 0, Streak: claim.Streak, Started: run.started, Took: run.took,
	})
}

// blame ends a claim after a request for its job returned err. That is a failure only if the request was bad.
func (l *loop) blame(claim *claimed.Job, run jobRun, err error, what string) (health.Verdict, error) {
	if reactionTo(err) == failsJob {
		return l.charge(claim, run, fmt.Errorf("%s: %w", what, err))
	}
	return health.Verdict{}, l.giveUp(claim, err)
}

// giveUp ends a claim that cause kept from starting or finishing, through no fault of its
// job. It returns cause if the loop cannot go on.
func (l *loop) giveUp(claim *claimed.Job, cause error) error {
	if claimIsGone(cause) {
		return l.ended(claim, JobLost, nil, cause)
	}
	// A live connection would hold the job forever. If a finish did take effect, this is refused.
	releaseErr := l.insistOnRelease(claim)
	l.letGo(claim, releaseErr)
	switch {
	case releaseErr == nil:
		l.report(claim, JobReleased, nil)
	case !claimIsGone(releaseErr):
		return cmp.Or(l.ifLasting(cause), releaseErr)
	case errcode.Is(cause, errcode.OutcomeUnknown): // the job may be finished
		return cause
	default:
		l.report(claim, JobLost, releaseErr)
	}
	return l.ifLasting(cause)
}

// ifLasting returns the error of a request, unless it will pass or only says that the loop has stopped waiting.
func (l *loop) ifLasting(err error) error {
	if errors.Is(err, errNoTurn) || l.passing(err) {
		return nil
	}
	return err
}

func (l *loop) release(claim *claimed.Job, cause error) error {
	return l.ended(claim, JobReleased, cause, l.insistOnRelease(claim))
}

// releaseOnStop hands back a job that the loop's stop has cut short.
// One with a state goes to the front of its bag, or the cluster would keep a state for nearly every job of a long campaign.
func (l *loop) releaseOnStop(claim *claimed.Job) error {
	if claim.HasState() {
		claim.Flush(l.ending)
		l.report(claim, JobReleased, nil)
		return l.returnUnstarted(claim)
	}
	if l.ahead == nil {
		return l.release(claim, nil)
	}
	l.ahead.release(claim)
	return nil
}

func (l *loop) insistOnRelease(claim *claimed.Job) error {
	return l.insist(l.ending, func() error {
		_, err := claim.Call(l.ending, &wire.Request{Op: wire.OpRelease})
		return err
	})
}

// interrupt releases a job that met the loop's deadline. It may do so every time, so its shard counts how often.
func (l *loop) interrupt(claim *claimed.Job, cause error) error {
	var reply wire.Reply
	err := l.insist(l.ending, func() (err error) {
		reply, err = claim.Call(l.ending, &wire.Request{Op: wire.OpRelease, Interrupted: true, Error: claimed.FitError(describeFailure(cause))})
		return err
	})
	if reply.Changed {
		return l.ended(claim, JobParked, cause, err)
	}
	return l.ended(claim, JobReleased, nil, err)
}

func (l *loop) fail(claim *claimed.Job, cause error, delay time.Duration) error {
	var parked bool
	isTooLarge := errcode.Is(cause, errcode.TooLarge) // Every try would be.
	if isTooLarge {
		cause = withAdviceOnSize(cause)
	}
	err := l.insist(l.ending, func() error {
		reply, err := claim.Call(l.ending, &wire.Request{Op: wire.OpFail, Park: isTooLarge, Error: claimed.FitError(describeFailure(cause)), DelayMillis: delayMillis(delay)})
		parked = reply.Changed
		return err
	})
	if parked {
		return l.ended(claim, JobParked, cause, err)
	}
	return l.ended(claim, JobFailed, cause, err)
}

// ended reports a job whose claim was ended by a call that returned callErr.
func (l *loop) ended(claim *claimed.Job, outcome Outcome, cause, callErr error) error {
	l.letGo(claim, callErr)
	switch {
	case claimIsGone(callErr):
		l.report(claim, JobLost, callErr)
	case callErr != nil:
		return callErr
	default:
		l.report(claim, outcome, cause)
	}
	return nil
}

// letGo stops counting a claim whose last call returned callErr. If that may have left it
// standing, the client releases it when it can, since its connection may outlive the loop.
func (l *loop) letGo(claim *claimed.Job, callErr error) {
	l.hold(-1)
	l.bookLoss(claim, callErr)
	claim.EndProgress()
	if callErr != nil && errcode.Is(callErr, errcode.NoSpace) {
		l.lostToEmptying.Store(true)
	}
	if callErr != nil && !claimIsGone(callErr) {
		claim.Terms.Session.Abandon(claim.Terms.Space, []wire.ClaimID{claim.ID})
	}
}

func (l *loop) report(claim *claimed.Job, outcome Outcome, cause error) {
	l.recordApart(claim, outcome, cause)
	if l.Observe != nil {
		l.enterCallback()
		defer l.leaveCallback()
		job := claim.Tuple
		if claim.Lent != nil && reflect.DeepEqual(claim.Lent, job) { // An observer may tell the runs of equal jobs apart by their memory.
			job = claim.Lent
		}
		l.Observe(Report{job, claim.Failures, outcome, cause, l.space.Name, claim.IsSecondCopy})
	}
}
