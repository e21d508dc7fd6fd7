package match

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// filling is the part of its batch that a queued move has found so far. It searches on until searchEnd.
type filling struct {
	found     *Reservation
	searchEnd time.Duration
}

func (c *Call) isMove() bool {
	take, ok := c.Command.(*command.Take)
	return ok && take.Move != nil
}

// searchesOn reports whether a move keeps its matches and stays queued, since its search was only cut short.
func (l *Leader) searchesOn(c *Call, held *Reservation, budget int) bool {
	if held == nil || held.count >= c.want || held.bytes >= limits.BatchBytes || budget > 0 && !held.group.free.Reader.Waiting() || !c.isMove() {
		return false
	}
	if c.filling == nil {
		c.filling, l.shipments.searching = &filling{searchEnd: l.Now() + kernel.SearchTime}, append(l.shipments.searching, c)
	}
	if l.Now() >= c.filling.searchEnd {
		return false
	}
	c.filling.found = held
	return true
}

// takeFound hands over what a move has found so far. It is nil for other calls.
func (c *Call) takeFound() (found *Reservation) {
	if f := c.filling; f != nil {
		found, f.found = f.found, nil
	}
	return found
}

func (l *Leader) tickFillings() {
	l.shipments.searching = slices.DeleteFunc(l.shipments.searching, func(c *Call) bool {
		isOver := c.place == nil || l.Now() >= c.filling.searchEnd+offerTime
		if isOver {
			l.release(c.takeFound())
			c.filling = nil
		}
		return isOver
	})
}
