package session

import (
	"container/list"
	"context"
	"maps"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// A take that a node holds back costs it memory and a slot's record on every replica, and its time-out costs more. Here all
// that is free. So once a node says that a take has mostly waited for room, the session keeps only some takes of that pattern
// under way. They stand for the rest, which could match nothing else. If they are parked, the rest wait for a match too.

const (
	leastTakes, firstTakes = 2, 16
	// takesStep is how far each reply moves the limit, so one round of replies moves it by a quarter.
	takesStep = 0.25
	// A throttle outlasts the last take that was held back by throttleMemory, or the next burst would pass whole.
	throttleMemory = 2 * time.Second
)

// takeKind is what takes must have in common to stand for each other.
type takeKind struct {
	space   uint64
	op      wire.Op
	area    wire.Area
	pattern string
}

// throttle limits one kind of take. Takes wait only while limit others are under way.
type throttle struct {
	kind     takeKind
	limit    float64
	underWay int
	waiting  list.List
	// took is how long the last take that was held back was under way, and heldAt when it ended.
	took, heldAt time.Duration
}

// waitingTake gets a value on turn once it counts as under way.
type waitingTake struct {
	turn chan struct{}
	// deadline is zero if it has none.
	deadline time.Time
}

// isThrottled leaves out named takes, since one may be a retry that has already won.
func isThrottled(r *wire.Request) bool {
	return (r.Op == wire.OpIn || r.Op == wire.OpClaim) && r.Name == ""
}

func kindOf(r *wire.Request) takeKind { return takeKind{r.Space, r.Op, r.Area, string(r.Pattern)} }

// awaitThrottle gives up the lock while it waits. Unless it fails, r then counts as under way in the throttle that it returns, if any.
func (s *Session) awaitThrottle(ctx context.Context, r *wire.Request) (*throttle, error) {
	if len(s.throttles) == 0 || !isThrottled(r) {
		return nil, nil
	}
	t := s.throttles[kindOf(r)]
	if t == nil {
		return nil, nil
	}
	if t.hasRoom() {
		t.underWay++
		return t, nil
	}
	w := &waitingTake{turn: make(chan struct{}, 1)}
	w.deadline, _ = ctx.Deadline()
	place := t.waiting.PushBack(w)
	s.mu.Unlock()
	select {
	case <-w.turn:
		s.mu.Lock()
		return t, nil
	case <-ctx.Done():
	}
	s.mu.Lock()
	if t.waiting.Remove(place); len(w.turn) > 0 {
		s.leaveThrottle(t)
	}
	if s.conn == nil {
		return nil, notConnected(ctx.Err(), s.unreachable)
	}
	return nil, TimedOut(ctx.Err())
}

func (t *throttle) hasRoom() bool { return t.underWay < int(t.limit) }

// adjustThrottle takes in the final reply to c.
func (s *Session) adjustThrottle(c *call, reply *wire.Reply) {
	switch t := c.throttle; {
	case t == nil && reply.HeldBack && isThrottled(&c.request) && s.outstanding > firstTakes:
		s.addThrottle(kindOf(&c.request))
	case t == nil:
	case reply.HeldBack:
		t.limit, t.took = max(t.limit-takesStep, leastTakes), now()-c.throttledAt
		t.heldAt = now()
	case reply.Code != "": // A time-out is no sign of room.
	case t.waiting.Len() > 0:
		t.limit += takesStep
	case now()-t.heldAt >= throttleMemory:
		s.dropThrottle(t)
	}
}

// leaveThrottle ends a take's time under way, and lets the next ones go. It passes over those that would
// time out on their way, or else in a long overload each would leave just before its deadline.
func (s *Session) leaveThrottle(t *throttle) {
	if t == nil {
		return
	}
	t.underWay--
	for t.hasRoom() && t.waiting.Len() > 0 {
		w := t.waiting.Remove(t.waiting.Front()).(*waitingTake)
		if w.deadline.IsZero() || t.waiting.Len() == 0 || time.Until(w.deadline) > 2*t.took {
			t.underWay++
			w.turn <- struct{}{}
		}
	}
}

// addThrottle drops the idle throttles once there are mostThrottles, since a program may use each pattern only once.
func (s *Session) addThrottle(kind takeKind) {
	const mostThrottles = 64
	if s.throttles[kind] != nil {
		return
	}
	if len(s.throttles) == mostThrottles {
		maps.DeleteFunc(s.throttles, func(_ takeKind, t *throttle) bool { return t.underWay == 0 })
	}
	if len(s.throttles) < mostThrottles {
		s.throttles[kind] = &throttle{kind: kind, limit: firstTakes, heldAt: now()}
	}
}

func (s *Session) dropThrottle(t *throttle) {
	if s.throttles[t.kind] == t {
		delete(s.throttles, t.kind)
	}
}
