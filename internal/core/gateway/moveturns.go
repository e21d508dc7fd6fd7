package gateway

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Rival moves line up at the first shard that answers. See leader/moves.go. Across a partition that may be a
// different one for each, so a move also needs the turn at its own shards, which its neighbours in a circle must
// reach to do harm. No one of those sees a circle of three spaces or more. So each names the move's neighbours, and
// what feeds them, and the gateway looks for a circle among all that it has heard of.

const (
	// A move that must wait asks for its turn every turnPoll. It asks the next shard if a leader is silent for turnTimeout.
	turnPoll, turnTimeout = 50 * time.Millisecond, time.Second
	// After this many silent leaders it goes on to its own shards.
	mostSilentLeaders = 3
	// A move that has no neighbours asks again only after turnTrust, which is well before its turn lapses.
	turnTrust = time.Second
	// turnMemory is how long a gateway remembers a move that has had its turn.
	turnMemory = 3 * time.Second
)

// grantedTurn is what a gateway remembers of a move between its batches.
type grantedTurn struct {
	// shard is the first that was asked.
	shard        uint32
	trustedUntil time.Duration
	upstream     command.Turns
}

// turn returns what the move's shards are told of it.
func (s *moveSteps) turn() *command.Turn {
	r := s.request()
	turn := &command.Turn{From: r.Space, To: r.move.Space, Pattern: r.Pattern, Priority: r.move.Priority}
	if s.turnKey == "" {
		s.turnKey = string(wire.Append(nil, turn))
	}
	if granted := r.gateway.turns[s.turnKey]; granted != nil {
		turn.IsRunning, turn.Upstream = true, granted.upstream
	}
	return turn
}

// askTurn reports whether there may be an answer. The call outlives its request, so that a shard which is down comes to count as stuck.
func (s *moveSteps) askTurn(shard uint32, turn *command.Turn, handler link.Handler) bool {
	g := s.request().gateway
	if g.links.IsStuck(shard) {
		return false
	}
	askedAt := g.env.Now()
	g.call(shard, turn, func(a *command.Answer) {
		// The move may have ended while the shard was stuck, which has then missed that.
		if g.env.Now()-askedAt >= turnTimeout && s.request().ended && g.turns[s.turnKey] == nil {
			s.endTurnAt(shard)
		}
		handler(a)
	})
	return true
}

func (s *moveSteps) awaitTurn() {
	g, turn := s.request().gateway, s.turn()
	if granted := g.turns[s.turnKey]; granted != nil && g.env.Now() < granted.trustedUntil && s.isWaiting() {
		s.turnShard = granted.shard
		s.take()
		return
	}
	round := &turnRound{turn: turn}
	// A move that asks every shard anyway meets any rival there. It lines up first only once it has met one.
	if own := s.ownShards(); len(own)+1 == int(s.shardCount) && len(own) > 0 && !s.hasMetRival {
		s.awaitTurnsAt(append([]uint32{s.turnShard}, own...), round)
		return
	}
	s.awaitTurnFrom(round, command.TurnShard, 0)
}

// turnRound is one question to each of a move's shards.
type turnRound struct {
	turn *command.Turn
	// heard are the other moves that the answers have named.
	heard command.Turns
}

func (round *turnRound) hear(a *command.Answer) {
	var neighbours command.Turns
	_, _ = neighbours.UnmarshalMsg(a.Body) // an empty body has none
	for _, neighbour := range neighbours {
		for _, move := range append(command.Turns{neighbour.Bare()}, neighbour.Upstream...) {
			if known := slices.IndexFunc(round.heard, move.IsSameMove); known >= 0 {
				round.heard[known].IsRunning = round.heard[known].IsRunning || move.IsRunning
			} else if !move.IsSameMove(round.turn) && len(round.heard) < command.MostTurns {
				round.heard = append(round.heard, move)
			}
		}
	}
}

// awaitTurnFrom asks the first shard from this one on that is not stuck. silent counts the earlier ones that gave no answer.
func (s *moveSteps) awaitTurnFrom(round *turnRound, shard uint32, silent int) {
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
			decide(func() { s.forgetEarlyProbe(); r.after(turnPoll, s.awaitTurn) })
		} else {
			decide(func() { round.hear(a); s.awaitOwnTurns(round) })
		}
	}
	for ; shard < s.shardCount && silent < mostSilentLeaders; shard++ {
		if s.turnShard = shard; s.askTurn(shard, round.turn, answered) {
			r.after(turnTimeout, func() { decide(func() { s.awaitTurnFrom(round, shard+1, silent+1) }) })
			return
		}
	}
	s.awaitOwnTurns(round)
}

// ownShards are those that the tuples may come from or go to, apart from the one that has been asked already.
func (s *moveSteps) ownShards() []uint32 {
	shards := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.request().span.Shards(), s.targets.Shards()))))
	return slices.DeleteFunc(shards, func(shard uint32) bool { return shard == s.turnShard })
}

func (s *moveSteps) awaitOwnTurns(round *turnRound) { s.awaitTurnsAt(s.ownShards(), round) }

// awaitTurnsAt goes on unless one of these shards says in time that a rival has the turn.
func (s *moveSteps) awaitTurnsAt(shards []uint32, round *turnRound) {
	r := s.request()
	conclude := func() { s.concludeRound(round) }
	if shards = slices.DeleteFunc(shards, r.gateway.links.IsStuck); len(shards) == 0 {
		conclude()
		return
	}
	var fan *fanOut
	pending, isDecided := len(shards), false
	decide := func(next func()) {
		if fan.Stop(); !isDecided && s.isWaiting() {
			isDecided = true
			next()
		}
	}
	answered := func(a *command.Answer) {
		round.hear(a)
		switch pending--; {
		case a.Outcome.Status == command.Missed:
			decide(s.stepBack)
		case pending == 0:
			decide(conclude)
		default:
			fan.Advance()
		}
	}
	fan = r.gateway.fanOutWide(len(r.Pattern), len(shards), func(i int) {
		if s.isWaiting() {
			s.askTurn(shards[i], round.turn, answered)
		}
	})
	r.after(turnTimeout, func() { decide(conclude) })
}

// concludeRound follows a round in which no shard has refused the turn. A running move gives way only to others that are.
// A new one with neighbours asks twice: of those that start at once, the last to be listed everywhere then sees all the others.
func (s *moveSteps) concludeRound(round *turnRound) {
	g, turn := s.request().gateway, round.turn
	running := slices.DeleteFunc(slices.Clone(round.heard), func(move *command.Turn) bool { return !move.IsRunning })
	switch {
	case turn.ClosesCircle(running) || !turn.IsRunning && turn.ClosesCircle(round.heard):
		s.stepBack()
	case !turn.IsRunning && len(round.heard) > 0 && !s.hasAskedOnce:
		s.hasAskedOnce = true
		s.awaitTurn()
	default:
		key, granted := s.turnKey, &grantedTurn{shard: s.turnShard, upstream: turn.Feeders(running).Bounded()}
		if len(round.heard) == 0 {
			granted.trustedUntil = g.env.Now() + turnTrust
		}
		g.turns[key] = granted
		g.after(turnMemory, func() {
			if g.turns[key] == granted {
				delete(g.turns, key)
			}
		})
		s.take()
	}
}

// stepBack gives up the turn for a while of random length, since a rival may have it at only some of their shards.
func (s *moveSteps) stepBack() {
	r := s.request()
	s.endTurn()
	s.forgetEarlyProbe()
	s.hasAskedOnce, s.hasMetRival = false, true
	r.after(turnPoll+time.Duration(r.gateway.env.Random()%uint64(4*turnPoll)), s.awaitTurn)
}

// endTurn also tells the shards that the move has passed over for their silence, since it may have lined up there too.
func (s *moveSteps) endTurn() {
	shards := s.ownShards()
	for shard := uint32(command.TurnShard); shard <= s.turnShard; shard++ {
		if !slices.Contains(shards, shard) {
			shards = append(shards, shard)
		}
	}
	s.endTurnAt(shards...)
	delete(s.request().gateway.turns, s.turnKey)
}

func (s *moveSteps) endTurnAt(shards ...uint32) {
	g, end := s.request().gateway, s.turn().Bare()
	end.Ends = true
	for _, shard := range shards {
		if !g.links.IsStuck(shard) {
			g.call(shard, end, nil)
		}
	}
}
