// Package shares divides the slots of one worker among several spaces, so that each gets slot time by its share.
//
// A space gets a slot before it asks for a job, so no job waits behind another space's. If no job comes at once, the slot
// is lent, and the request stays open. Its job then gets one of the next free slots, or goes back if none is likely soon.
// See journal/workers/fair-shares.md.
package shares

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// A slot waits for its space's job for leastPatience, or up to mostPatience if jobs have come too late.
	leastPatience, mostPatience = 25 * time.Millisecond, time.Second
	// slotWait is how long after a slot was last free a job may wait for the next.
	slotWait = time.Second
	// horizonLengths is over how many job lengths a difference in slot time is made up.
	horizonLengths = 4
)

// Pool is a worker's slots. It is safe for concurrent use.
type Pool struct {
	mu     sync.Mutex
	slots  int
	free   []int
	spaces []*Space
	// absent counts the turns that have yet to wait for the first time. No slot is given out before.
	absent int
	// freeAt is when a slot was last free or between two jobs, and countedAt how far the spaces' slot time has been counted.
	freeAt, countedAt time.Time
}

// Space is one of those that share a pool. It has a Turn for each slot.
type Space struct {
	pool  *Pool
	share float64
	// used is its slot time in seconds, divided by its share.
	used float64
	// length is the mean of its recent jobs.
	length, patience time.Duration
	// counts has the number of its turns in each state.
	counts [states]int
	// waiting want to ask for a job, and ready have one.
	waiting, ready []*Turn
	whenWanted     func()
}

type state int

const (
	idle state = iota
	// These have a slot.
	preparing
	running
	// These have asked for a job. A free slot is kept for the first kind.
	expecting
	lapsed
	states
)

// Turn goes round Await, Ask, Begin and EndJob, on one goroutine.
type Turn struct {
	space *Space
	state state
	slot  int
	given chan struct{}
	// timer ends the patience of the ask that was made at askedAt.
	timer   *time.Timer
	askedAt time.Time
}

// NewPool returns the spaces of a new pool, with equal shares.
func NewPool(slots, spaces int) []*Space {
	p := &Pool{slots: slots, absent: slots * spaces, countedAt: time.Now()}
	for slot := range slots {
		p.free = append(p.free, slot)
	}
	for range spaces {
		p.spaces = append(p.spaces, &Space{pool: p, share: 1, patience: leastPatience})
	}
	return p.spaces
}

// SetShare applies from now on.
func (s *Space) SetShare(share int) { s.pool.update(func() { s.share = float64(max(share, 1)) }) }

// Close is for a space that has ended, perhaps before all its turns had come.
func (s *Space) Close() { s.pool.update(func() { s.pool.absent = 0 }) }

// WhenAnotherWants calls f once another space would use a further slot. It replaces the last such request, and f must not use the pool.
func (s *Space) WhenAnotherWants(f func()) { s.pool.update(func() { s.whenWanted = f }) }

// NewTurn is called once for each of the pool's slots.
func (s *Space) NewTurn() *Turn {
	t := &Turn{space: s, given: make(chan struct{}, 1)}
	t.timer = time.AfterFunc(math.MaxInt64, func() {
		s.pool.update(func() {
			if t.state == expecting {
				t.enter(lapsed)
			}
		})
	})
	t.timer.Stop()
	return t
}

// Await gives up the turn's slot, and returns one to prepare once the space may ask for a job.
func (t *Turn) Await(ctx context.Context) (slot int, ok bool) {
	s := t.space
	s.pool.update(func() {
		t.enter(idle)
		s.waiting, s.pool.absent = append(s.waiting, t), max(s.pool.absent-1, 0)
	})
	return t.receive(ctx, &s.waiting)
}

// Ask says that the slot is prepared, and that its job is being asked for.
func (t *Turn) Ask() {
	t.space.pool.update(func() {
		if t.askedAt = time.Now(); t.space.isDry() {
			t.enter(lapsed)
		} else {
			t.enter(expecting)
			t.timer.Reset(t.space.patience)
		}
	})
}

// Begin returns a slot for the job that has come, which need not be the prepared one. Without one, the job must go back.
func (t *Turn) Begin(ctx context.Context) (slot int, ok bool) {
	s, p, waited := t.space, t.space.pool, time.Since(t.askedAt)
	var deadline time.Time
	p.update(func() {
		if ok = t.state == expecting && len(p.free) > 0; ok {
			t.enter(running)
			s.patience = max(s.patience-s.patience/8, min(2*waited, mostPatience), leastPatience)
		} else {
			t.enter(idle)
			s.ready, deadline = append(s.ready, t), p.freeAt.Add(slotWait)
		}
	})
	if ok {
		return t.slot, true
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if slot, ok = t.receive(ctx, &s.ready); !ok && waited < mostPatience {
		p.update(func() { s.patience = max(s.patience, min(2*waited, mostPatience)) })
	}
	return slot, ok
}

// EndJob reports whether the slot is owed to another space. If not, it may run a further job without a new round.
func (t *Turn) EndJob(took time.Duration) (isOwed bool) {
	s := t.space
	s.pool.update(func() {
		if s.length == 0 {
			s.length = took
		}
		s.length, s.pool.freeAt = s.length+(took-s.length)/8, s.pool.countedAt
		next := s.pool.neediest()
		isOwed = len(s.ready) > 0 || next != nil && next != s && next.claim(1) < s.claim(0)
	})
	return isOwed
}

// Leave gives up the turn's slot, if it has one.
func (t *Turn) Leave() { t.space.pool.update(func() { t.enter(idle) }) }

func (t *Turn) receive(ctx context.Context, queue *[]*Turn) (slot int, ok bool) {
	select {
	case <-t.given:
		return t.slot, true
	case <-ctx.Done():
	}
	t.space.pool.update(func() {
		*queue = slices.DeleteFunc(*queue, func(other *Turn) bool { return other == t })
		if ok = t.hasSlot(); ok {
			<-t.given
		}
	})
	return t.slot, ok
}

func (t *Turn) hasSlot() bool { return t.state == preparing || t.state == running }

func (t *Turn) enter(next state) {
	s, p := t.space, t.space.pool
	if t.hasSlot() {
		p.free = append(p.free, t.slot)
	} else if t.state == expecting {
		t.timer.Stop()
	}
	s.counts[t.state]--
	s.counts[next]++
	if t.state = next; t.hasSlot() {
		t.slot, p.free = p.free[0], p.free[1:]
	}
}

func (s *Space) isDry() bool { return s.counts[lapsed] > 0 }

func (s *Space) held() int { return s.counts[preparing] + s.counts[running] + s.counts[expecting] }

func (s *Space) wantsSlot() bool { return len(s.ready) > 0 || len(s.waiting) > 0 && !s.isDry() }

// claim is what used would be at the horizon, with so many further slots. The lowest is the strongest.
// The half rounds to the nearest whole number of slots.
func (s *Space) claim(further int) float64 {
	return s.used + (float64(s.held()+further)-0.5)*horizonLengths*s.pool.jobSeconds()/s.share
}

// jobSeconds is the longest mean of the spaces that compete. Until they have one, the slots alone count.
func (p *Pool) jobSeconds() float64 {
	var longest time.Duration
	for _, s := range p.spaces {
		if s.held() > 0 || s.wantsSlot() {
			longest = max(longest, s.length)
		}
	}
	return cmp.Or(longest, time.Second).Seconds()
}

func (p *Pool) neediest() (best *Space) {
	for _, s := range p.spaces {
		if s.wantsSlot() && (best == nil || s.claim(1) < best.claim(1)) {
			best = s
		}
	}
	return best
}

// update applies an event, and gives out the slots that it has freed.
func (p *Pool) update(event func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	p.countTime(now)
	if event(); len(p.free) > 0 {
		p.freeAt = now
	}
	for hasGiven := p.absent == 0; hasGiven; {
		hasGiven = p.giveSlot()
	}
	for _, s := range p.spaces {
		if s.whenWanted != nil && slices.ContainsFunc(p.spaces, func(other *Space) bool { return other != s && other.wantsSlot() }) {
			s.whenWanted()
			s.whenWanted = nil
		}
	}
}

// countTime lets no space save up more than one job's time while it asks for less than it could have.
func (p *Pool) countTime(now time.Time) {
	competes := func(s *Space) bool { return s.wantsSlot() || s.held() == p.slots }
	var behind, ahead *Space
	for _, s := range p.spaces {
		s.used += float64(s.held()) * now.Sub(p.countedAt).Seconds() / s.share
		if competes(s) && (behind == nil || s.used < behind.used) {
			behind = s
		}
		if ahead == nil || s.used > ahead.used {
			ahead = s
		}
	}
	pace := cmp.Or(behind, ahead)
	floor := pace.used - p.jobSeconds()/pace.share
	for _, s := range p.spaces {
		if !competes(s) {
			s.used = max(s.used, floor)
		}
	}
	p.countedAt = now
}

func (p *Pool) giveSlot() bool {
	spare := len(p.free)
	for _, s := range p.spaces {
		spare -= s.counts[expecting]
	}
	if spare <= 0 {
		return false
	}
	s := p.neediest()
	if s == nil { // Each space asks for as many jobs as could start.
		i := slices.IndexFunc(p.spaces, func(s *Space) bool { return len(s.waiting) > 0 && s.counts[lapsed]+s.counts[preparing] < spare })
		if i < 0 {
			return false
		}
		s = p.spaces[i]
	}
	queue, next := &s.waiting, preparing
	if len(s.ready) > 0 {
		queue, next = &s.ready, running
	}
	t := (*queue)[0]
	*queue = (*queue)[1:]
	t.enter(next)
	t.given <- struct{}{}
	return true
}
