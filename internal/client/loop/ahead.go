package loop

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/supply"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// A loop that works ahead has a pipeline: a stock of unstarted jobs on the way in, and
// settlements on the way out. Every event takes the lock, tells the planner of package supply and calls advance,
// which alone makes requests. The slots, the connection's reader and one timer drive it. Only a claim that blocks has a goroutine.

const (
	// oldestStart is how long after its arrival a job may still start while its shard is silent.
	oldestStart = 1900 * time.Millisecond
	// backlogBytes bounds the finishes that are not yet stored and reported. Each counts
	// at least finishBytes, which bounds their number too.
	backlogBytes, finishBytes = 16 << 20, 4 << 10
)

var loopEpoch = time.Now()

// clock reads the monotonic clock, which costs half as much as [time.Now].
func clock() time.Duration { return time.Since(loopEpoch) }

// pipeline is the claims that a loop holds besides those of its running jobs.
type pipeline struct {
	loop *loop

	mu      sync.Mutex
	planner *supply.Planner[*claimed.Job]
	// waiting has the slots without a job, in the order of their coming.
	waiting []*Slot

	// terms and shard say where to ask, once a claim has brought a job. priority is that of the last jobs to come.
	terms    *claimed.Terms
	shard    uint32
	priority int
	// left is the shard from which a hint has led the loop, if hasLeft is set.
	left    uint32
	hasLeft bool
	// stockNumber names the loop in renewals and recalls.
	stockNumber uint32
	// asking is the request whose jobs the planner expects.
	asking *settlement
	// queued counts the unstarted jobs that have left the stock for a slot's queue.
	queued atomic.Int64

	// unsettled is the settlements whose effects may not be stored yet. It includes open, which are not due yet,
	// and outgoing, which are on their way to the connection.
	unsettled, open, outgoing []*settlement
	// Of those, returning hand jobs back, and refused are being repeated.
	returning, refused int
	backlog            int
	// unflushed is set while the connection has requests that it has not been told to send.
	unflushed bool

	rereader rereader

	// hasRoom is set while the pipeline takes room in the crew, so that a suspect waits for it to empty.
	hasRoom bool

	timer pace.Alarm
	due   time.Duration
}

func newPipeline(l *loop, limit int) *pipeline {
	p := &pipeline{loop: l, due: supply.Never}
	p.planner = supply.New(p, supply.Config{Slots: l.Slots, Limit: limit, StartLimit: l.startLimit, MayRenew: l.Lease.MaxAgeMillis == 0, Lease: l.lease()})
	if l.Batches.Size > 0 || l.Slots == 1 {
		p.planner.SkipBoot()
	}
	p.timer.Ring = func() { p.update(func(time.Duration) { p.due = supply.Never }) }
	return p
}

// update applies an event, and does what follows from it.
func (p *pipeline) update(event func(now time.Duration)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := clock()
	event(now)
	p.advance(now)
	if p.unflushed {
		p.unflushed = false
		p.loop.space.Session.Flush(false)
	}
}

// unlockAndFlush writes requests on a slot's own goroutine, which saves a hand-off.
func (p *pipeline) unlockAndFlush() {
	unflushed := p.unflushed
	p.unflushed = false
	p.mu.Unlock()
	if unflushed {
		p.loop.space.Session.Flush(true)
	}
}

// advance sends what is due, and sets the timer for what will be.
func (p *pipeline) advance(now time.Duration) {
	p.wakeAt(p.planner.Advance(now), now)
	if p.planner.Stock()+len(p.unsettled) > 0 {
		p.takeRoom() // without it the crew is closed, and the stock goes back
	} else if p.hasRoom {
		p.hasRoom = false
		p.loop.room.leave()
	}
}

func (p *pipeline) wakeAt(due, now time.Duration) {
	if due < p.due {
		p.due = due
		p.timer.Set(due - now)
	}
}

func (p *pipeline) stopTimer() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.timer.Stop()
}

func (p *pipeline) takeRoom() bool {
	p.hasRoom = p.hasRoom || p.loop.room.tryEnter()
	return p.hasRoom
}

// Conditions is for the planner, as are the pipeline's other exported methods.
func (p *pipeline) Conditions() supply.Conditions {
	l := p.loop
	return supply.Conditions{
		IsStopped: l.claiming.Err() != nil || l.working.Err() != nil, IsAlone: l.crew.closed() || l.isLone(),
		IsFull: p.backlog >= backlogBytes, IsSending: len(p.unsettled) > len(p.open), IsReturning: p.returning > 0, Queued: int(p.queued.Load()),
	}
}

// gather takes a copy of a finish, to store it in the background. It reports false, and leaves the finish to its slot, if a
// suspect is to run alone or the cluster is refusing results. The slot then meets that refusal itself, and slows down.
func (p *pipeline) gather(e *ending, now time.Duration) bool {
	if p.refused > 0 || p.loop.resultsRefused.Load() || !p.takeRoom() {
		return false
	}
	// The order of successes and failures tells bad jobs from a broken worker, so a success must not wait with its finish.
	if !e.run.isNoted && p.loop.resultsStored.Load() {
		p.loop.noteSuccess(e.claim, &e.run)
	}
	p.add(e)
	if p.planner.Gather(now); e.claim.Priority > p.priority {
		p.planner.Hurry()
	}
	if maxAge := fromMillis(p.loop.Lease.MaxAgeMillis); maxAge > 0 {
		p.planner.NoteExpiry(e.claim.Arrived+maxAge-ageMargin, now)
	}
	return true
}

// finish is gather for a job that has just ended. It also returns the slot's next job, if it wants one and one is in stock.
func (p *pipeline) finish(e *ending, wantsNext bool) (next *claimed.Job, taken bool) {
	p.mu.Lock()
	defer p.unlockAndFlush()
	now := clock()
	p.planner.Succeeded(e.run.took, e.claim.Size+e.effects.Size())
	if !p.gather(e, now) {
		return nil, false
	}
	if wantsNext {
		if _, ok := p.planner.Next(now); !ok {
			// The slot will wait in a moment, and one request then serves for both. It may have a child to start first.
			p.wakeAt(now+time.Millisecond, now)
			return nil, true
		}
		next = p.planner.Take(now)
	}
	p.advance(now)
	return next, true
}

// next waits for a job. It returns nil once the loop has stopped claiming.
func (p *pipeline) next(slot *Slot) *claimed.Job {
	p.mu.Lock()
	if p.loop.claiming.Err() != nil {
		p.mu.Unlock()
		return nil
	}
	p.waiting = append(p.waiting, slot)
	now := clock()
	p.planner.Wait(now)
	p.advance(now)
	p.unlockAndFlush()
	return <-slot.given
}

func (p *pipeline) Start(job *claimed.Job) {
	p.waiting[0].given <- job
	p.waiting = p.waiting[1:]
}

// dismiss ends the waits of a loop that has stopped claiming.
func (p *pipeline) dismiss(time.Duration) {
	for p.planner.Dismiss(); len(p.waiting) > 0; {
		p.Start(nil)
	}
}

func (p *pipeline) Claim(jobs int) {
	p.loop.background.Go(func() {
		sentAt := clock()
		claims := p.loop.claimUpTo(p.loop.claiming, jobs)
		p.update(func(now time.Duration) {
			p.planner.Claimed(jobs, len(claims), now-sentAt, now)
			if len(claims) > 0 {
				p.terms, p.shard = claims[0].Terms, claims[0].ID.Shard
				p.restock(claims, now)
			}
		})
	})
}

func (p *pipeline) restock(claims []claimed.Job, now time.Duration) {
	for i := range claims {
		p.priority = claims[i].Priority
		p.planner.Receive(&claims[i], claims[i].Arrived, now)
	}
}

func (p *pipeline) Probe(job *claimed.Job) {
	p.loop.background.Go(func() {
		_, _ = job.Call(p.loop.claiming, &wire.Request{Op: wire.OpRenew}) // any answer will do
		p.update(p.planner.Probed)
	})
}

// release hands back a job that the loop's stop has cut short, together with the others.
func (p *pipeline) release(claim *claimed.Job) {
	p.update(func(now time.Duration) {
		p.add(&ending{claim: claim, kind: wire.EndRelease})
		p.planner.Gather(now)
	})
}

// mayGainJobs reports whether a request for jobs is unanswered.
func (p *pipeline) mayGainJobs() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.planner.HasOverdue() || slices.ContainsFunc(p.unsettled, func(s *settlement) bool { return s.ask.Jobs > 0 })
}

func (p *pipeline) hasOverdue() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.planner.HasOverdue()
}

// drain halts, and waits until the pipeline holds none of the claims that it has now or has asked for ahead, or until ctx ends.
// It does not wait for later finishes, since a busy loop always has some.
func (p *pipeline) drain(ctx context.Context) error {
	for chosen := func(*settlement) bool { return true }; ; chosen = (*settlement).hidesJobs {
		var stored []chan struct{}
		p.update(func(now time.Duration) {
			p.planner.Halt(now)
			p.planner.Hurry()
			p.advance(now)
			stored = p.hurry(chosen)
		})
		if len(stored) == 0 {
			return nil
		}
		if err := awaitAll(ctx, stored); err != nil {
			return err
		}
	}
}

// forget notes that s will change nothing more.
func (p *pipeline) forget(s *settlement) {
	p.unsettled = slices.DeleteFunc(p.unsettled, func(other *settlement) bool { return other == s })
	if s.returns {
		p.returning--
	}
	if s.stored != nil {
		close(s.stored)
	}
}
