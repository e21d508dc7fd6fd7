package match

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// If tuples begin with an ID, each has a bag of its own. A batched take that empties its bag therefore
// goes on to the next ones, for as long as they have the same types and priority.

// gather adds the matches of further bags to a Take that has its Pick, while the turn has budget. It returns the size of the whole pick.
func (l *Leader) gather(c *Call) (count, bytes int) {
	first, g := c.held, c.held.group
	count, bytes = first.count, first.bytes
	if g.Bag != "" || first.count == 0 {
		return count, bytes
	}
	allowed := l.Budget.BulkLeft()
	budget, noteCost := allowed, l.Machine.NoteLoadOf(first.bag).Cost(count)
	for count < c.want && bytes < limits.BatchBytes && noteCost < machine.NoteBudget {
		at := g.free.Current(&g.Query, l.Store, &budget)
		if at == nil || !at.Bag.IsAlike(first.bag) {
			break
		}
		// It starts with the bytes so far, so that the whole batch keeps to the limit.
		part := &Reservation{group: g, bag: at.Bag, bytes: bytes, bytesBefore: bytes}
		l.reserve(g, part, c.want-count, &budget)
		if part.count > 0 {
			g.users++
			noteCost += l.Machine.NoteLoadOf(part.bag).Cost(part.count)
			l.exchangeWithOffers(part)
			count, bytes, first.more = count+part.count, part.bytes, append(first.more, part)
			c.Pick.More = append(c.Pick.More, command.BagSpans{Signature: part.bag.Signature(), Spans: part.spans})
		}
	}
	l.Spend(allowed - budget)
	return count, bytes
}
