package command

import (
	"bytes"
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Moves are rivals if they can pass a tuple around in a circle. Side by side they might never end, so they take turns.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Turn

// TurnShard is the shard whose leader keeps the turns of all moves. While it is down, the next one that answers does.
const TurnShard = 0

// MostTurns bounds every list of turns. Further moves go on without one.
const MostTurns = 256

// Turn asks whether a move may make its next batch, and needs cluster version 3. It is answered with Missed while
// a rival has its turn. Otherwise the answer's Body may have Turns: those of the moves that feed it or that it feeds.
type Turn struct {
	From, To uint64
	Pattern  []byte
	// Priority is nil if the tuples keep theirs.
	Priority *uint8
	// Ends gives the turn up.
	Ends bool
	// IsRunning is set once the move has had its turn at all its shards.
	IsRunning bool
	// Upstream are the running moves that feed this one, directly or not, as far as its gateway has heard.
	Upstream Turns

	parsed *tuple.Pattern `msg:"-"`
}

// Turns is a list of moves.
type Turns []*Turn

func (t *Turn) pattern() *tuple.Pattern {
	if t.parsed == nil {
		t.parsed = tuple.MustParsePattern(t.Pattern)
	}
	return t.parsed
}

func (t *Turn) hasTargetOf(other *Turn) bool {
	return t.From == other.From && t.To == other.To &&
		(t.Priority == nil) == (other.Priority == nil) && (t.Priority == nil || *t.Priority == *other.Priority)
}

// IsSameMove reports whether two moves are equal, and so share a turn.
func (t *Turn) IsSameMove(other *Turn) bool {
	return t.hasTargetOf(other) && bytes.Equal(t.Pattern, other.Pattern)
}

// Feeds reports whether t can make new matches for another move.
func (t *Turn) Feeds(other *Turn) bool {
	return t.To == other.From && !t.hasTargetOf(other) && t.pattern().MayOverlap(other.pattern())
}

// Feeders returns those of the moves that can bring a tuple to t, directly or through the others.
func (t *Turn) Feeders(moves Turns) Turns {
	reached, isReached := Turns{t}, make([]bool, len(moves))
	for next := 0; next < len(reached); next++ {
		for i, other := range moves {
			if !isReached[i] && other.Feeds(reached[next]) {
				isReached[i], reached = true, append(reached, other)
			}
		}
	}
	return reached[1:]
}

// ClosesCircle reports whether the other moves can bring a tuple that t has moved back to it.
func (t *Turn) ClosesCircle(others Turns) bool {
	return slices.ContainsFunc(t.Feeders(others), t.Feeds)
}

// Bare returns a copy without Upstream.
func (t *Turn) Bare() *Turn {
	bare := *t
	bare.Upstream = nil
	return &bare
}

// turnsBytes bounds a list of turns that is sent.
const turnsBytes = 1 << 20

// Bounded returns as many of the first turns as may be sent.
func (list Turns) Bounded() Turns {
	bytes := 0
	for i, t := range list {
		if bytes += t.Msgsize(); bytes > turnsBytes || i == MostTurns {
			return list[:i]
		}
	}
	return list
}

//revive:disable:exported

func (*Turn) Kind() Kind { return KindTurn }
