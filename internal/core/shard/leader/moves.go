package leader

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// These are a leader's answers to what a gateway asks before and after a move's batch. See gateway/movesteps.go.

func (l *leader) awaitArrivals(c *call) {
	l.awaitDelivery(c, &command.Outcome{Status: command.Done, Receipts: l.machine.MovedTo(c.Space)}, nil, 0)
}

// Of rival moves, the latest waits for the others. No tuple's safety depends on that, so turns are not replicated.

// A turn lapses if its move has not asked for this long.
const turnIdle = 3 * time.Second

// turn is a move that has its turn, or waits for it. Equal moves share one.
type turn struct {
	*command.Turn
	askedAt time.Duration
	waits   bool
}

func (l *leader) serveTurn(c *call, asked *command.Turn) {
	isAsked := func(t *turn) bool { return t.IsSameMove(asked) }
	l.turns = slices.DeleteFunc(l.turns, func(t *turn) bool { return l.now()-t.askedAt > turnIdle || asked.Ends && isAsked(t) })
	place, answer := slices.IndexFunc(l.turns, isAsked), &command.Answer{Outcome: command.Outcome{Status: command.Done}}
	if place < 0 && !asked.Ends && len(l.turns) < command.MostTurns {
		place, l.turns = len(l.turns), append(l.turns, &turn{Turn: asked})
	}
	if place >= 0 {
		t := l.turns[place]
		t.askedAt, t.IsRunning, t.Upstream = l.now(), t.IsRunning || asked.IsRunning, asked.Upstream
		var earlier command.Turns
		for _, other := range l.turns[:place] {
			earlier = append(earlier, other.Turn)
		}
		if t.waits = t.ClosesCircle(earlier); t.waits {
			answer.Outcome.Status = command.Missed
		} else if neighbours := l.neighboursOf(t.Turn); len(neighbours) > 0 {
			answer.Body = wire.Append(nil, &neighbours)
		}
	}
	c.ticket.Answer(answer)
}

// neighboursOf returns the moves that have their turn here, and feed t or are fed by it. Only feeders come with their
// Upstream, since that of the others would tell t again what it has told them.
func (l *leader) neighboursOf(t *command.Turn) (neighbours command.Turns) {
	for _, other := range l.turns {
		switch {
		case other.waits:
		case other.Feeds(t):
			neighbours = append(neighbours, other.Turn)
		case t.Feeds(other.Turn):
			neighbours = append(neighbours, other.Bare())
		}
	}
	return neighbours.Bounded()
}
