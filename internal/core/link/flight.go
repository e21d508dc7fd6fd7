package link

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// A call leaves its window when it is answered, but a blocked take may never be. So while a window is in demand,
// its streams work in rounds. A round ends a run of calls with a fence, which the leader answers once it has applied
// all that those have made it log. Any of them that may park and has no answer by then is parked, and leaves the window.
// The round is over when the others have been answered too. A node with room to spare sends no fences.

// lateAfter is how long a round may take before its stream stops sharing its node's window. A shard that waits for
// its majority, its disk or another shard must not hold up the rest.
const lateAfter = 200 * time.Millisecond

// flight is the calls that a stream has in its window.
type flight struct {
	used costs
	// rounds counts those that have begun. A call belongs to the next that begins after it is sent.
	rounds        uint64
	current, next roundCalls

	isInRound bool
	began     time.Duration
	// fence is nil once it has been answered, with load.
	fence *Call
	load  command.NodeLoad
}

// roundCalls is what a round waits for.
type roundCalls struct {
	// mayPark is the cost of the calls that may park, and others the number of those that may not.
	mayPark costs
	others  int
}

func (l *Links) admit(call *Call) {
	s := call.stream
	call.round = s.flight.rounds + 1
	s.count(call, &s.flight.next, 1)
	l.write(s, call)
}

func (s *stream) count(call *Call, in *roundCalls, sign int) {
	for _, used := range [...]*costs{&s.flight.used, &s.window.used} {
		used[call.Class] += sign * call.Units
		used[pieces] += sign * call.PieceUnits
	}
	if call.MayPark {
		in.mayPark[call.Class] += sign * call.Units
	} else {
		in.others += sign
	}
}

// countedIn returns the round in which a call uses its window, or nil.
func (c *Call) countedIn() *roundCalls {
	switch f := &c.stream.flight; {
	case c.round > f.rounds:
		return &f.next
	case c.round != 0 && c.round == f.rounds && (!c.MayPark || f.fence != nil):
		return &f.current
	default:
		return nil
	}
}

// NearlyDone reports whether the call has had its turn while others wait, and is about to be answered or found parked.
func (c *Call) NearlyDone() bool {
	return c.countedIn() != nil && c.stream.window.holdsCalls() && !c.stream.window.isPrivate
}

// leaveWindow also ends a call's wait for room. It may be repeated.
func (l *Links) leaveWindow(call *Call) {
	if call.HeldBack() {
		call.leaveQueue()
		l.countHeld(call, -1)
	}
	// The leader works on a withdrawn call all the same, so one that is not awaited keeps its room until the fence.
	if in := call.countedIn(); in != nil && (!call.withdrawn || !call.MayPark) {
		call.stream.count(call, in, -1)
		l.endRoundIfOver(call.stream)
	}
	call.round = 0
}

func (l *Links) beginRounds() {
	for _, s := range l.streams {
		if s == nil || s.flight.isInRound || s.flight.used.total() == 0 || !s.window.isInDemand() {
			continue
		}
		f := &s.flight
		f.rounds++
		f.current, f.next, f.isInRound, f.began = f.next, roundCalls{}, true, l.env.Now()
		f.fence = l.Call(s.shard, command.NewFence(), func(a *command.Answer) {
			f.used.add(f.current.mayPark, -1)
			s.window.used.add(f.current.mayPark, -1)
			f.fence, f.load = nil, command.NodeLoadOf(a)
			l.endRoundIfOver(s)
		})
	}
}

func (l *Links) endRoundIfOver(s *stream) {
	f := &s.flight
	if !f.isInRound || f.fence != nil || f.current.others > 0 {
		return
	}
	s.window.resize(f.began, l.env.Now(), f.load)
	if s.window.isPrivate && !l.isLate(s) {
		shared := l.windowOf(s.leader.node)
		if !s.window.isNodeBusy { // Otherwise rounds that are late now and then would keep undoing the growth of both windows.
			shared.size = max(shared.size, min(s.window.size, ampleWindow))
		}
		l.setWindow(s, shared)
	}
	f.isInRound = false
}

func (l *Links) isLate(s *stream) bool {
	return s.flight.isInRound && l.env.Now()-s.flight.began >= lateAfter*l.timeoutScale()
}

func (l *Links) setAsideIfLate(s *stream) {
	if l.isLate(s) && !s.window.isPrivate {
		own := l.newWindow(s.window.node, max(min(s.flight.used.total(), s.window.size), leastWindow))
		own.isPrivate, own.clearAt, own.isNodeBusy = true, s.window.clearAt, s.window.isNodeBusy
		own.bulkYields, own.bulkHalvings = s.window.bulkYields, mostBulkHalvings
		own.trickle = trickleFor(lateAfter)
		l.setWindow(s, own)
	}
}
