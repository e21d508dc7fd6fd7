package match

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/leader/search"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The updates of a finish cannot fail or be tried again, so each replica finds their matches
// as it applies them. In a large bag the leader searches first, a little in each turn, and
// logs what it saw. Only that finish waits.

// preSearch searches one bag for the first two matches of one pattern.
type preSearch struct {
	bag     store.BagKey
	pattern *tuple.Pattern
	firstTwo
	call *Call
}

type preSearches struct {
	awake []*preSearch
	// deliveries have pre-searches out, or came after one from the same shard that has.
	deliveries []*Call
}

// ProposeEffects logs a Settle, Deliver, Resolve or Try, once it has the search hints that it needs.
func (l *Leader) ProposeEffects(c *Call) {
	l.Machine.Updates.UpdatesToSearch(c.Command, func(space uint64, pattern []byte) {
		q := search.NewQuery(l.Machine, space, wire.Waiting, pattern)
		for bag := range l.Machine.EachPriority(q.Bag) {
			c.preSearches++
			l.wakePreSearch(&preSearch{bag: bag, pattern: q.Pattern, call: c})
		}
	})
	switch {
	case c.Kind == command.KindDeliver && (c.preSearches > 0 || len(l.preSearches.deliveries) > 0):
		l.preSearches.deliveries = append(l.preSearches.deliveries, c)
		l.proposeDeliveries()
	case c.Kind != command.KindSettle:
		if c.preSearches == 0 {
			l.Propose(&c.Call)
		}
	case c.preSearches > 0:
		l.needs.PauseForSearch(&c.Call)
	default:
		l.proposeSettle(c)
	}
}

func (l *Leader) wakePreSearch(s *preSearch) {
	l.preSearches.awake = append(l.preSearches.awake, s)
	l.MarkDirty()
}

func (l *Leader) servePreSearches() {
	for budget := 2 * kernel.SearchBudget; budget > 0 && len(l.preSearches.awake) > 0; {
		s := l.preSearches.awake[0]
		l.preSearches.awake[0], l.preSearches.awake = nil, l.preSearches.awake[1:]
		switch unfinished := s.search(s.bag, s.pattern, l.Store, &budget); {
		case unfinished == nil:
			l.preSearchEnded(s)
		case unfinished.Waiting():
			unfinished.Then(func() { l.wakePreSearch(s) })
		default:
			l.wakePreSearch(s)
		}
	}
	if len(l.preSearches.awake) > 0 {
		l.MarkDirty()
	}
}

func (l *Leader) preSearchEnded(s *preSearch) {
	c := s.call
	c.SearchHints = append(c.SearchHints, s.hint(s.bag, s.pattern))
	c.preSearches--
	switch {
	case c.preSearches > 0:
	case c.Kind == command.KindDeliver:
		l.proposeDeliveries()
	case c.Kind == command.KindSettle:
		l.proposeSettle(c)
	default:
		l.Propose(&c.Call)
	}
}

// proposeDeliveries keeps each shard's messages in order, or they would be turned away.
func (l *Leader) proposeDeliveries() {
	var held []uint32
	l.preSearches.deliveries = slices.DeleteFunc(l.preSearches.deliveries, func(c *Call) bool {
		if from := c.Command.(*command.Deliver).From; c.preSearches > 0 || slices.Contains(held, from) {
			held = append(held, from)
			return false
		}
		l.Propose(&c.Call)
		return true
	})
}
