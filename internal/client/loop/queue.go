package loop

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/losses"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// A handler that passes its jobs to another process would spend most of a very short job on the round trip. So it
// may queue the slot's next jobs, and send them early. The loop then calls the handler for each in turn, whatever
// has happened meanwhile, since only the handler can tell whether the job has run.

const (
	// QueueWait is how long after it was queued a job may still start.
	QueueWait = 100 * time.Millisecond
	// A slot queues as many jobs as fit in queuedWork, up to mostQueued.
	queuedWork, mostQueued = 16 * time.Millisecond, 256
)

// ErrNotStarted is the error of a handler that has not run its job. The job goes back to the front of its bag, and is not reported.
var ErrNotStarted = errors.New("the job was not started")

// ErrRunAgain is ErrNotStarted for a job that should be the slot's next, once that has been prepared again.
var ErrRunAgain = fmt.Errorf("%w, and is run again", ErrNotStarted)

// Queue adds unstarted jobs to those that will follow the running one, and returns them. It may add none.
func (s *Slot) Queue() []*claimed.Job {
	p, before := s.loop.ahead, len(s.queue)
	if p == nil || s.loop.Limit > 0 || s.isOwed || s.loop.Record || s.loop.readsAreFed.Load() || before > mostQueued/2 {
		return nil
	}
	p.mu.Lock()
	defer p.unlockAndFlush()
	now := clock()
	mean := p.planner.Mean()
	if mean == 0 || p.planner.IsFailing() {
		return nil
	}
	full := min(mostQueued, int(queuedWork/(mean+1)))
	if before > full/2 {
		return nil
	}
	for range min(full-before, p.planner.Stock()/s.loop.Slots) {
		if job, ok := p.planner.Next(now); !ok || !s.mayStartUnchecked(job, now+QueueWait) {
			break
		}
		s.queue, s.queuedAt = append(s.queue, p.planner.Take(now)), now
	}
	p.queued.Add(int64(len(s.queue) - before))
	p.advance(now)
	return s.queue[before:]
}

// mayStartUnchecked reports whether a job needs no request before it starts at this time.
func (s *Slot) mayStartUnchecked(job *claimed.Job, at time.Duration) bool {
	return job.Losses < losses.Suspect && job.Failures == 0 && job.Saved == nil && at-job.Arrived < s.loop.startLimit && s.missingReads(job, at) == 0
}

// lengthOf returns how long the job took whose handler has just returned. The answers to queued jobs come in
// bursts, so their handlers' times say something only in the mean.
func (s *Slot) lengthOf(inHandler time.Duration) time.Duration {
	if len(s.queue) == 0 {
		s.meanLength = inHandler
	} else {
		s.meanLength += (inHandler - s.meanLength) / time.Duration(len(s.queue))
	}
	return s.meanLength
}

// Unqueue hands back the jobs that were to follow the running one.
func (s *Slot) Unqueue() {
	if len(s.queue) > 0 {
		s.loop.ahead.handBack(s.queue...)
		s.loop.ahead.queued.Add(-int64(len(s.queue)))
		s.queue = nil
	}
}

// nextQueued returns the first of the slot's queued jobs.
func (s *Slot) nextQueued() (job *claimed.Job) {
	job, s.queue = s.queue[0], s.queue[1:]
	s.loop.ahead.queued.Add(-1)
	return job
}

// drainQueues is drain for a handler's call, which must also find the jobs that are queued. They have been sent
// to another process, so it waits until they have started or expired.
func (p *pipeline) drainQueues(ctx context.Context) error {
	for p.update(p.planner.Halt); p.queued.Load() > 0; p.update(p.planner.Halt) {
		if !pace.Sleep(ctx, QueueWait/10) {
			return session.TimedOut(ctx.Err())
		}
	}
	return p.drain(ctx)
}

// awaitRoom takes in no answer while the backlog is full, until the queued jobs have expired. That holds up the
// process which runs them, so that a deep queue cannot add results without bound.
func (s *Slot) awaitRoom() {
	for p, mustWait := s.loop.ahead, false; len(s.queue) > 0; {
		p.update(func(now time.Duration) { mustWait = p.backlog >= backlogBytes && now < s.queuedAt+QueueWait })
		if !mustWait || !pace.Sleep(s.loop.working, time.Millisecond) {
			return
		}
	}
}

// handBack returns jobs that have left the stock, and were never started.
func (p *pipeline) handBack(jobs ...*claimed.Job) {
	p.update(func(now time.Duration) {
		for _, job := range jobs {
			p.planner.Return(job, now)
		}
	})
}

// returnUnstarted puts a slot's job back at the front of its bag.
func (l *loop) returnUnstarted(claim *claimed.Job) error {
	claim.Flush(l.ending) // A job that has started and saved goes back this way too.
	if l.ahead != nil {
		l.ahead.handBack(claim)
		return nil
	}
	group := claimed.Effects{}.Group(wire.EndReturn, []uint64{claim.ID.Secret})
	err := l.insist(l.ending, func() error { // its group is refused only if the claim is gone
		_, err := l.space.callAtOnce(l.ending, &wire.Request{Op: wire.OpSettle, Space: claim.Terms.Space, Shard: claim.ID.Shard, Groups: []wire.Group{group}})
		return err
	})
	return l.concludeInBackground(ending{claim: claim, kind: wire.EndReturn}, err)
}
