package loop

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/depth"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A loop that works ahead has a pipeline: a stock of unstarted jobs on the way in, and
// settlements on the way out. One request carries a settlement and asks for more stock.
// Every event takes the lock, changes the state and calls advance, which alone sends what
// package depth plans. The pipeline has no goroutine of its own: the slots, the connection's reader and one timer drive it.
//
// Only one request at a time asks for jobs, and none while jobs are on their way back, so
// that a lone worker still runs its jobs in the order of the bag.

const (
	// oldestStart is how long after its arrival a job may still start while its shard is silent.
	oldestStart = 1900 * time.Millisecond
	// haltLength is how long a loop holds one job at a time after something needed its stock back.
	haltLength = time.Second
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

	mu sync.Mutex
	// changed wakes the slots that wait, of which there are waiting.
	changed sync.Cond
	waiting int
	gauge   depth.Gauge

	// terms and shard say where to claim. terms is nil until working ahead can begin.
	terms *claimed.Terms
	shard uint32
	// stock is the unstarted jobs, oldest first, and asked is how many more may be on their way.
	stock []*claimed.Job
	asked int
	// asking is the request for those. overdue counts the unanswered ones that have been given up, and isAstray is set
	// from then until the loop has a shard to claim on again. See overdue.go.
	asking   *settlement
	overdue  int
	isAstray bool
	// queued counts the unstarted jobs that have left the stock for a slot's queue.
	queued atomic.Int64
	// probing is set while the shard of a stale job is asked whether it answers.
	probing bool

	// unsettled is the settlements whose effects may not be stored yet. It includes open, which is not sent yet.
	unsettled []*settlement
	open      *settlement
	backlog   int
	// unflushed is set while the connection has requests that it has not been told to send.
	unflushed bool

	// hasRoom is set while the pipeline takes room in the crew, so that a suspect waits for it to empty.
	hasRoom bool
	// failing is set from a failure to the next finish.
	failing                bool
	lastStart, haltedUntil time.Duration

	timer *time.Timer
	due   time.Duration
}

func newPipeline(l *loop, limit int) *pipeline {
	p := &pipeline{loop: l, gauge: depth.New(l.Slots, limit), due: depth.Never}
	p.changed.L = &p.mu
	p.timer = time.AfterFunc(depth.Never, func() { p.update(func(time.Duration) { p.due = depth.Never }) })
	return p
}

// update applies an event, and does what follows from it.
func (p *pipeline) update(event func(now time.Duration)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := clock()
	event(now)
	p.advance(now)
	p.flushLater()
	if p.waiting > 0 {
		p.changed.Broadcast()
	}
}

func (p *pipeline) flushLater() {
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

// resume notes the start of a job that came with a slot's own finish. That shows that jobs are
// waiting on its shard, so the loop may begin to claim ahead there.
func (p *pipeline) resume(claim *claimed.Job) {
	p.update(func(now time.Duration) {
		p.terms, p.shard, p.lastStart, p.isAstray = claim.Terms, claim.ID.Shard, now, false
	})
}

// finish takes a copy of a job's effects, to store them in the background. The slot must call
// nextInSlot. If there is no job to go on with, finish reports false and leaves the effects to the slot.
func (p *pipeline) finish(claim *claimed.Job, effects claimed.Effects, run jobRun, hasQueued bool) (taken bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.failing = false
	p.gauge.Job(run.took, claim.Size+effects.Size())
	if !hasQueued && len(p.stock)+p.asked+p.overdue == 0 && (p.open == nil || !p.gauge.InBursts()) {
		return false
	}
	p.add(ending{claim, wire.EndFinish, effects, run})
	return true
}

// next returns an unstarted job. It waits for one that was asked for, and otherwise returns nil.
func (p *pipeline) next() *claimed.Job {
	p.mu.Lock()
	defer p.unlockAndFlush()
	for {
		now := clock()
		p.returnUnfit(now)
		full := p.backlog >= backlogBytes
		if len(p.stock) > 0 && !full {
			claim := p.pop()
			p.lastStart = now
			p.advance(now)
			return claim
		}
		p.waiting++
		p.advance(now)
		expecting := (full || p.asked > 0) && p.loop.claiming.Err() == nil
		if expecting {
			p.flushLater()
			p.changed.Wait()
		}
		p.waiting--
		if !expecting {
			return nil
		}
	}
}

func (p *pipeline) pop() *claimed.Job {
	claim := p.stock[0]
	p.stock[0], p.stock = nil, p.stock[1:]
	return claim
}

// halted reports whether the loop must hold no stock.
func (p *pipeline) halted(now time.Duration) bool {
	return now < p.haltedUntil || p.loop.claiming.Err() != nil || p.loop.crew.closed()
}

// returnUnfit hands back the jobs that must not start.
func (p *pipeline) returnUnfit(now time.Duration) {
	if len(p.stock) > 0 && (p.halted(now) || now-p.stock[0].Arrived >= p.loop.startLimit) {
		p.returnStock()
	}
}

func (p *pipeline) returnStock() {
	for len(p.stock) > 0 {
		p.addReturn(p.pop())
	}
}

func (p *pipeline) addReturn(claim *claimed.Job) {
	p.add(ending{claim: claim, kind: wire.EndReturn})
	p.open.urgent, p.open.returns = true, true
}

// advance sends what is due, and sets the timer for what will be.
func (p *pipeline) advance(now time.Duration) {
	p.watchAsk(now)
	p.returnUnfit(now)
	state := p.state(now)
	if step := p.gauge.Plan(&state, now); step != (depth.Step{}) {
		p.take(step)
		state = p.state(now)
	}
	if p.hasRoom && len(p.stock)+len(p.unsettled) == 0 {
		p.hasRoom = false
		p.loop.crew.room.Release(1)
	}
	if due := min(p.watchStock(now), p.watchAsk(now), p.gauge.Deadline(&state, now)); due < p.due {
		p.due = due
		p.timer.Reset(due - now)
	}
}

func (p *pipeline) state(now time.Duration) depth.State {
	state := depth.State{Stock: len(p.stock) + p.queuedOverLimit(), Asked: p.asked, SlotWaits: p.waiting > 0, LastStart: p.lastStart, MayAsk: p.asked == 0 && p.mayAsk(now)}
	if s := p.open; s != nil {
		state.Gathered, state.GatheredAt, state.Urgent = len(s.endings), s.opened, s.urgent
	}
	return state
}

func (p *pipeline) mayAsk(now time.Duration) bool {
	return p.terms != nil && !p.isAstray && !p.failing && p.backlog < backlogBytes && !p.halted(now) && p.loop.blocked.Load() == 0 &&
		!slices.ContainsFunc(p.unsettled, func(s *settlement) bool { return s.returns })
}

// take sends the requests of a step.
func (p *pipeline) take(step depth.Step) {
	switch gathered := p.open; {
	case step.Ask == 0 || !p.takeRoom():
	case !step.Apart && p.overdue == 0 && gathered.space == p.terms.Space && gathered.shard == p.shard:
		gathered.asked = step.Ask
	default:
		p.begin(p.terms.Space, p.shard).asked = step.Ask
		p.send()
		p.open = gathered
	}
	if step.Send {
		p.send()
	}
}

func (p *pipeline) takeRoom() bool {
	p.hasRoom = p.hasRoom || p.loop.crew.room.TryAcquire(1)
	return p.hasRoom
}

// watchStock starts to return jobs that have waited too long, and returns when to look again.
// It first asks their shard a question. During an election a returned job would help
// nobody, and this worker would lose the job that carries it through.
func (p *pipeline) watchStock(now time.Duration) time.Duration {
	if len(p.stock) == 0 {
		return depth.Never
	}
	oldest, hold := p.stock[0], p.gauge.Hold()
	if now < oldest.Arrived+hold {
		return oldest.Arrived + hold
	}
	if !p.probing {
		p.probing = true
		p.loop.background.Go(func() {
			_, _ = oldest.Call(p.loop.claiming, &wire.Request{Op: wire.OpRenew}) // any answer will do
			p.update(func(now time.Duration) {
				p.probing = false
				if len(p.stock) > 0 && now >= p.stock[0].Arrived+hold {
					p.returnStock()
				}
			})
		})
	}
	return oldest.Arrived + p.loop.startLimit
}

// halt hands the stock back, and takes no more for a while.
func (p *pipeline) halt(now time.Duration) { p.haltedUntil = now + haltLength }

// drain halts, and waits until the pipeline holds no claim or ctx ends.
func (p *pipeline) drain(ctx context.Context) error {
	for {
		var stored []chan struct{}
		p.update(func(now time.Duration) {
			p.halt(now)
			p.returnUnfit(now)
			stored = p.hurry(func(*settlement) bool { return true })
		})
		if len(stored) == 0 {
			return nil
		}
		if err := awaitAll(ctx, stored); err != nil {
			return err
		}
	}
}
