package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The updates of a finish cannot fail or be tried again, so each replica finds their matches
// as it applies them. In a large bag the leader searches first, a little in each turn, and
// logs what it saw. Only that finish waits.

// scout searches one bag for the first two matches of one pattern.
type scout struct {
	query
	firstTwo
	call *call
}

type scouts struct {
	awake []*scout
	// deliveries have scouts out, or came after one from the same shard that has.
	deliveries []*call
}

// proposeEffects logs a Settle or Deliver, once it has the sightings that it needs.
func (l *leader) proposeEffects(c *call) {
	l.machine.Unsighted(c.Command, func(space uint64, pattern []byte) {
		s := &scout{query: newQuery(space, wire.Waiting, pattern), call: c}
		c.scouts++
		l.wakeScout(s)
	})
	switch {
	case c.Kind == command.KindDeliver && (c.scouts > 0 || len(l.scouts.deliveries) > 0):
		l.scouts.deliveries = append(l.scouts.deliveries, c)
		l.proposeDeliveries()
	case c.Kind == command.KindDeliver:
		l.propose(c)
	case c.scouts > 0:
		l.delaySettle(c)
	default:
		l.proposeSettle(c)
	}
}

func (l *leader) wakeScout(s *scout) {
	l.scouts.awake = append(l.scouts.awake, s)
	l.markDirty()
}

func (l *leader) serveScouts() {
	for budget := 2 * searchBudget; budget > 0 && len(l.scouts.awake) > 0; {
		s := l.scouts.awake[0]
		l.scouts.awake[0], l.scouts.awake = nil, l.scouts.awake[1:]
		switch unfinished := s.search(&s.query, l.store, &budget); {
		case unfinished == nil:
			l.scoutReturned(s)
		case unfinished.Waiting():
			unfinished.Then(func() { l.wakeScout(s) })
		default:
			l.wakeScout(s)
		}
	}
	if len(l.scouts.awake) > 0 {
		l.markDirty()
	}
}

func (l *leader) scoutReturned(s *scout) {
	c := s.call
	c.Sightings = append(c.Sightings, command.Sighting{Space: s.space, Pattern: s.pattern.Encoded, First: s.first, Next: s.next})
	switch c.scouts--; {
	case c.scouts > 0:
	case c.Kind == command.KindDeliver:
		l.proposeDeliveries()
	default:
		l.proposeSettle(c)
	}
}

// proposeDeliveries keeps each shard's letters in order, or they would be turned away.
func (l *leader) proposeDeliveries() {
	var held []uint32
	l.scouts.deliveries = slices.DeleteFunc(l.scouts.deliveries, func(c *call) bool {
		if from := c.Command.(*command.Deliver).From; c.scouts > 0 || slices.Contains(held, from) {
			held = append(held, from)
			return false
		}
		l.propose(c)
		return true
	})
}
