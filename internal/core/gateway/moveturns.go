package gateway

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// Rival moves line up at the first shard that answers. See leader/moves.go. Across a partition that may be a
// different one for each, so a move also needs the turn at its own shards, which a rival must reach to do harm.

const (
	// A move that must wait asks for its turn every turnPoll. It asks the next shard if a leader is silent for turnTimeout.
	turnPoll, turnTimeout = 50 * time.Millisecond, time.Second
	// After this many silent leaders it goes on to its own shards.
	mostSilentLeaders = 3
)

// askTurn reports whether there may be an answer. The call outlives its request, so that a shard which is down comes to count as stuck.
func (s *moveSteps) askTurn(shard uint32, ends bool, handler link.Handler) bool {
	r := s.request()
	if r.gateway.links.IsStuck(shard) {
		return false
	}
	r.gateway.call(shard, &command.Turn{From: r.Space, To: r.move.Space, Pattern: r.Pattern, Priority: r.move.Priority, Ends: ends}, handler)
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
			decide(s.awaitOwnTurns)
		}
	}
	for ; shard < s.shardCount && silent < mostSilentLeaders; shard++ {
		if s.turnShard = shard; s.askTurn(shard, false, answered) {
			r.after(turnTimeout, func() { decide(func() { s.awaitTurnFrom(shard+1, silent+1) }) })
			return
		}
	}
	s.awaitOwnTurns()
}

// ownShards are those that the tuples may come from or go to, apart from the one that has been asked already.
func (s *moveSteps) ownShards() []uint32 {
	shards := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.request().shards, s.targets))))
	return slices.DeleteFunc(shards, func(shard uint32) bool { return shard == s.turnShard })
}

// awaitOwnTurns goes on unless one of the move's own shards says in time that a rival has the turn.
func (s *moveSteps) awaitOwnTurns() {
	r, shards := s.request(), s.ownShards()
	if shards = slices.DeleteFunc(shards, r.gateway.links.IsStuck); len(shards) == 0 {
		s.checkTargets()
		return
	}
	var fan *fanOut
	pending, isDecided := len(shards), false
	decide := func(next func()) {
		if fan.stop(); !isDecided && s.isWaiting() {
			isDecided = true
			next()
		}
	}
	answered := func(a *command.Answer) {
		switch pending--; {
		case a.Outcome.Status == command.Missed:
			decide(s.stepBack)
		case pending == 0:
			decide(s.checkTargets)
		default:
			fan.advance()
		}
	}
	fan = r.gateway.fanOut(len(shards), func(i int) {
		if s.isWaiting() {
			s.askTurn(shards[i], false, answered)
		}
	})
	r.after(turnTimeout, func() { decide(s.checkTargets) })
}

// stepBack frees the move's own shards for a while of random length, since a rival may have the turn at only some of them.
func (s *moveSteps) stepBack() {
	r := s.request()
	s.endOwnTurns()
	r.after(turnPoll+time.Duration(r.gateway.env.Random()%uint64(4*turnPoll)), s.awaitTurn)
}

func (s *moveSteps) endOwnTurns() {
	for _, shard := range s.ownShards() {
		s.askTurn(shard, true, nil)
	}
}
