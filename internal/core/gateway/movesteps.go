package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// From cluster version 3 on, a move's take stands between further steps:
//
//  1. It waits for its turn among rival moves. See leader/moves.go.
//  2. If it goes to another space, the shards there must show a majority and room, since nobody can take a tuple that is on its way.
//  3. After the take, "none" waits for the batches that earlier requests have left on their way to that space.

const (
	// A move that must wait asks for its turn every turnPoll. It asks the next shard if a leader is silent for turnTimeout.
	turnPoll, turnTimeout = 50 * time.Millisecond, time.Second
	// After this many silent leaders it goes on without a turn.
	mostSilentLeaders = 3
)

// moveSteps stands in for its request's operation until the take starts, and from when that has found none.
type moveSteps struct {
	operation
	// targets are the shards that the tuples may go to, if they change their space.
	targets []uint32
	// Rivals meet at the first of the cluster's shards that answers. turnShard is the last one asked.
	shardCount, turnShard uint32
	// isTaking is set once the take has started, and foundNone once it has ended without a match.
	isTaking, foundNone bool
	// refusal is that of a target. It replaces the time-out of the take, which is cancelled to learn whether an earlier copy has won.
	refusal *wire.Reply
}

// addMoveSteps is for a request whose move, if it has one, has been checked.
func (p *preparer) addMoveSteps(r *Request) {
	if r.move == nil || p.view.ClusterVersion < wire.Version3 {
		return
	}
	r.steps = &moveSteps{operation: r.operation, shardCount: p.view.Shards}
	r.operation = r.steps
	if to, _ := p.view.SpaceByID(r.move.Space); to.ID != r.Space {
		placement := tuple.Placement{Space: to.ID, Shards: p.view.Shards, Keys: to.Keys}
		r.steps.targets, _ = placement.Candidates(r.pattern)
	}
}

func (s *moveSteps) start() {
	if s.request().Cancel {
		s.take()
	} else {
		s.awaitTurn()
	}
}

func (s *moveSteps) cancel() {
	if s.foundNone {
		s.request().timeOut()
	} else {
		s.take()
	}
}

func (s *moveSteps) needs(func(uint32) bool) bool { return false }

func (s *moveSteps) isWaiting() bool { return !s.isTaking && !s.request().ended }

// askTurn reports whether there may be an answer. The call outlives its request, so that a shard which is down comes to count as stuck.
func (s *moveSteps) askTurn(ends bool, handler link.Handler) bool {
	r := s.request()
	if r.gateway.links.IsStuck(s.turnShard) {
		return false
	}
	r.gateway.call(s.turnShard, &command.Turn{From: r.Space, To: r.move.Space, Pattern: r.Pattern, Priority: r.move.Priority, Ends: ends}, handler)
	return true
}

func (s *moveSteps) awaitTurn() { s.awaitTurnFrom(command.TurnShard, 0) }

// awaitTurnFrom asks the first shard from this one on that is not stuck. silent counts the earlier ones that gave no answer.
func (s *moveSteps) awaitTurnFrom(shard uint32, silent int) {
	if !s.isWaiting() {
		return
	}
	r, isDecided := s.request(), false
	decide := func(next func()) {
		if !isDecided && s.isWaiting() {
			isDecided = true
			next()
		}
	}
	answered := func(a *command.Answer) {
		if a.Outcome.Status == command.Missed {
			decide(func() { r.after(turnPoll, s.awaitTurn) })
		} else {
			decide(s.checkTargets)
		}
	}
	for ; shard < s.shardCount && silent < mostSilentLeaders; shard++ {
		if s.turnShard = shard; s.askTurn(false, answered) {
			r.after(turnTimeout, func() { decide(func() { s.awaitTurnFrom(shard+1, silent+1) }) })
			return
		}
	}
	s.checkTargets()
}

func (s *moveSteps) checkTargets() {
	r := s.request()
	if r.Attempt != nil { // an earlier copy has checked them
		s.take()
		return
	}
	s.askAll(s.targets, &command.Room{Space: r.move.Space}, s.isWaiting, func(outcome *command.Outcome) {
		if outcome.Code == string(errcode.DiskFull) {
			s.refusal, r.Cancel = r.replyFor(0, outcome, &wire.Reply{}), true
		}
		s.take()
	})
}

// askAll calls then with the first outcome that is not Done, or else with the last, while the answer is wanted.
func (s *moveSteps) askAll(shards []uint32, c command.Command, isWanted func() bool, then func(*command.Outcome)) {
	r, pending := s.request(), len(shards)
	if pending == 0 {
		then(&command.Outcome{Status: command.Done})
		return
	}
	var fan *fanOut
	answered := func(a *command.Answer) {
		if pending--; pending == 0 || a.Outcome.Status != command.Done {
			then(&a.Outcome)
		} else {
			fan.advance()
		}
	}
	fan = r.gateway.fanOut(len(shards), func(i int) {
		if isWanted() {
			r.call(shards[i], c, answered)
		}
	})
}

func (s *moveSteps) take() {
	r := s.request()
	r.withdrawCalls()
	s.isTaking, r.operation = true, s.operation
	r.operation.start()
}

// holdsBack sees the request's reply, which it may change, and reports whether it will reply itself later.
func (s *moveSteps) holdsBack(reply *wire.Reply) bool {
	r := s.request()
	if s.refusal != nil && (reply.Code == string(errcode.Timeout) || reply.Code == s.refusal.Code) {
		*reply = *s.refusal
	}
	if s.foundNone || reply.Count > 0 {
		return false
	}
	s.askTurn(true, nil)
	switch {
	case reply.Code != "" || len(s.targets) == 0:
		return false
	case r.Cancel:
		*reply = wire.Reply{Code: string(errcode.Timeout), Message: timedOut}
		return false
	}
	r.withdrawCalls()
	s.foundNone, r.operation = true, s
	s.askAll(r.shards, &command.Arrivals{Space: r.move.Space}, func() bool { return !r.ended }, func(outcome *command.Outcome) { r.conclude(0, outcome) })
	return true
}
