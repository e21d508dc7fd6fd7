package loop

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/health"
	"github.com/shardline/shardline/internal/client/losses"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// A loop with batches calls its handler for many jobs at once. Each job still has its own claim, results and ending, since the
// jobs may come from several shards. A batch that fails is run again in halves, so only a job that fails alone is charged.
// batch_pool.go gathers the jobs. See journal/workers/batches-of-jobs.md.

// DefaultBatchWait is how long a job waits for others unless the user says otherwise.
const DefaultBatchWait = time.Second

// Batches says how a loop runs many jobs at once.
type Batches struct {
	// Size is the most jobs of a batch. With 0, the loop has no batches.
	Size int
	// Wait is how long a job waits for others while none are in the bag.
	Wait time.Duration
	// Handle returns an answer for each job, or an error for all.
	Handle func(ctx context.Context, jobs []*claimed.Job) ([]Answer, error)
}

// Answer is what a [Handler] would return for one job of a batch.
type Answer struct {
	Results Results
	Err     error
}

// CheckBatches refuses batches that the loop could not run.
func (c *Config) CheckBatches() error {
	switch {
	case c.Batches.Size < 1 || c.Batches.Size > limits.BatchJobs || c.Batches.Wait < 0:
		return errcode.New(errcode.Invalid, "a batch has from 1 to %d jobs, and its wait cannot be negative", limits.BatchJobs)
	case c.Lease.Detached:
		return errcode.New(errcode.Invalid, "a worker with batches holds no detached claims; leave out that option")
	}
	return nil
}

// maxAge returns that of a claim whose runs may each take this long. It leaves time to find one job that hangs.
func (b *Batches) maxAge(run time.Duration) time.Duration {
	halvings := bits.Len(uint(b.Size - 1))
	return min(min(b.Wait, limits.MaxLease)+lateClaimWait+min(run, limits.MaxLease)*time.Duration(1+2*halvings), limits.MaxLease)
}

// serveBatches is serve for a loop with batches.
func (l *loop) serveBatches(slot *Slot) {
	if l.portion != nil {
		l.serveSharedBatches()
		return
	}
	for l.prepare(slot) && l.crew.awaitOpen(l.claiming) && l.awaitRoomForBatch() {
		if jobs := l.gatherBatch(l.claiming, func() bool { return true }); len(jobs) > 0 {
			l.concludeBatch(l.runBatch(slot, jobs, func(bool) {}))
		}
	}
}

// runBatch calls endTurn once it no longer needs the slot, and says whether it must now wait.
func (l *loop) runBatch(slot *Slot, jobs []*claimed.Job, endTurn func(mustWait bool)) (health.Verdict, error) {
	b := batch{loop: l, slot: slot, seat: seat{room: &l.room}}
	verdict, err := b.run(jobs)
	awaitsReads := len(b.unready) > 0 && !b.hasRun && err == nil && verdict == health.Verdict{}
	if endTurn(awaitsReads || verdict.Pause > 0 || l.health.Broken()); !awaitsReads {
		l.ahead.handBack(b.unready...)
		return verdict, err
	}
	l.setAside(b.unready)
	return verdict, nil
}

func (l *loop) concludeBatch(verdict health.Verdict, err error) {
	if err == nil {
		err = l.obey(verdict)
	}
	l.stopOn(err)
}

// hasRoomForBatch is false while too many results are unstored, or while running jobs may use up the limit of a worker of several spaces.
func (l *loop) hasRoomForBatch() (hasRoom bool) {
	l.ahead.update(func(time.Duration) { hasRoom = l.ahead.backlog < backlogBytes })
	return hasRoom && (l.portion == nil || !l.portion.isAtLimit())
}

// awaitRoomForBatch reports false if the loop stops claiming first.
func (l *loop) awaitRoomForBatch() bool {
	for !l.hasRoomForBatch() {
		if !pace.Sleep(l.claiming, time.Millisecond) {
			return false
		}
	}
	return true
}

// batch is the jobs that a slot has gathered.
type batch struct {
	*loop
	slot *Slot
	seat seat
	// parts have yet to run, the last one first.
	parts [][]*claimed.Job
	// judged counts the jobs that have finished or failed.
	judged int
	hasRun bool
	// unready lack a match for some read.
	unready []*claimed.Job
}

// run ends every job's claim. It hands the rest back as soon as the slot must stop, or pause without them.
func (b *batch) run(jobs []*claimed.Job) (verdict health.Verdict, err error) {
	b.parts = firstParts(slices.DeleteFunc(slices.Clone(jobs), func(job *claimed.Job) bool {
		refusal := job.Saved.RefusalOf(b.Lease.Tag)
		if refusal != nil {
			b.stopOn(b.fail(job, refusal, 0)) // which parks it
		}
		return refusal != nil
	}))
	defer func() { // also after a panic
		b.ahead.handBack(slices.Concat(b.parts...)...)
		b.seat.leave()
		b.countTowardsLimit(int64(b.judged), int64(len(jobs)-b.judged))
		if b.portion != nil {
			b.portion.count(b.judged, len(jobs)-b.judged)
		}
	}()
	lost := slices.MaxFunc(jobs, func(a, b *claimed.Job) int { return a.Losses - b.Losses }).Losses
	if !b.spread.Enter(lost) {
		b.parts = nil
		for _, job := range jobs {
			err = cmp.Or(err, b.postpone(job))
		}
		return verdict, err
	}
	defer b.spread.Leave(lost)
	if lost > losses.Free { // no other job need share the next loss
		b.returnPool()
		ctx, cancel := context.WithTimeout(b.starting, turnWait)
		b.drain(ctx)
		cancel()
	}
	for len(b.parts) > 0 && err == nil && (verdict.Pause == 0 || verdict.KeepsBatch) && !verdict.Broken {
		err = b.prepareWithin(b.slot, max(b.timeToStart(jobs[0]), lateClaimWait), b.handBackAged)
		if b.starting.Err() != nil {
			return verdict, nil
		}
		if b.Lease.MaxAgeMillis > 0 && b.hasRun && b.timeToStart(jobs[0]) < 0 {
			b.handBackAged()
		}
		if err == nil && len(b.parts) > 0 {
			part := b.parts[len(b.parts)-1]
			b.parts = b.parts[:len(b.parts)-1]
			verdict, err = b.runPart(part)
		}
	}
	return verdict, err
}

// timeToStart is how much longer a job with a maximum age has time for a whole run.
func (b *batch) timeToStart(job *claimed.Job) time.Duration {
	return job.Arrived + fromMillis(b.Lease.MaxAgeMillis) - b.runLimit - clock()
}

// handBackAged returns the parts before their shard charges them all. The next batch is as small as the next part, so that halving goes on.
func (b *batch) handBackAged() {
	if len(b.parts) > 0 {
		slices.Reverse(b.parts)
		b.pool.nextSize.Store(int64(len(b.parts[0])))
		b.ahead.handBack(slices.Concat(b.parts...)...)
		b.parts = nil
	}
}

// firstParts runs each job that has failed before by itself, since it would probably spoil its batch again.
func firstParts(jobs []*claimed.Job) (parts [][]*claimed.Job) {
	var untried []*claimed.Job
	for i, job := range jobs {
		if job.Failures > 0 {
			parts = append(parts, jobs[i:i+1])
		} else {
			untried = append(untried, job)
		}
	}
	if slices.Reverse(parts); len(untried) > 0 {
		parts = append(parts, untried)
	}
	return parts
}

// runPart ends the claims of some jobs, and adds the others to the parts.
func (b *batch) runPart(jobs []*claimed.Job) (verdict health.Verdict, err error) {
	if b.leavesToOthers(jobs[0]) { // A job that has failed is a part by itself.
		return verdict, b.leaveToOthers(jobs[0], leftDelay, leftPause)
	}
	switch err := b.beforeAged(func(ctx context.Context) error { return b.ready(ctx, jobs) }); {
	case errors.Is(err, errReadsWait):
		b.unready = append(b.unready, jobs...)
		return verdict, nil
	case reactionTo(err) == failsJob && b.split(jobs):
		return verdict, nil
	case err != nil:
		b.ahead.handBack(jobs[1:]...)
		return b.blame(jobs[0], jobRun{started: clock()}, err, "its reads were refused")
	}
	if jobs = b.setUnreadyAside(jobs); len(jobs) == 0 {
		return verdict, nil
	}
	b.slot.defers, b.hasRun = false, true
	run := jobRun{started: clock()}
	answers, err := b.call(jobs)
	if run.took = clock() - run.started; err != nil {
		switch isRepeated := errors.Is(err, ErrRunAgain); {
		case (isRepeated || len(jobs) > 1 && b.isChargeable(err)) && b.discardValues(jobs) != nil:
			b.ahead.handBack(jobs...)
			return verdict, nil
		case isRepeated:
			b.parts = append(b.parts, jobs)
			return verdict, nil
		case b.isChargeable(err) && b.split(jobs):
			return verdict, nil
		}
		if answers = []Answer{{Err: err}}; IsLater(err) { // That is the answer of every job.
			answers, err = slices.Repeat(answers, len(jobs)), nil
		}
	}
	if err == nil {
		for i := len(answers) - 1; i > 0; i-- { // The first job has had all the time.
			b.meter.Book(&jobs[i].Run, bill.Failures)
			jobs[i].Run = jobs[0].Run.Split(i + 1)
		}
	}
	if b.slot.noteTry(run, jobs...); err != nil {
		b.handBackCutShort(jobs[1:], err)
	} else if jobs, answers = b.setRepeatsAside(jobs, answers); len(jobs) == 0 {
		return verdict, nil
	}
	b.inOrder(jobs[0], b.slot, func() { verdict, err = b.endAnswered(jobs, run, answers) })
	return verdict, err
}

// setRepeatsAside has the jobs that were answered with [ErrRunAgain] run again under the same claims, and returns the others.
// They run in halves, so that a long series of bad jobs is not run once for each of them.
func (b *batch) setRepeatsAside(jobs []*claimed.Job, answers []Answer) (others []*claimed.Job, _ []Answer) {
	isRepeat := func(a Answer) bool { return errors.Is(a.Err, ErrRunAgain) }
	var repeats []*claimed.Job
	for i, job := range jobs {
		if isRepeat(answers[i]) {
			repeats, job.Try = append(repeats, job), nil // Only a job's last run is recorded.
		} else {
			others = append(others, job)
		}
	}
	if b.discardValues(repeats) != nil {
		b.ahead.handBack(repeats...)
	} else if !b.split(repeats) && len(repeats) > 0 {
		b.parts = append(b.parts, repeats)
	}
	return others, slices.DeleteFunc(answers, isRepeat)
}

// endAnswered sees to the claims of the first jobs, which have answers. It waits for their endings if the slot stores first.
func (b *batch) endAnswered(jobs []*claimed.Job, run jobRun, answers []Answer) (verdict health.Verdict, err error) {
	var laters errgroup.Group // Each takes a round trip, and often all jobs say it.
	laters.SetLimit(latersAtOnce)
	for i, answer := range answers {
		if !errors.Is(answer.Err, ErrNotStarted) {
			b.judged++
		}
		if IsLater(answer.Err) {
			laters.Go(func() error {
				_, err := b.sayLater(jobs[i], answer.Err)
				return err
			})
			continue
		}
		var own error
		_, verdict, own = b.endRun(jobs[i], b.slot, run, answer.Results, answer.Err)
		err = cmp.Or(err, own)
	}
	if err = cmp.Or(err, laters.Wait()); b.storesFirst() {
		_ = b.slot.awaitVisible(b.working, nil, false) // No job starts once that context has ended.
	}
	return verdict, err
}

// handBackCutShort returns the jobs that shared a run with the one which answers for its end, and records their tries.
func (b *batch) handBackCutShort(jobs []*claimed.Job, cause error) {
	if wasStoppedForLoss(cause) {
		for _, job := range jobs {
			b.ahead.release(job) // Its refusal is reported.
		}
		return
	}
	if !errors.Is(cause, ErrNotStarted) {
		if b.working.Err() != nil {
			cause = nil
		}
		b.recordAll(jobs, JobReleased, cause)
	}
	b.ahead.handBack(jobs...)
}

// split has jobs run again in halves, under the same claims. It reports false for a single job.
func (b *batch) split(jobs []*claimed.Job) bool {
	if len(jobs) > 1 {
		b.parts = append(b.parts, jobs[len(jobs)/2:], jobs[:len(jobs)/2])
	}
	return len(jobs) > 1
}

// ready waits until jobs may start, and gives them fresh reads where there is a match.
func (b *batch) ready(ctx context.Context, jobs []*claimed.Job) error {
	if err := b.admit(ctx, jobs[0], &b.seat); err != nil || len(b.readPatterns) == 0 {
		return err
	}
	if err := b.slot.awaitOwnResults(ctx); err != nil {
		return err
	}
	return b.readInTurn(ctx, func(ctx context.Context) error { return b.slot.read(ctx, wire.OpRdp, jobs) })
}

// setUnreadyAside returns the jobs that have all their reads.
func (b *batch) setUnreadyAside(jobs []*claimed.Job) (ready []*claimed.Job) {
	if !slices.ContainsFunc(jobs, lacksRead) {
		return jobs
	}
	for _, job := range jobs {
		if lacksRead(job) {
			b.unready = append(b.unready, job)
		} else {
			ready = append(ready, job)
		}
	}
	return ready
}

// call turns a panic into an error until it is one job's.
func (b *batch) call(jobs []*claimed.Job) (answers []Answer, err error) {
	_, err = b.callHandler(jobs[0], jobs[1:], b.slot, clock(), func(ctx context.Context, _ []any) (_ Results, err error) {
		hasReturned := false
		defer func() {
			switch {
			case hasReturned:
			case len(jobs) > 1:
				err = fmt.Errorf("panic: %v", recover())
			default:
				b.ahead.handBack(slices.Concat(b.parts...)...)
				b.parts = nil
			}
		}()
		answers, err = b.Batches.Handle(ctx, jobs)
		hasReturned = true
		for i := range answers {
			if answers[i].Err != nil {
				answers[i].Err = handlingOf(ctx).excuseIfTroubled(answers[i].Err)
			}
		}
		return nil, err
	})
	return answers, err
}
