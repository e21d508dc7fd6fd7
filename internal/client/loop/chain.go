package loop

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/health"
)

// A process may have a million slots, and the runtime makes their stacks under one lock and scans each frame in every collection.
// So serve calls the handler itself, and all other steps return first. See journal/speed/many-slots-in-one-process.md.

// chain is the jobs that a slot runs one after another, from one wait for a job to the next.
type chain struct {
	*loop
	slot *Slot
	seat seat
	// turn is nil unless the loop shares its slots.
	turn *turn
	// job is running or at hand, or is nil.
	job     *claimed.Job
	started time.Duration
	// lost is what the running job has entered in the loop's spread.
	lost int
	// wasPaced is set if the last job came under a rate, and wasLate if it went back for that; see paced.go.
	wasPaced, wasLate bool
	// verdict is on the last job, and fault is the loop's error.
	verdict health.Verdict
	fault   error
}

// serve runs one job after another in a slot.
func (l *loop) serve(index int) {
	slot := &Slot{Index: index, loop: l, given: make(chan *claimed.Job, 1)}
	if l.Batches.Size > 0 {
		l.serveBatches(slot)
		return
	}
	c := &chain{loop: l, slot: slot, seat: seat{room: &l.room}}
	if l.portion != nil {
		c.turn = &turn{l.portion.NewTurn(), slot}
		defer c.turn.Leave()
	}
	defer c.leave() // after a panic
	for c.awaitJob() {
		results, err := l.callHandler(c.job, nil, c.slot, c.started, l.Handle)
		switch {
		case l.Limit == 0:
		case errors.Is(err, ErrNotStarted):
			l.countTowardsLimit(0, 1)
		default:
			l.countTowardsLimit(1, 0)
		}
		c.endJob(results, err)
	}
}

// awaitJob returns once c.job may start. It reports false if the slot is to run no more.
func (c *chain) awaitJob() bool {
	for {
		switch c.slot.wasQueued = c.fault == nil && len(c.slot.queue) > 0; {
		case c.slot.wasQueued:
			c.job, c.started = c.slot.nextQueued(), clock()
		case c.job == nil:
			if !c.restart() {
				return false
			}
			continue
		case !c.makeReady():
			c.job = nil
			continue
		}
		if c.slot.defers = false; c.beginWithinLimit() {
			return true
		}
		c.endJob(nil, ErrNotStarted)
	}
}

// restart ends the chain and waits for the first job of the next, which may not come. It reports false if the slot should not wait.
func (c *chain) restart() bool {
	if c.leave(); c.fault == nil {
		c.fault = c.obey(c.verdict)
	}
	c.stopOn(c.fault)
	c.verdict, c.fault = health.Verdict{}, nil
	if c.turn == nil && !c.prepare(c.slot) || c.turn != nil && !c.awaitTurn(c.turn.Turn) || !c.crew.awaitOpen(c.claiming) {
		return false
	}
	if c.ahead != nil && !c.storesInSlot() && !c.wasPaced { // Under a rate, the pipeline's requests would only be refused first.
		c.job = c.ahead.next(c.slot)
	} else if claims := c.claimUpTo(c.claiming, 1); len(claims) > 0 {
		c.job = &claims[0]
	}
	if c.turn != nil && c.job != nil {
		c.takeSlot()
	}
	return true
}

func (c *chain) leave() {
	c.slot.Unqueue() // after an error
	c.seat.leave()
	if c.turn == nil {
		return
	}
	if c.slot = c.turn.own; c.verdict.Pause > 0 || c.health.Broken() { // Only this space must wait.
		c.turn.Leave()
	}
}

// makeReady waits for the job's turn and its reads. If it reports false, it has ended the job's claim.
func (c *chain) makeReady() bool {
	if c.starting.Err() != nil && c.working.Err() == nil {
		c.fault = c.returnUnstarted(c.job)
		return false
	}
	if refusal := c.job.Saved.RefusalOf(c.Lease.Tag); refusal != nil {
		c.fault = c.fail(c.job, refusal, 0) // which parks it
		return false
	}
	if c.leavesToOthers(c.job) {
		c.fault = c.leaveToOthers(c.job, leftDelay, leftPause)
		return false
	}
	if err := c.beforeAged(c.awaitAdmission); err != nil {
		c.fault = c.giveUp(c.job, err)
		return false
	}
	if c.lastFailure.Load() != nil && c.health.Broken() { // Another slot may have seen no job running, and be about to stop the loop.
		c.fault = c.returnUnstarted(c.job)
		return false
	}
	if !c.spread.Enter(c.job.Losses) {
		c.fault = c.postpone(c.job)
		return false
	}
	var err error
	if len(c.readPatterns) > 0 && (c.slot.hasFedReads || c.slot.missingReads(c.job, clock()) != 0) {
		err = c.beforeAged(c.readInSlot)
	}
	if c.wasPaced = c.job.IsPaced; err == nil && c.hasMissedItsTurn(c.job) {
		c.spread.Leave(c.job.Losses)
		c.fault = c.returnUnstarted(c.job)
		return false
	}
	if c.started = clock(); err == nil {
		c.lost = c.job.Losses
		return true
	}
	if c.spread.Leave(c.job.Losses); errors.Is(err, errReadsWait) {
		c.leave()
		c.turn.Leave()
		if err = c.beforeAged(func(ctx context.Context) error { return c.slot.awaitReads(ctx, c.job) }); err == nil {
			c.slowReads.Add(1)
			c.takeSlot()
			return c.job != nil && c.makeReady()
		}
	}
	if errors.Is(err, errNoMatch) { // A delay would change the order of the jobs.
		c.fault = c.leaveToOthers(c.job, 0, leftDelay)
		return false
	}
	c.verdict, c.fault = c.blame(c.job, jobRun{started: c.started}, err, "its reads were refused")
	return false
}

func (c *chain) awaitAdmission(ctx context.Context) error { return c.admit(ctx, c.job, &c.seat) }

func (c *chain) readInSlot(ctx context.Context) error {
	if err := c.slot.awaitOwnResults(ctx); err != nil {
		return err
	}
	return c.readInTurn(ctx, func(ctx context.Context) error { return c.slot.awaitReads(ctx, c.job) })
}

func (c *chain) endJob(results Results, err error) {
	if errors.Is(err, ErrRunAgain) {
		c.prepareAgain()
	} else {
		run := jobRun{started: c.started, took: c.slot.lengthOf(clock() - c.started)}
		c.slot.noteTry(run, c.job)
		if c.turn != nil {
			c.slot.isOwed = c.turn.EndJob(run.took) || c.slot.isOwed
		}
		c.inOrder(c.job, c.slot, func() { c.job, c.verdict, c.fault = c.endRun(c.job, c.slot, run, results, err) })
	}
	c.spread.Leave(c.lost)
	c.lost = 0
}

// prepareAgain keeps the job at hand while its slot is prepared, unless that would use up its maximum age.
func (c *chain) prepareAgain() {
	handBack := func() { c.fault, c.job = c.returnUnstarted(c.job), nil }
	err := c.prepareWithin(c.slot, c.patience, handBack)
	if c.job != nil && (err != nil || c.starting.Err() != nil) {
		handBack()
	}
	c.fault = cmp.Or(err, c.fault)
}
