package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/workmsg"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/worker/process"
)

// This file is the worker's side of docs/reference/persistent.md.

// A worker is broken if mostLeavers children in a row are gone within leastStay of their ready, while a job waits for them.
const mostLeavers, leastStay = 3, 250 * time.Millisecond

// abort is a child's word that no job can succeed.
type abort struct{ message, code string }

func (a abort) Error() string { return cmp.Or(a.message, "a child has aborted the worker") }

// provideChild gives a slot a child that is ready for a job.
func (w *worker) provideChild(ctx context.Context, s *slot) error {
	if c := s.child.Load(); c != nil {
		if c.takesJobs() {
			return nil
		}
		s.dismissChild(process.KillGrace)
	}
	c, err := w.startChild(s.inLoop.Load().Index)
	if err != nil {
		return err
	}
	s.child.Store(c)
	m, err := c.receiveWithin(ctx, w.clock.countDown(w.StartLimit))
	switch {
	case err == nil && m.Type == "ready" && w.Loop.Batches.Size > 0 && !m.Batch:
		err = errors.New("with --batch, its ready must say batch")
	case err == nil && m.Type == "ready":
		c.writer.IsJSON, c.mayQueue, c.readyAt = m.IsJSON, m.Queue, time.Now()
		return nil
	case err == nil && m.Type == "abort":
		c.isLeaving = true
		return abort{m.Error, m.Code}
	case errors.Is(err, errGone):
		s.dismissChild(process.KillGrace)
		pace.Sleep(ctx, w.Loop.SignalGrace) // the worker's own signal may be on its way
		return c.brokenStart(describeExit(c.state) + " before it said that it was ready")
	case err == nil:
		err = fmt.Errorf("its first message has the type %.40q, and not ready", m.Type)
	}
	if s.dismissChild(0); errors.Is(err, errLate) {
		return c.brokenStart(fmt.Sprintf("has not said in %v that it is ready", w.StartLimit))
	}
	return breach(err)
}

func (c *child) brokenStart(what string) error {
	return fmt.Errorf("%w: %w", loop.ErrWorkerBroken, &jobFailure{errors.New("a child " + what), c.output.Tail()})
}

func breach(err error) error {
	return fmt.Errorf("a child does not follow the protocol of --persistent: %w", err)
}

func (s *slot) dismissChild(patience time.Duration) {
	if c := s.child.Swap(nil); c != nil {
		c.dismiss(patience)
	}
}

func (w *worker) dismissChildren() {
	var leaving sync.WaitGroup
	for i := range w.slots {
		leaving.Go(func() { w.slots[i].dismissChild(process.KillGrace) })
	}
	leaving.Wait()
}

// runInChild is the handler of a persistent worker.
func (w *worker) runInChild(ctx context.Context, _ []any) (loop.Results, error) {
	job, index := loop.JobOf(ctx)
	s := &w.slots[index]
	c := s.child.Load()
	if c.queued == 0 && (!c.takesJobs() || ctx.Err() != nil) {
		return nil, s.endUnsent(ctx)
	}
	if c.queued == 0 && c.hasJustFailed && w.excused.has(job) {
		c.isRetired = true
		return nil, loop.ErrRunAgain
	}
	s.running.begin(ctx, nil)
	defer s.running.end()
	saved := ""
	if job.Saved != nil { // Such a job is never queued.
		folder, path, err := w.restoreApart(ctx)
		defer process.RemoveScratch(folder)
		if saved = path; err != nil {
			return nil, err
		}
	}
	if w.Loop.Record {
		defer s.measure()()
	}
	n := s.send(c, job, saved)
	m, err := w.awaitAnswer(ctx, s, n)
	if err != nil {
		return nil, w.unlessUnsound(c, job, w.endWithoutAnswer(ctx, s, n, 1, err))
	}
	if err := w.errorOf(s, m); err != nil {
		return nil, w.unlessUnsound(c, job, err)
	}
	if err := w.unlessFinal(ctx, c, job, m); err != nil {
		return nil, err
	}
	f := w.finishOfAnswer(job, readAnswer(m))
	if c.queued > 0 && s.inLoop.Load().FeedsReads(f.effects) { // The queued jobs have old reads.
		s.unqueue()
	}
	return f, nil
}

// errorOf heeds an answer's hold, and returns the handler's error for it.
func (w *worker) errorOf(s *slot, m *workmsg.Message) error {
	if !w.hasAnswer.Load() {
		w.hasAnswer.Store(true)
	}
	if s.leavers = 0; m.Hold {
		s.inLoop.Load().Defer()
	}
	if c := s.child.Load(); m.Type == "done" || m.Type == "fail" {
		if signal := c.outsideStop(); signal != "" { // Its later answers would have no witness.
			c.isLeaving = true
			s.unqueue()
			if s.inLoop.Load().Defer(); m.Type == "done" {
				return stoppedFromOutside(signal)
			}
		}
	}
	switch m.Type {
	case "done":
		return nil
	case "fail":
		return w.unlessNoticed(failureOf(m))
	case "later":
		return laterOfChild(m)
	case "release":
		return loop.Excuse(failureOf(m))
	default:
		if m.Last {
			return loop.ErrRunAgain
		}
		return loop.ErrNotStarted
	}
}

func failureOf(m *workmsg.Message) error {
	if errcode.Code(m.Code) == errcode.TooLarge {
		return errcode.New(errcode.TooLarge, "%s", m.Error)
	}
	return failAnswer(cmp.Or(m.Error, "its child gave no reason"))
}

// send gives the child a job, unless that was queued, and queues further ones. It returns the job's number.
func (s *slot) send(c *child, job *claimed.Job, saved string) (n int64) {
	if n = c.sent - c.queued + 1; c.queued == 0 {
		c.addJob(job, time.Time{}, saved)
	}
	if c.mayQueue && c.takesJobs() && !c.isWriting() {
		// The time is taken before the loop checks the jobs' ages, since this process may be suspended in between.
		startBy := time.Now().Add(loop.QueueWait)
		for _, next := range s.inLoop.Load().Queue() {
			c.startBy = startBy
			c.addJob(next, c.startBy.Add(-time.Millisecond), "") // the child's clock may round down
		}
	}
	c.setQueued(c.sent - n)
	c.flush()
	return n
}

// unqueue hands back the jobs behind the running one.
func (s *slot) unqueue() {
	s.inLoop.Load().Unqueue()
	s.child.Load().setQueued(0)
}

// awaitAnswer returns the done, fail, later, release or skip of job n.
func (w *worker) awaitAnswer(ctx context.Context, s *slot, n int64) (*workmsg.Message, error) {
	c, limit := s.child.Load(), w.clock.countDown(w.TimeLimit)
	for {
		deadline := limit.deadline()
		queueExpiresFirst := c.queued > 0 && (deadline.IsZero() || c.startBy.Before(deadline))
		if queueExpiresFirst {
			deadline = c.startBy
		}
		m, err := c.receive(ctx, deadline)
		switch {
		case errors.Is(err, errLate) && queueExpiresFirst:
			s.unqueue()
			continue
		case errors.Is(err, errLate) && !limit.isUp():
			continue
		case errors.Is(err, errLate):
			loop.InquireBeforeStop(ctx)
			return nil, timeLimit(w.TimeLimit)
		case err != nil:
			return nil, err
		case m.Type == "abort":
			return nil, abort{m.Error, m.Code}
		case m.Type != "done" && m.Type != "fail" && m.Type != "later" && m.Type != "release" && m.Type != "skip":
			return nil, fmt.Errorf("%.40q is no type of answer; use done, fail, later, release, skip or abort", m.Type)
		case m.N != c.answered+1:
			return nil, fmt.Errorf("it answered job %d when job %d was next; give each answer its job's n", m.N, c.answered+1)
		case m.Type == "skip" && m.N == c.lastUnqueued && (!m.Last || m.N == 1):
			return nil, fmt.Errorf("it skipped job %d, which has no start_by_ms", m.N)
		}
		if c.answered, c.isLeaving = m.N, m.Last; m.Last {
			s.unqueue()
		}
		// An earlier answer is for a job that has been handed back.
		switch {
		case m.N == n:
			return m, nil
		case m.Last:
			return nil, loop.ErrNotStarted
		case m.Type == "fail":
			c.hasJustFailed = true
		}
	}
}

// endWithoutAnswer deals with a child that has not answered its jobs, of which n is the last, because of cause, and returns the handler's error.
func (w *worker) endWithoutAnswer(ctx context.Context, s *slot, n int64, jobs int, cause error) error {
	c := s.child.Load()
	s.unqueue()
	c.isLeaving = true
	_, aborted := errors.AsType[abort](cause)
	_, timedOut := errors.AsType[timeLimit](cause)
	_, isUnreadable := errors.AsType[unreadableRows](cause)
	_, isGarbled := errors.AsType[workmsg.SyntaxError](cause)
	isGone, isUnread := errors.Is(cause, errGone), errors.Is(cause, errUnread) && c.lastUnqueued == n && c.sent == n
	if isGone && c.lastUnqueued == n && c.wasRefused {
		return s.endUnsent(ctx)
	}
	// The child may have been leaving anyway, or the job may have killed it while it was being read. A new child shows which.
	if isUnread && s.leavers == 0 {
		s.leavers++
		return loop.ErrRunAgain
	}
	switch s.leavers = 0; {
	case aborted:
		return loop.Abort(cause)
	case errors.Is(cause, loop.ErrNotStarted):
		return loop.ErrNotStarted
	case ctx.Err() != nil:
		s.dismissChild(0)
		return context.Cause(ctx)
	case isUnread && jobs == 1 && !w.hasAnswer.Load():
		s.dismissChild(process.KillGrace)
		return w.endUnread(c)
	case isGone:
		s.dismissChild(process.KillGrace)
		s.inLoop.Load().Defer()
		return w.unlessNoticed(&jobFailure{errors.New("the job's process " + describeExit(c.state)), c.output.Tail()})
	case timedOut || isUnreadable || cause == workmsg.ErrTooLarge: //nolint:errorlint // errors.Is would match any error of that code
		s.dismissChild(0)
		return &jobFailure{cause, c.output.Tail()}
	case isGarbled: // One job's result, such as a NaN, may be the cause.
		s.dismissChild(0)
		return &jobFailure{breach(cause), c.output.Tail()}
	default:
		s.dismissChild(0)
		return loop.Abort(breach(cause))
	}
}

// endUnread returns the handler's error for a job that was left unread, while nothing shows that the program can read any.
// The worker gives up before it alone could cost a job a try. The job's shard counts too, so one job cannot stop every worker.
func (w *worker) endUnread(c *child) error {
	what := describeExit(c.state) + " without reading its job"
	if w.unreadJobs.Add(1) > limits.FreeInterruptions {
		return loop.Abort(c.brokenStart(what + ", and none has answered a job"))
	}
	return loop.Interruption((&jobFailure{errors.New("a child " + what), c.output.Tail()}).Error())
}

// endUnsent returns the handler's error for a job that has not reached the slot's child.
func (s *slot) endUnsent(ctx context.Context) error {
	c := s.child.Load()
	if ctx.Err() != nil || c.answered > 0 || time.Since(c.readyAt) > leastStay { // Another slot may be ready sooner.
		s.leavers = 0
		return loop.ErrNotStarted
	}
	if s.leavers++; s.leavers < mostLeavers {
		return loop.ErrRunAgain
	}
	s.dismissChild(process.KillGrace)
	return loop.Abort(c.brokenStart(fmt.Sprintf("%s without taking a job, %d times in a row", describeExit(c.state), mostLeavers)))
}
