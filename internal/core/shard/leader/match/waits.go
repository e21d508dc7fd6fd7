package match

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/search"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A wait for the end of a campaign must also hear of matches that are delayed.

// noteDelayed tells the waits that newly delayed tuples match.
func (l *Leader) noteDelayed(bag store.BagKey, first uint64, batch []byte) {

	l.waiters.eachMatch(bag.In(wire.Waiting), batch, func(g *group, _ []byte, _ uint64) {
		if g.delayed != nil {
			g.delayed.Add(bag, first)
		}
		answerWaits(g)
	})
}

// answerWaits tells the group's watches of work in progress that there is some.
func answerWaits(g *group) {
	for place := g.readers.Front(); place != nil; {
		c := place.Value.(*Call)
		place = place.Next()
		if c.inProgress {
			c.unpark()
			c.Answer(command.Outcome{Status: command.Done})
		}
	}
}

// answerWaitsWithDelayed calls answerWaits if a match is delayed. If it cannot tell yet, it returns the reader that had to stop.
func (l *Leader) answerWaitsWithDelayed(g *group, budget *int) (unfinished *store.Reader) {
	if !l.Machine.Delays.HasDelayed(g.Space) || g.Area != wire.Waiting || !slices.ContainsFunc(g.undecided, func(c *Call) bool { return c.inProgress }) {
		return nil
	}
	if g.delayed == nil {
		g.delayed = new(delayedSearch{Query: search.NewQuery(l.Machine, g.Space, wire.Delayed, g.Pattern.Encoded)})
		g.delayed.Restart()
	}
	s := g.delayed
	switch match := s.FindAny(&s.Query, l.Store, budget); {
	case match != nil:
		answerWaits(g)
	case !s.Exhausted():
		return &s.Reader
	}
	return nil
}

// delayedSearch finds any delayed match of a group's pattern.
type delayedSearch struct {
	search.Query
	search.Places
}
