package match

import (
	"container/list"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
)

// Some calls assume that the whole bag is on its home shard: a take's attempt 0, a Queue, and a Read that has no match.
// The home of a wide bag answers those with Wide. That is final, since the bag stays wide, and so it needs no entry and no barrier.

// turnedAwayInStep is how many blocked calls are told in one step that their bag has become wide.
var turnedAwayInStep = threshold.Of(2048, 2)

// isOutgrown reports whether c is one of those calls, and its bag is wide.
func (l *Leader) isOutgrown(c *Call) bool {
	isDirected := c.Kind == command.KindRead || c.isQueued || c.Kind == command.KindTake && c.IfNone != command.Once && c.Request().Attempt == 0
	return isDirected && l.Machine.Spans.IsWide(c.Space, c.Area, c.Pattern)
}

// turnAway answers a call that isOutgrown. A take may have an outcome by now.
func (l *Leader) turnAway(c *Call) {
	if c.place != nil {
		c.unpark()
	}
	if c.Kind == command.KindTake {
		l.release(c.takeFound())
		l.answerRetry(c, l.Decided(c))
	} else {
		c.Answer(command.Outcome{Status: command.Wide})
	}
}

// TurnAwayDirected ends the waits that began while a bag of the space was narrow. There may be a million.
func (l *Leader) TurnAwayDirected(space uint64) {
	var parked []*Call
	for place := l.waiters.all.Front(); place != nil; place = place.Next() {
		g := place.Value.(*group)
		if g.Space != space || g.Bag == "" || l.Machine.Spans.Span(space, g.Bag.Signature()) == nil {
			continue
		}
		for _, queue := range [...]*list.List{&g.takers, &g.readers, &g.peekers} {
			for at := queue.Front(); at != nil; at = at.Next() {
				parked = append(parked, at.Value.(*Call))
			}
		}
	}
	for calls := range slices.Chunk(parked, turnedAwayInStep) {
		l.QueueSearch(func() {
			l.Spend(len(calls) * kernel.StepCost)
			for _, c := range calls {
				switch update, isUpdate := c.Command.(*command.Update); {
				case c.place == nil:
				case l.isOutgrown(c):
					l.turnAway(c)
				case isUpdate: // Its match may come to a part.
					c.unpark()
					l.ServeUpdate(c, update)
				}
			}
		})
	}
}

// versionOf is zero for a wide bag, so that no gateway's copy of it is ever confirmed.
func (l *Leader) versionOf(bag store.BagKey) command.BagVersion {
	if bag != "" && l.Machine.Spans.Epoch(bag.Space()) != 0 && l.Machine.Spans.Span(bag.Space(), bag.Signature()) != nil {
		return command.BagVersion{}
	}
	return l.Machine.BagVersion(bag)
}
