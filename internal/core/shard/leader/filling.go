package leader

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/walks"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// filling is the part of its batch that a queued move has found so far. It searches on until searchEnd.
type filling struct {
	found     *reservation
	searchEnd time.Duration
}

func (c *call) isMove() bool {
	take, ok := c.Command.(*command.Take)
	return ok && take.Move != nil
}

// searchesOn reports whether a move keeps its matches and stays queued, since its search was only cut short.
func (l *leader) searchesOn(c *call, held *reservation, budget int) bool {
	if held == nil || held.count >= c.want || held.bytes >= limits.BatchBytes || budget > 0 && !held.group.free.Reader.Waiting() || !c.isMove() {
		return false
	}
	if c.filling == nil {
		c.filling, l.shipments.searching = &filling{searchEnd: l.now() + walks.SearchTime}, append(l.shipments.searching, c)
	}
	if l.now() >= c.filling.searchEnd {
		return false
	}
	c.filling.found = held
	return true
}

// takeFound hands over what a move has found so far. It is nil for other calls.
func (c *call) takeFound() (found *reservation) {
	if f := c.filling; f != nil {
		found, f.found = f.found, nil
	}
	return found
}

func (l *leader) tickFillings() {
	l.shipments.searching = slices.DeleteFunc(l.shipments.searching, func(c *call) bool {
		isOver := c.place == nil || l.now() >= c.filling.searchEnd+offerTime
		if isOver {
			l.release(c.takeFound())
			c.filling = nil
		}
		return isOver
	})
}
