package shardline

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/client/depth"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A loop that works ahead has a pipeline: a stock of unstarted jobs on the way in, and
// settlements on the way out. One request carries a settlement and asks for more stock.
// Every event takes the lock, changes the state and calls advance, which alone decides what
// to send. The pipeline has no goroutine of its own: the slots, the connection's reader and one timer drive it.
//
// Only one request at a time asks for jobs, and none while jobs are on their way back, so
// that a lone worker still runs its jobs in the order of the bag.

const (
	// linger is how long a finish may wait for others to share its request.
	// It waits up to askLinger longer for the reply that lets it ask for jobs too, unless
	// it is one of fullBatch or more, which are worth a request of their own.
	linger, askLinger = 10 * time.Millisecond, 30 * time.Millisecond
	fullBatch         = 256
	// oldestStart is how long after its arrival a job may still start while its shard is silent.
	oldestStart = 1900 * time.Millisecond
	// haltLength is how long a loop holds one job at a time after something needed its stock back.
	haltLength = time.Second
	// backlogBytes bounds the finishes that are not yet stored and reported. Each counts
	// at least finishBytes, which bounds their number too.
	backlogBytes, finishBytes = 16 << 20, 4 << 10

	never = time.Duration(math.MaxInt64)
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
	terms *claimTerms
	shard uint32
	// stock is the unstarted jobs, oldest first, and asked is how many more may be on their way.
	stock []*Claim
	asked int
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
	failing                             bool
	lastStart, haltedUntil, scarceUntil time.Duration

	timer *time.Timer
	due   time.Duration
}

func newPipeline(l *loop, limit int) *pipeline {
	p := &pipeline{loop: l, gauge: depth.New(l.slots, limit), due: never}
	p.changed.L = &p.mu
	p.timer = time.AfterFunc(never, func() { p.update(func(time.Duration) { p.due = never }) })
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
		p.loop.client.session.Flush(false)
	}
}

// unlockAndFlush writes requests on a slot's own goroutine, which saves a hand-off.
func (p *pipeline) unlockAndFlush() {
	unflushed := p.unflushed
	p.unflushed = false
	if p.mu.Unlock(); unflushed {
		p.loop.client.session.Flush(true)
	}
}

// resume notes the start of a job that came with a slot's own finish. That shows that jobs are
// waiting on its shard, so the loop may begin to claim ahead there.
func (p *pipeline) resume(claim *Claim) {
	if claim.terms.session.ClusterVersion() >= wire.Version2 {
		p.update(func(now time.Duration) { p.terms, p.shard, p.lastStart = claim.terms, claim.id.Shard, now })
	}
}

// finish takes a copy of a job's effects, to store them in the background. The slot must call
// next. If there is no job to go on with, finish reports false and leaves the effects to the slot.
func (p *pipeline) finish(claim *Claim, effects encodedEffects, took time.Duration) (taken bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.failing = false
	p.gauge.Job(took, claim.size+effects.size())
	if len(p.stock)+p.asked == 0 {
		return false
	}
	p.add(ending{claim, wire.EndFinish, effects, took})
	return true
}

// next returns an unstarted job. It waits for one that was asked for, and otherwise returns nil.
func (p *pipeline) next() *Claim {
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
		if p.waiting--; !expecting {
			return nil
		}
	}
}

func (p *pipeline) pop() *Claim {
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
	if len(p.stock) > 0 && (p.halted(now) || now-p.stock[0].arrived >= p.loop.startLimit) {
		p.returnStock()
	}
}

func (p *pipeline) returnStock() {
	for len(p.stock) > 0 {
		p.add(ending{claim: p.pop(), kind: wire.EndReturn})
		p.open.urgent, p.open.returns = true, true
	}
}

// advance sends what is due, and sets the timer for what will be.
func (p *pipeline) advance(now time.Duration) {
	p.returnUnfit(now)
	target := p.gauge.Depth()
	batch, wanted := max((target+1)/2, 1), p.wanted(target, now)
	if s := p.open; s != nil && wanted >= fullBatch && len(s.endings) >= fullBatch/2 {
		// A large batch takes long to store, and the next jobs need not wait for that.
		p.ask(wanted)
		p.open, wanted = s, 0
	}
	if s := p.open; s != nil && now >= p.sendTime(batch) {
		if wanted > 0 && s.space == p.terms.space && s.shard == p.shard {
			s.asked, wanted = wanted, 0
		}
		p.send()
	}
	if p.open == nil && p.waiting == 0 && wanted >= min(batch, limits.BatchClaims) && p.takeRoom() {
		p.ask(wanted)
	}
	if p.hasRoom && len(p.stock)+len(p.unsettled) == 0 {
		p.hasRoom = false
		p.loop.crew.room.Release(1)
	}
	if due := min(p.watchStock(now), p.nextDeadline(batch, now)); due < p.due {
		p.due = due
		p.timer.Reset(due - now)
	}
}

// ask sends a request for jobs that ends no claims.
func (p *pipeline) ask(jobs int) {
	p.begin(p.terms.space, p.shard).asked = jobs
	p.send()
}

// sendTime returns when the open settlement should be sent, if batch finishes are enough for one.
func (p *pipeline) sendTime(batch int) time.Duration {
	switch s := p.open; {
	case s.urgent || len(s.endings) >= min(max(batch, fullBatch), 2*fullBatch):
		return 0
	case p.asked > 0:
		return s.opened + linger + askLinger
	case len(s.endings) >= batch || len(p.stock) == 0:
		return 0
	default:
		return s.opened + linger
	}
}

// wanted returns how many jobs to ask for now.
func (p *pipeline) wanted(target int, now time.Duration) int {
	running := now - p.lastStart
	switch {
	case p.terms == nil || target == 0 || p.asked > 0 || p.failing || p.backlog >= backlogBytes:
		return 0
	case now < p.scarceUntil || p.halted(now) || p.loop.blocked.Load() > 0:
		return 0
	case p.waiting == 0 && (running < p.gauge.Delay() || running > p.gauge.Patience()):
		return 0
	case slices.ContainsFunc(p.unsettled, func(s *settlement) bool { return s.returns }):
		return 0
	}
	return min(target-len(p.stock), limits.BatchClaims)
}

func (p *pipeline) takeRoom() bool {
	p.hasRoom = p.hasRoom || p.loop.crew.room.TryAcquire(1)
	return p.hasRoom
}

// nextDeadline returns when finishes must leave, or a long job's successor be claimed.
func (p *pipeline) nextDeadline(batch int, now time.Duration) time.Duration {
	if p.open != nil {
		return p.sendTime(batch)
	}
	if due := p.lastStart + p.gauge.Delay(); due > now && p.gauge.Depth() > 0 {
		return due
	}
	return never
}

// watchStock starts to return jobs that have waited too long, and returns when to look again.
// It first asks their shard a question. During an election a returned job would help
// nobody, and this worker would lose the job that carries it through.
func (p *pipeline) watchStock(now time.Duration) time.Duration {
	if len(p.stock) == 0 {
		return never
	}
	oldest, hold := p.stock[0], p.gauge.Hold()
	if now < oldest.arrived+hold {
		return oldest.arrived + hold
	}
	if !p.probing {
		p.probing = true
		p.loop.background.Go(func() {
			_ = oldest.Renew(p.loop.claiming) // any answer will do
			p.update(func(now time.Duration) {
				if p.probing = false; len(p.stock) > 0 && now >= p.stock[0].arrived+hold {
					p.returnStock()
				}
			})
		})
	}
	return oldest.arrived + p.loop.startLimit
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
