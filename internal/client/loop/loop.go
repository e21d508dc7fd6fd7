// Package loop is the worker loop behind the Go library's Work and `shardline work`. It knows jobs and
// their effects only as the protocol does, so it needs a session and a handler, and nothing of the library.
//
// This file and chain.go have the slots that claim and run jobs, which endings.go ends. Working ahead is in ahead.go,
// settle.go, renewal.go, queue.go and visibility.go, batches in batch.go, and the wait for a late signal in grace.go.
// order.go says when a slot waits for its results, and lost.go stops a run that has lost its claim.
// What a failed run costs is in verdict.go, and other policy in suspects.go and done.go. Decisions that need
// neither a clock nor a connection are in packages supply, depth, losses, order and health, where the simulation can drive them.
package loop

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardline/shardline/internal/client/campaign"
	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/health"
	"github.com/shardline/shardline/internal/client/history"
	"github.com/shardline/shardline/internal/client/losses"
	"github.com/shardline/shardline/internal/client/meter"
	"github.com/shardline/shardline/internal/client/order"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

const (
	// retryPause follows a refusal that will pass.
	retryPause = time.Second
	// emptiedPause follows the news that the space was emptied.
	emptiedPause = 50 * time.Millisecond
	// stackBytes is how much of a panic's stack is kept with its job.
	stackBytes = 3000
)

// loop is one call of Run.
type loop struct {
	Config
	space  *Space
	jobs   *tuple.Pattern // the last stage
	health *health.Record
	// slotHealth judges a failure before health does.
	slotHealth *health.Slots
	crew       *crew
	room       sharedRoom
	spread     *losses.Spread
	// startLimit is how long after its arrival a job may start unchecked. Within a lease, it cannot have run out.
	startLimit time.Duration
	// patience is how long a job with a maximum age may wait for its turn, and then for its reads. It is 0 for other jobs.
	patience time.Duration
	// runLimit is the maximum age that the user has asked for, in a loop with batches.
	runLimit time.Duration
	// ageLimit is how long after its receipt a job's run is stopped, or 0; see lost.go.
	ageLimit time.Duration
	pool     batchPool
	// portion is nil unless the loop shares its slots with those of other spaces.
	portion *portion
	// ahead is nil if each slot claims and finishes by itself.
	ahead *pipeline
	// background has the goroutines that end claims beside the slots.
	background sync.WaitGroup
	// deferredRoom and asideRoom are what is left of deferredBytes and asideBytes.
	deferredRoom, asideRoom *semaphore.Weighted
	readPatterns            []*tuple.Pattern
	// company and idling are for a loop of one slot, to which idling belongs; see order.go.
	company company
	idling  order.Idling

	// The loop stops in three steps, each with a context. When claiming ends, the jobs in
	// hand go on. When working ends, their handlers are cancelled. When ending does, the
	// loop stops trying to end their claims.
	claiming, working, ending context.Context
	stopClaiming              context.CancelCauseFunc
	stopWorking               context.CancelFunc

	// starting ends when no further job may start, even if it is in hand.
	starting     context.Context
	stopStarting context.CancelFunc
	// unstopped is the caller's context. Unlike working, it outlasts an error of the loop's own.
	unstopped context.Context

	// noticed ends with the notice, or when working does.
	noticed    context.Context
	giveNotice context.CancelFunc
	noticedAt  atomic.Pointer[time.Time]
	departure  departure
	// vacated ends once no handler is running after the notice.
	vacated     context.Context
	noteVacated context.CancelFunc

	// unclaimed ends with the loop's first claim, or when claiming does.
	unclaimed context.Context
	noteClaim context.CancelFunc

	blocked     atomic.Int64 // the claims that are unanswered
	running     atomic.Int64 // the slots that are in the handler
	heldUp      atomic.Int64 // those of them with a call that waits for the pipeline
	meter       *meter.Meter
	callbacks   callbacks
	lastFailure atomic.Pointer[error]
	// resultsRefused is set from a finish that was refused until one that is not.
	resultsRefused atomic.Bool
	// claimsRefused is set from a claim that found no room, or had the wrong tag, until one succeeds. hasWrongTag says which.
	claimsRefused, hasWrongTag atomic.Bool
	// resultsStored is set once a finish has succeeded.
	resultsStored atomic.Bool
	// readsAreFed is set once a job has written what a later one's reads could find, and hasSucceeded once a handler has.
	readsAreFed, hasSucceeded atomic.Bool
	// hasBegun is set once the jobs of the worker's other spaces may use the loop.
	hasBegun atomic.Bool
	// begunIn is the ID that the space had when the loop first knew of a job.
	begunIn atomic.Uint64
	// linkedIn is the ID of the space that knows the loop's earlier stages.
	linkedIn atomic.Uint64
	// lostToEmptying is set once a job in hand has gone with its space.
	lostToEmptying atomic.Bool
	// hasHintedAtReads is set once the loop has said which reads its jobs wait for.
	hasHintedAtReads atomic.Bool
	// isSidelined is what the loop's last report has said; see takesNoJobs.
	isSidelined atomic.Bool
	// slowReads counts the reads in a row that have found their matches only out of turn.
	slowReads atomic.Int32

	mu   sync.Mutex
	held int64 // the claims that have not ended
	idle idleSpell
	// With a Limit, begun counts the jobs that are running or have run, and ran the latter.
	begun, ran int64
	// backOffEnd is when the jobs that failed here will all be due again. The loop is not idle before.
	backOffEnd time.Duration
	err        error // the first error, which Work returns
}

// Run works until ctx ends, or until the loop ends by itself.
func Run(ctx context.Context, space *Space, config Config) error {
	if config.UnreachableLimit > 0 {
		return runWhileReachable(ctx, space, config)
	}
	return run(ctx, space, config)
}

func run(ctx context.Context, space *Space, config Config) error {
	if _, err := history.Pattern(config.Pattern); config.Record && err != nil {
		return err
	}
	switch err := config.CheckSpaces(); {
	case err != nil:
		return err
	case len(config.Spaces) > 1:
		return runShared(ctx, space, config)
	case len(config.Spaces) == 1:
		space = space.Other(config.Spaces[0])
	}
	return newLoop(space, config, meter.NewPool(config.Slots, clock())).run(ctx)
}

func newLoop(space *Space, config Config, paid *meter.Pool) *loop {
	l := &loop{
		Config: config, space: space, jobs: config.Stages[len(config.Stages)-1],
		health: health.NewRecordFor(config.Pattern, config.Slots), slotHealth: health.NewSlots(config.Slots), spread: &losses.Spread{Slots: config.Slots},
		deferredRoom: semaphore.NewWeighted(deferredBytes), asideRoom: semaphore.NewWeighted(asideBytes), readPatterns: config.Reads.Patterns(),
	}
	l.meter = paid.NewMeter()
	lease := l.lease()
	l.startLimit = min(oldestStart, lease)
	l.patience = min(fromMillis(l.Lease.MaxAgeMillis)/4, lease)
	if l.Lease.MaxAgeMillis > 0 && l.Batches.Size > 0 {
		l.runLimit = fromMillis(l.Lease.MaxAgeMillis)
		l.Lease.MaxAgeMillis = delayMillis(l.Batches.maxAge(l.runLimit + l.SignalGrace))
	} else if l.Lease.MaxAgeMillis > 0 {
		l.Lease.MaxAgeMillis += delayMillis(l.SignalGrace)
	}
	if l.aheadLimit() > 0 && l.Lease.MaxAgeMillis > 0 { // the time in stock is not the job's
		l.Lease.MaxAgeMillis += uint64(oldestStart.Milliseconds())
	}
	if l.Lease.MaxAgeMillis > 0 && l.Batches.Size == 0 && !l.Lease.Backstop && !l.Lease.Detached {
		maxAge := fromMillis(l.Lease.MaxAgeMillis)
		l.ageLimit, l.Lease.MaxAgeMillis = maxAge-l.SignalGrace, delayMillis(min(maxAge+ageMargin, limits.MaxLease))
	}
	if l.hasPipeline() {
		l.ahead = newPipeline(l, l.aheadLimit())
	}
	return l
}

func (l *loop) lease() time.Duration { return cmp.Or(fromMillis(l.Lease.Millis), limits.DefaultLease) }

func (l *loop) run(ctx context.Context) error {
	if h := handlingOf(ctx); h != nil {
		h.loop.drain(ctx) // all that this loop does is that handler's own call
	}
	var stopEnding context.CancelFunc
	l.working, l.stopWorking = context.WithCancel(ctx)
	l.claiming, l.stopClaiming = context.WithCancelCause(l.working)
	l.starting, l.stopStarting = context.WithCancel(l.working)
	l.noticed, l.giveNotice = context.WithCancel(l.working)
	l.vacated, l.noteVacated = context.WithCancel(context.Background())
	l.unstopped = ctx
	l.unclaimed, l.noteClaim = context.WithCancel(l.claiming)
	l.ending, stopEnding = context.WithCancel(context.WithoutCancel(ctx))
	defer stopEnding()
	context.AfterFunc(l.working, func() {
		l.awaitLastCall()
		stopEnding()
	})
	atOnce := l.Slots
	if l.ahead != nil || l.defersInBackground() {
		atOnce++
	}
	l.crew = joinCrew(cmp.Or(strings.Join(l.Spaces, ","), l.space.Name), l.jobs.Encoded, atOnce)
	l.room.crew = l.crew
	defer l.crew.leave(atOnce)
	if l.ahead != nil {
		defer l.ahead.stopTimer()
		var stopRecalls func()
		l.ahead.stockNumber, stopRecalls = l.space.Session.WatchRecalls(func() { l.ahead.update(l.ahead.planner.Recall) })
		defer stopRecalls()
		defer l.space.pipelines.add(l.ahead)()
		context.AfterFunc(l.claiming, func() { l.ahead.update(l.ahead.dismiss) })
	}
	l.hasBegun.Store(true)
	l.hold(0)
	defer l.hold(1) // which stops the idle timer
	defer l.startSlotReports()()

	var others sync.WaitGroup
	windDown := func() {
		others.Wait()
		l.drain(context.WithoutCancel(ctx)) // its requests end with l.ending
		l.background.Wait()
	}
	defer windDown() // after a panic
	defer l.stopWorking()
	defer l.space.Session.AfterEnd(l.stopOn)() // Slots that are all busy would not learn of it.
	if l.UntilDone {
		others.Go(func() { l.stopClaiming(cmp.Or(l.awaitDone(l.claiming), errDone)) })
	}
	select {
	case <-l.Notice: // no job may start
		l.stopSoftly(ErrDrained)
	default:
		go l.awaitNotice()
	}
	if p := l.portion; p != nil {
		defer context.AfterFunc(p.stopped, func() { l.stopSoftly(context.Cause(p.stopped)) })()
	}
	l.linkFirst()
	for slot := 1; slot < l.Slots; slot++ {
		others.Go(func() { l.serve(slot) })
	}
	l.serve(0) // here, so that a lone handler's panic reaches the caller
	windDown()
	l.stopOn(l.awaitStrayClaims())

	cause := context.Cause(l.claiming)
	if l.UntilDone && errors.Is(cause, ErrLimit) {
		cause = l.endAtLimit()
	} else if l.UntilDone && errors.Is(cause, ErrDrained) && l.begunIn.Load() != 0 || errors.Is(cause, errLeft) { // Its own jobs may have been the last.
		if end := l.endAtLimit(); !errors.Is(end, ErrLimit) {
			cause = end
		}
	}
	l.mu.Lock()
	fault := l.err // The session may end at any time.
	l.mu.Unlock()
	switch {
	case fault != nil:
		return fault
	case errors.Is(cause, errEmptied) && l.lostToEmptying.Load():
		return EmptiedError{errcode.OfLaterStep(errcode.New(errcode.Timeout, "stopped before the campaign was done: %v", cause))}
	case errors.Is(cause, errEmptied): // A driver may empty the space before its idle workers have seen the end.
		return nil
	case errors.Is(cause, errDone):
		return l.checkRecord()
	case errors.Is(cause, campaign.ErrParked):
		return cmp.Or(l.checkRecord(), cause)
	case errors.Is(cause, ErrWorkerBroken):
		return cause
	case ctx.Err() != nil:
		return l.Stopped(ctx)
	default:
		return cause
	}
}

// Stopped returns the error of a loop that the end of ctx has stopped.
func (c *Config) Stopped(ctx context.Context) error {
	if !c.UntilDone {
		return nil
	}
	return fmt.Errorf("stopped before the campaign was done: %w", errcode.OfLaterStep(session.TimedOut(ctx.Err())))
}

// drain waits until the loop holds no claim but those of its slots, or until ctx ends.
func (l *loop) drain(ctx context.Context) {
	if l.ahead != nil {
		_ = l.ahead.drain(ctx) // only ctx's error
	}
}

// prepare reports whether a slot should wait for another job.
func (l *loop) prepare(slot *Slot) bool {
	if l.claiming.Err() != nil || l.isAtLimit() {
		return false
	}
	var err error
	if l.Prepare != nil {
		err = l.timePrepare(l.claiming, slot)
	}
	if l.claiming.Err() == nil {
		l.stopOn(err)
	}
	return err == nil
}

// prepareWithin prepares a slot that holds jobs. If they have a maximum age, it calls handBack once this much time has passed.
func (l *loop) prepareWithin(slot *Slot, patience time.Duration, handBack func()) error {
	if l.Prepare == nil || l.starting.Err() != nil {
		return nil
	}
	if l.Lease.MaxAgeMillis > 0 {
		handed := make(chan struct{})
		timer := time.AfterFunc(patience, func() { handBack(); close(handed) })
		defer func() {
			if !timer.Stop() {
				<-handed
			}
		}()
	}
	if err := l.timePrepare(l.starting, slot); l.starting.Err() == nil {
		return err
	}
	return nil
}

// timePrepare calls Prepare, and tells the worker's record how long that took. It does so again if a process has failed to start in the cluster's trouble.
func (l *loop) timePrepare(ctx context.Context, slot *Slot) error {
	for {
		began := clock()
		err := l.Prepare(ctx, slot)
		l.health.Spent(clock() - began)
		if err == nil || ctx.Err() != nil {
			return err
		}
		trouble := slot.trouble.Load().Since(time.Now().Add(began - clock()))
		if trouble == nil {
			return err
		}
		l.space.Session.Log("a process has failed to start, after trouble in the cluster, and is started again: %.300s", trouble)
		if !pace.Sleep(ctx, retryPause) {
			return err
		}
	}
}

// spaceWasEmptied reports whether err only says that the loop's space has a new ID.
func (l *loop) spaceWasEmptied(err error) bool {
	if !errcode.Is(err, errcode.NoSpace) {
		return false
	}
	_, err = l.space.Session.LookUpSpace(l.claiming, l.space.Name)
	// The pause covers a node that learns of the new ID later than its shards.
	return !errcode.Is(err, errcode.NoSpace) && pace.Sleep(l.claiming, emptiedPause) || l.claiming.Err() != nil
}

// nextLease returns the terms of the loop's next claim.
func (l *loop) nextLease() *wire.Lease {
	lease := l.Lease
	lease.Shared = processIsShared()
	return &lease
}

// claimUpTo waits for jobs from the bag. After an error it returns none, and has paused or stopped the loop.
func (l *loop) claimUpTo(ctx context.Context, jobs int) []claimed.Job {
	claims, err := l.claim(ctx, jobs)
	switch {
	case err == nil || ctx.Err() != nil:
	case l.passing(err):
		isWrongTag := errcode.Is(err, errcode.WrongTag)
		if l.hasWrongTag.Store(isWrongTag); (isWrongTag || errcode.Is(err, errcode.DiskFull)) && !l.claimsRefused.Swap(true) {
			l.space.Session.Log("waiting to claim jobs: %v", err)
		}
		pace.Sleep(ctx, retryPause)
	case !l.spaceWasEmptied(err):
		l.stopOn(err)
	}
	return claims
}

func (l *loop) claim(ctx context.Context, jobs int) ([]claimed.Job, error) {
	l.blocked.Add(1)
	defer l.blocked.Add(-1)
	terms := &claimed.Terms{Session: l.space.Session, Saver: l.space.Saver, SpaceName: l.space.Name, Pattern: l.jobs.Encoded, Lease: l.nextLease(), Reads: l.Reads}
	request, sentAt := terms.Request(wire.OpClaim), clock()
	request.Max, request.Offers = uint32(jobs), l.Lease.SecondCopies // A copy can only come by an offer.
	if err := l.linkStages(ctx, &request); err != nil {
		return nil, err
	}
	reply, err := l.space.callAtOnce(ctx, &request)
	if err != nil {
		return nil, err
	}
	terms.Space = request.Space
	claims, err := terms.Decode(&reply)
	if err != nil {
		return nil, err
	}
	l.begunIn.CompareAndSwap(0, terms.Space)
	if l.noteClaim(); l.portion != nil {
		l.portion.isJobless.Store(false)
	}
	l.claimsRefused.Store(false)
	l.hasWrongTag.Store(false)
	l.receive(claims, sentAt)
	if l.UntilDone && l.begunIn.Load() != terms.Space {
		l.stopSoftly(errEmptied)
		for i := range claims {
			l.stopOn(l.returnUnstarted(&claims[i]))
		}
		return nil, nil
	}
	return claims, nil
}

// arrival returns the time from which to reckon the age of claims that have just come. A request
// that was sent again on a new connection may get its first answer, whose claims may have run out since.
// That takes a lease, so a fleet that has only changed nodes need not check its jobs one by one.
func (l *loop) arrival(sentAt time.Duration) time.Duration {
	now := clock()
	if age := now - sentAt; age+l.startLimit > l.lease()*3/4 && l.space.Session.ConnectionAge() < age {
		return sentAt
	}
	return now
}

// receive counts claims that have just come.
func (l *loop) receive(claims []claimed.Job, sentAt time.Duration) {
	if len(claims) == 0 {
		return
	}
	arrived, received := l.arrival(sentAt), clock()
	var flushBy time.Time
	if l.ageLimit > 0 || l.Lease.Backstop {
		flushBy = time.Now().Add(fromMillis(l.Lease.MaxAgeMillis) - claimed.EndingMargin)
	}
	for i := range claims {
		claims[i].FirstRequested, claims[i].Requested, claims[i].Arrived = sentAt, sentAt, arrived
		claims[i].Received, claims[i].FlushBy = received, flushBy
	}
	l.company.forget(claims[0].Terms.Space)
	l.meter.Enter(claims[0].Terms.Space, sentAt)
	l.hold(int64(len(claims)))
}

// beforeAged runs a wait that comes before a job's start. It returns errNoTurn if that would use up the job's
// maximum age, or if the job may no longer start.
func (l *loop) beforeAged(wait func(context.Context) error) error {
	ctx := l.starting
	if l.patience > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, l.patience)
		defer cancel()
	}
	err := wait(ctx)
	if err != nil && ctx.Err() != nil {
		return errNoTurn
	}
	return err
}

// hold changes the number of claims that have not ended, and returns it.
func (l *loop) hold(change int64) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held += change; l.held == 0 {
		l.company.forget(0)
	}
	switch {
	case l.IdleLimit == 0:
	case l.held == 0:
		l.idleFor(l.IdleLimit + max(l.backOffEnd-clock(), 0))
	default:
		l.idle.end()
		l.hasWork(true)
	}
	return l.held
}

// jobRun is when a job started by the clock, and how long it took.
type jobRun struct {
	started, took time.Duration
	// deferring is the job's slot if its ending must wait for the signal grace.
	deferring *Slot
	// isNoted is set once the worker's record has the run as a success.
	isNoted bool
}

// endRun sees to the end of a claim whose handler has returned. It returns the next job if it has one at hand
// and none is queued, and a verdict if the job failed. An error is the loop's, not the job's.
func (l *loop) endRun(claim *claimed.Job, slot *Slot, run jobRun, results Results, failure error) (next *claimed.Job, verdict health.Verdict, err error) {
	if slot.defers {
		run.deferring = slot
	}
	if failure != nil {
		verdict, err = l.handlerFailed(claim, slot.Index, run, failure)
		return nil, verdict, err
	}
	l.slotHealth.Succeeded(slot.Index, run.took, func() uint64 { return HashJob(claim.Tuple) })
	if !l.hasSucceeded.Load() {
		l.hasSucceeded.Store(true)
	}
	defer results.Release()
	e := &ending{claim: claim, kind: wire.EndFinish, run: run}
	e.effects, err = results.Encoded()
	slot.hasFedReads = slot.hasFedReads || err == nil && slot.FeedsReads(e.effects)
	if err == nil {
		l.noteIfFed(e.effects)
	}
	switch e.effects = withRecord(claim, e.effects); {
	case err != nil:
		verdict, err = l.conclude(claim, run, err)
		return nil, verdict, err
	case slot.defers && l.SignalGrace > 0:
		return l.finishAfterGrace(e)
	default:
		return l.store(slot, e)
	}
}

// store sees to the finish of a job that has just ended. It returns what endRun does.
func (l *loop) store(slot *Slot, e *ending) (*claimed.Job, health.Verdict, error) {
	if l.ahead != nil && !l.storesInSlot() {
		if next, taken := l.ahead.finish(e, len(slot.queue) == 0 && !slot.isOwed); taken {
			slot.awaitRoom()
			return next, health.Verdict{}, nil
		}
	}
	return l.finishInSlot(slot, e)
}

// finishInSlot stores a job's effects before its slot goes on. Unless the pipeline supplies the slot, the same request claims the slot's next job.
func (l *loop) finishInSlot(slot *Slot, e *ending) (*claimed.Job, health.Verdict, error) {
	next, err := l.finish(e.claim, e.effects, (l.ahead == nil || l.storesInSlot()) && !l.isAtLimit() && !slot.isOwed)
	verdict, err := l.conclude(e.claim, e.run, err)
	return next, verdict, err
}

// callHandler runs a job, or a batch of it and others.
func (l *loop) callHandler(claim *claimed.Job, others []*claimed.Job, slot *Slot, started time.Duration, handle Handler) (results Results, err error) {
	h := slot.beginRun(claim, others, started)
	if h.claims.Load() == 0 && !slot.wasQueued {
		h.end()
		return nil, ErrNotStarted
	}
	l.running.Add(1)
	l.meter.Book(&claim.Run, bill.Failures) // It may have run before under this claim.
	l.meter.Begin(started, claim.IsSecondCopy)
	l.enterCallback()
	hasReturned := false
	defer func() {
		var early *earlyVerdict
		wasStopped, isTooOld := h.end()
		if isTooOld {
			early = h.awaitEarlyVerdict()
		}
		switch {
		case early != nil || isTooOld && !errors.Is(err, ErrNotStarted):
			if err == nil && results != nil {
				results.Release()
			}
			if results, err = nil, early; early == nil {
				err = h.excuseIfTroubled(errTooOld)
			}
		case wasStopped && err == nil && slot.defers && results != nil && claim.HasParted(): // A program may trap its signal, and exit with 0.
			results.Release()
			results, err = nil, errLost
		case wasStopped && err != nil && !errors.Is(err, ErrNotStarted):
			err = errLost
		}
		if early == nil {
			h.endMeter(claim)
		}
		if run := h.progress.Load(); run != nil && err == nil && l.Lease.SecondCopies {
			run.NoteSuccess()
		}
		if l.running.Add(-1) == 0 && l.noticed.Err() != nil {
			l.noteVacated()
		}
		l.leaveCallback()
		if !hasReturned {
			l.unwind(claim, others, early != nil, recover())
		}
	}()
	results, err = handle(h, claim.Tuple)
	hasReturned = true
	return results, h.excuseIfTroubled(err)
}

// unwind ends the loop after a handler's panic, which then continues, or after its runtime.Goexit.
func (l *loop) unwind(claim *claimed.Job, others []*claimed.Job, hasEnded bool, panicked any) {
	cause := errGoexit
	if panicked != nil {
		cause = fmt.Errorf("panic: %v", panicked)
	}
	if len(others) > 0 {
		l.ahead.handBack(others...)
	}
	if !hasEnded {
		_ = l.endPanicked(claim, fmt.Errorf("%w\n%.*s", cause, stackBytes, debug.Stack())) // the lease covers a failure here
	}
	if panicked == nil {
		l.stopOn(cause)
		return
	}
	l.stopWorking()
	ctx, cancel := context.WithTimeout(l.ending, lastCallWait)
	defer cancel()
	l.drain(ctx) // the panic may end the process
	panic(panicked)
}
