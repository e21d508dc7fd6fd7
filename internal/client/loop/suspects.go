package loop

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/losses"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A job that kills its process takes the jobs beside it along. So a process that may hold
// several marks its claims as shared, and losing one costs no try. A job that was lost in
// that way too often is a suspect. It runs alone, where losing it does cost a try. Package losses says how often that is.

const (
	// spreadDelay is how long a job stays out of its bag after it was handed back for want of room.
	spreadDelay = time.Second
	// turnWait is how long a claimed job waits for its turn before it is left to other workers.
	turnWait = time.Minute
	// wholeCrew is the room that a job takes to run alone. A loop's other jobs take 1 together.
	wholeCrew = math.MaxInt32
)

var errNoTurn = errors.New("the job's turn did not come")

// crew is the loops of this process that work on one pattern. A suspect runs apart from
// their jobs only, because its handler may be waiting for a loop of another pattern.
type crew struct {
	key   crewKey
	room  *semaphore.Weighted
	loops int // guarded by crews.mu
	// loners counts those who have the whole room or wait for it.
	loners atomic.Int32
}

type crewKey struct{ space, pattern string }

// crews belongs to the process and not to a client, since the process is what a job kills.
var crews struct {
	mu    sync.Mutex
	byKey map[crewKey]*crew
	slots atomic.Int64
}

func joinCrew(space string, pattern []byte, slots int) *crew {
	crews.mu.Lock()
	defer crews.mu.Unlock()
	if crews.byKey == nil {
		crews.byKey = map[crewKey]*crew{}
	}
	key := crewKey{space, string(pattern)}
	c := crews.byKey[key]
	if c == nil {
		c = &crew{key: key, room: semaphore.NewWeighted(wholeCrew)}
		crews.byKey[key] = c
	}
	c.loops++
	crews.slots.Add(int64(slots))
	return c
}

func (c *crew) leave(slots int) {
	crews.mu.Lock()
	defer crews.mu.Unlock()
	crews.slots.Add(-int64(slots))
	c.loops--
	if c.loops == 0 {
		delete(crews.byKey, c.key)
	}
}

// processIsShared reports whether this process may hold several jobs at once.
func processIsShared() bool { return crews.slots.Load() > 1 }

// awaitOpen waits until no job runs alone or waits to. It reports false if ctx has ended.
func (c *crew) awaitOpen(ctx context.Context) bool {
	if !c.closed() {
		return ctx.Err() == nil
	}
	if c.room.Acquire(ctx, 1) != nil {
		return false
	}
	c.room.Release(1)
	return true
}

// closed reports whether a job runs alone or waits to.
func (c *crew) closed() bool { return c.loners.Load() > 0 }

// sharedRoom is the one unit of a crew's room that a loop takes for all its ordinary jobs.
// The slots of all a process's loops would otherwise meet at the crew's lock.
type sharedRoom struct {
	crew  *crew
	mu    sync.Mutex
	users int
}

// tryEnter fails if a job runs alone or waits to.
func (r *sharedRoom) tryEnter() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.crew.closed() || r.users == 0 && !r.crew.room.TryAcquire(1) {
		return false
	}
	r.users++
	return true
}

// enter waits in the order of arrival, or until ctx ends.
func (r *sharedRoom) enter(ctx context.Context) bool {
	if r.crew.room.Acquire(ctx, 1) != nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.users++; r.users > 1 {
		r.crew.room.Release(1)
	}
	return true
}

// isInUse reports whether any of the loop's ordinary jobs has started and not ended.
func (r *sharedRoom) isInUse() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.users > 0
}

func (r *sharedRoom) leave() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.users--; r.users == 0 {
		r.crew.room.Release(1)
	}
}

// seat is the room that one slot has taken, which it keeps from job to job.
type seat struct {
	room              *sharedRoom
	isShared, isAlone bool
}

// take takes room in the order of arrival. It gives up after turnWait, or when ctx ends.
func (s *seat) take(ctx context.Context, alone bool) bool {
	crew := s.room.crew
	if s.isShared && !alone && !crew.closed() && ctx.Err() == nil {
		return true
	}
	s.leave()
	if s.isShared = !alone && ctx.Err() == nil && s.room.tryEnter(); s.isShared {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, turnWait)
	defer cancel()
	if !alone {
		s.isShared = s.room.enter(ctx)
		return s.isShared
	}
	crew.loners.Add(1)
	if s.isAlone = crew.room.Acquire(ctx, wholeCrew) == nil; !s.isAlone {
		crew.loners.Add(-1)
	}
	return s.isAlone
}

func (s *seat) leave() {
	if s.isAlone {
		s.room.crew.loners.Add(-1)
		s.room.crew.room.Release(wholeCrew)
	} else if s.isShared {
		s.room.leave()
	}
	s.isShared, s.isAlone = false, false
}

// admit waits until a job may start.
func (l *loop) admit(ctx context.Context, claim *claimed.Job, seat *seat) error {
	alone := claim.Losses >= losses.Suspect
	if alone {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, turnWait) // a finish may wait for a shard that is down
		defer cancel()
		l.drain(ctx)
	}
	if !seat.take(ctx, alone) {
		return errNoTurn
	}
	// A job that waited long for its turn or its reply may have been lost meanwhile.
	if alone || clock()-claim.Arrived > l.startLimit {
		return l.confirm(ctx, claim, alone)
	}
	return nil
}

// confirm returns an error unless a job is still claimed.
func (l *loop) confirm(ctx context.Context, claim *claimed.Job, alone bool) error {
	return l.insist(ctx, func() error {
		_, err := claim.Call(ctx, &wire.Request{Op: wire.OpRenew, Alone: alone})
		return err
	})
}

// postpone sends an unstarted job to the back of its bag. If it waited here, it would share the next loss of the jobs that it waits for.
func (l *loop) postpone(claim *claimed.Job) error {
	err := l.insist(l.ending, func() error {
		_, err := claim.Call(l.ending, &wire.Request{Op: wire.OpRelease, DelayMillis: delayMillis(l.delay(spreadDelay))})
		return err
	})
	return l.concludeInBackground(ending{claim: claim, kind: wire.EndReturn}, err)
}
