package gateway

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// From cluster version 3 on, a move's take stands between further steps:
//
//  1. It waits for its turn among rival moves. See moveturns.go.
//  2. If it goes to another space, the shards there must show a majority and room, since nobody can take a tuple that is on its way.
//  3. After the take, "none" waits for the batches that earlier requests have left on their way to that space.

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
	s.askTurn(s.turnShard, true, nil)
	s.endOwnTurns()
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
