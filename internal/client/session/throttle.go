package session

import (
	"cmp"
	"container/list"
	"context"
	"maps"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// A take that a node holds back costs it memory and a slot's record on every replica, and its time-out costs more. Here all
// that is free. So the session keeps only some takes of one pattern under way. They stand for the rest, which could match nothing else.
//
// The limit falls with each reply that has mostly waited for room, and rises with the others. But replies come too late to stop the
// first burst of an overload, and parked takes get none. So a limit begins as soon as many takes are open. While takes wait for it,
// the session pings, and doubles it with each pong which says that none is held back. A crowd is thus parked within a few round trips.
// A distant node needs more takes under way for the same rate, and its pongs come later, so the first limit grows with the round trip.
//
// Takes often lead to outs on another node. If that is the slower one, the overload would only move there. So while the session's outs
// are held back, a take that ends lets the next one go only once an out has ended too.

const (
	leastTakes, firstTakes = 2, 16
	// From manyOpen requests on, equal takes get a limit before any has been held back.
	manyOpen = 2 * firstTakes
	// A first limit is for a node that is at most nearTrip away.
	nearTrip = time.Millisecond
	// roomSlot marks the pings that ask for room.
	roomSlot = 3
	// takesStep is how far each reply moves the limit, so one round of replies moves it by a quarter.
	takesStep = 0.25
	// A throttle outlasts the last take that waited or was held back by throttleMemory, or the next burst would pass whole.
	throttleMemory = 2 * time.Second
	// Takes keep in step with outs for so long after an out that was held back.
	heldOutMemory = 250 * time.Millisecond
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
	// waking are those of underWay whose callers have yet to send them.
	waking int
	// ahead is the room that ended takes have left, and that stays unused until as many outs have ended.
	ahead   int
	waiting list.List
	// took is how long the last take that was held back was under way, and heldAt when it ended.
	took, heldAt time.Duration
	// neededAt is when a take last waited, here or at the node.
	neededAt time.Duration
}

// burstWatch is what a session keeps to meet a burst of takes.
type burstWatch struct {
	// lastPattern is the hash of the latest take that began beside many others.
	lastPattern uint64
	// askedOn is the connection that owes a pong with roomSlot, or nil.
	askedOn *connection
	// askAgainAt is when a reply next makes the session ask.
	askAgainAt time.Duration
	// inStepUntil is how long takes keep in step with outs.
	inStepUntil time.Duration
}

// waitingTake has its turn closed once it counts as under way.
type waitingTake struct {
	turn    chan struct{}
	hasTurn bool
	// deadline is 0 if it has none.
	since, deadline time.Duration
}

// mayRunOut reports whether the take has used half of its time, or has too little left for a way that takes so long.
func (w *waitingTake) mayRunOut(way time.Duration) bool {
	at := now()
	return w.deadline != 0 && w.deadline-at <= max(at-w.since, 2*way)
}

// isThrottled leaves out named takes, since one may be a retry that has already won.
func isThrottled(r *wire.Request) bool {
	return (r.Op == wire.OpIn || r.Op == wire.OpClaim) && r.Name == ""
}

func kindOf(r *wire.Request) takeKind { return takeKind{r.Space, r.Op, r.Area, string(r.Pattern)} }

// awaitThrottle gives up the lock while it waits. Unless it fails, r then counts as under way in the throttle that it returns, if any.
func (s *Session) awaitThrottle(ctx context.Context, r *wire.Request) (*throttle, error) {
	t := s.throttleFor(r)
	if t == nil {
		return nil, nil
	}
	if t.hasRoom() {
		t.underWay++
		return t, nil
	}
	w := &waitingTake{turn: make(chan struct{}), since: now()}
	if deadline, ok := ctx.Deadline(); ok {
		w.deadline = deadline.Sub(epoch)
	}
	place := t.waiting.PushBack(w)
	t.neededAt = w.since
	s.askForRoom(t)
	s.unlockAndFlush()
	select {
	case <-w.turn:
	case <-ctx.Done():
	}
	s.mu.Lock()
	if t.waiting.Remove(place); w.hasTurn {
		t.waking--
		if ctx.Err() == nil { // A busy process may run this goroutine long after its turn has come.
			s.askForRoom(t)
			return t, nil
		}
		s.leaveThrottle(t)
	}
	if s.conn == nil {
		return nil, notConnected(ctx.Err(), s.unreachable)
	}
	return nil, TimedOut(ctx.Err())
}

// throttleFor returns r's throttle, or nil. A new one allows as many takes again as the session has requests open.
func (s *Session) throttleFor(r *wire.Request) *throttle {
	if len(s.throttles) == 0 && s.outstanding < manyOpen || !isThrottled(r) {
		return nil
	}
	if t := s.throttles[kindOf(r)]; t != nil || s.outstanding < manyOpen {
		return t
	}
	if pattern := xxhash.Sum64(r.Pattern); pattern != s.burst.lastPattern {
		s.burst.lastPattern = pattern
		return nil
	}
	return s.addThrottle(kindOf(r), s.outstanding, now()-throttleMemory)
}

func (t *throttle) hasRoom() bool { return t.underWay < max(int(t.limit)-t.ahead, leastTakes) }

// mayDouble is false while replies set the limit. That also covers a node of release 0.6, whose pongs never say that takes are held back.
func (t *throttle) mayDouble() bool {
	return t.waiting.Len() > 0 && t.waking == 0 && now()-t.heldAt >= throttleMemory
}

func (s *Session) askForRoom(t *throttle) {
	if s.conn != nil && s.burst.askedOn != s.conn && t.mayDouble() {
		s.burst.askedOn = s.conn
		s.conn.queue(&wire.Request{Op: wire.OpPing, Slot: roomSlot, Seq: pingSeq})
	}
}

// askAgainIfDue stands in for the watchdog, which never pings while replies keep coming.
func (s *Session) askAgainIfDue() {
	if at := now(); at >= s.burst.askAgainAt {
		s.burst.askAgainAt = at + pingAfter
		for _, t := range s.throttles {
			s.askForRoom(t)
		}
	}
}

// hearOfRoom takes in a pong. After one that says no, a new take, a later reply or the watchdog's ping asks again.
func (s *Session) hearOfRoom(pong *wire.Reply) {
	if pong.Slot == roomSlot {
		s.burst.askedOn = nil
	}
	if pong.HeldBack || pong.Code != "" {
		return
	}
	for _, t := range s.throttles {
		if !s.keepsInStep(t) && t.mayDouble() {
			t.limit *= 2
		}
		t.letGo()
	}
}

// adjustThrottle takes in the final reply to c.
func (s *Session) adjustThrottle(c *call, reply *wire.Reply) {
	if took := max(s.conn.answeredAt-c.firstSentAt, 1); took < s.conn.quickestReply || s.conn.quickestReply == 0 {
		s.conn.quickestReply = took
	}
	if len(s.throttles) > 0 {
		defer s.askAgainIfDue()
	}
	if c.request.Op == wire.OpOut {
		s.followOut(reply)
	} else if c.throttle != nil && s.keepsInStep(c.throttle) {
		c.throttle.ahead = min(c.throttle.ahead+1, int(c.throttle.limit))
	}
	switch t := c.throttle; {
	case t == nil && reply.HeldBack && isThrottled(&c.request) && s.outstanding > firstTakes:
		s.addThrottle(kindOf(&c.request), firstTakes, now())
	case t == nil:
	case reply.HeldBack:
		t.limit, t.took = max(t.limit-takesStep, leastTakes), now()-c.throttledAt
		t.heldAt, t.neededAt = now(), now()
	case reply.Code != "": // A time-out is no sign of room.
	case t.ahead > 0:
		t.neededAt = now()
	case t.waiting.Len() > 0:
		t.limit, t.neededAt = t.limit+takesStep, now()
	case now()-t.neededAt >= throttleMemory:
		s.dropThrottle(t)
	}
}

func (s *Session) followOut(reply *wire.Reply) {
	if reply.HeldBack {
		s.burst.inStepUntil = now() + heldOutMemory
	}
	for _, t := range s.throttles {
		if t.ahead > 0 {
			t.ahead--
			t.letGo()
		}
	}
}

// keepsInStep reports whether takes must still wait for outs, and otherwise gives t its room back.
func (s *Session) keepsInStep(t *throttle) bool {
	if now() >= s.burst.inStepUntil {
		t.ahead = 0
		return false
	}
	return true
}

// leaveThrottle ends a take's time under way, and lets the next ones go.
func (s *Session) leaveThrottle(t *throttle) {
	if t != nil {
		t.underWay--
		t.letGo()
	}
}

// letGo starts as many takes as there is room for. The newest goes first while the oldest may run out of time,
// or else in a long overload each would leave just before its deadline, and be cancelled or released.
func (t *throttle) letGo() {
	for t.hasRoom() && t.waiting.Len() > 0 {
		next := t.waiting.Front()
		if next.Value.(*waitingTake).mayRunOut(t.took) {
			next = t.waiting.Back()
		}
		t.underWay++
		t.waking++
		w := t.waiting.Remove(next).(*waitingTake)
		w.hasTurn = true
		close(w.turn)
	}
}

// addThrottle returns the kind's throttle, or nil if there are too many. It drops the
// idle ones once there are mostThrottles, since a program may use each pattern only once.
func (s *Session) addThrottle(kind takeKind, limit int, heldAt time.Duration) *throttle {
	const mostThrottles = 64
	if s.throttles[kind] == nil && len(s.throttles) == mostThrottles {
		maps.DeleteFunc(s.throttles, func(_ takeKind, t *throttle) bool { return t.underWay == 0 })
	}
	if s.throttles[kind] == nil && len(s.throttles) < mostThrottles {
		s.throttles[kind] = &throttle{kind: kind, limit: float64(limit * s.distance()), heldAt: heldAt, neededAt: now()}
	}
	return s.throttles[kind]
}

// distance is the round trip in units of nearTrip. It takes the quickest, since an overload makes replies slow too.
func (s *Session) distance() int {
	if s.conn == nil {
		return 1
	}
	return max(int(min(s.conn.roundTrip, cmp.Or(s.conn.quickestReply, s.conn.roundTrip))/nearTrip), 1)
}

func (s *Session) dropThrottle(t *throttle) {
	if s.throttles[t.kind] == t {
		delete(s.throttles, t.kind)
	}
}
