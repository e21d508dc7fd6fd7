package leader

import (
	"bytes"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// These are a leader's answers to what a gateway asks before and after a move's batch. See gateway/movesteps.go.

func (l *leader) answerRoom(c *call) {
	if l.host.diskFull(l.shard) {
		c.answer(command.Refuse(errcode.New(errcode.DiskFull,
			"a disk of shard %d, which the tuples may go to, is nearly full; take tuples out, drop a space or free some room", l.shard)))
	} else {
		c.answer(command.Outcome{Status: command.Done})
	}
}

func (l *leader) awaitArrivals(c *call) {
	l.awaitDelivery(c, &command.Outcome{Status: command.Done, Receipts: l.machine.MovedTo(c.Space)}, nil, 0)
}

// Moves are rivals if they can pass a tuple around in a circle. Side by side they might never end, so the latest
// waits for the others. No tuple's safety depends on that, so turns are not replicated.

const (
	// A turn lapses if its move has not asked for this long.
	turnIdle = 3 * time.Second
	// mostTurns bounds the list. Further moves go on without a turn.
	mostTurns = 256
)

// turn is a move that has its turn, or waits for it. Equal moves share one.
type turn struct {
	command.Turn
	pattern *tuple.Pattern
	askedAt time.Duration
}

func (t *turn) hasTargetOf(other *command.Turn) bool {
	return t.From == other.From && t.To == other.To &&
		(t.Priority == nil) == (other.Priority == nil) && (t.Priority == nil || *t.Priority == *other.Priority)
}

// feeds reports whether t can make new matches for another move.
func (t *turn) feeds(other *turn) bool {
	return t.To == other.From && !t.hasTargetOf(&other.Turn) && t.pattern.MayOverlap(other.pattern)
}

// closesCircle reports whether the earlier moves can bring a tuple that t has moved back to it.
func (t *turn) closesCircle(earlier []*turn) bool {
	isReached := make([]bool, len(earlier))
	for reached := []*turn{t}; len(reached) > 0; reached = reached[1:] {
		for i, next := range earlier {
			if !isReached[i] && reached[0].feeds(next) {
				if next.feeds(t) {
					return true
				}
				isReached[i], reached = true, append(reached, next)
			}
		}
	}
	return false
}

func (l *leader) serveTurn(c *call, asked *command.Turn) {
	isAsked := func(t *turn) bool { return t.hasTargetOf(asked) && bytes.Equal(t.Pattern, asked.Pattern) }
	l.turns = slices.DeleteFunc(l.turns, func(t *turn) bool { return l.now()-t.askedAt > turnIdle || asked.Ends && isAsked(t) })
	place, status := slices.IndexFunc(l.turns, isAsked), command.Done
	if place < 0 && !asked.Ends && len(l.turns) < mostTurns {
		t := &turn{Turn: *asked, pattern: tuple.MustParsePattern(asked.Pattern)}
		place, l.turns = len(l.turns), append(l.turns, t)
	}
	if place >= 0 {
		l.turns[place].askedAt = l.now()
		if l.turns[place].closesCircle(l.turns[:place]) {
			status = command.Missed
		}
	}
	c.answer(command.Outcome{Status: status})
}
