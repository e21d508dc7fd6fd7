package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// A page of a scan or count, or an inspection, is bounded work, but any number may come in one turn.
// So a node does about one page's worth between two flushes, and the rest wait in a queue. They have
// passed their read barrier, and any later state answers them as well.

// What copying and reporting cost, in the units of pageBudget.
const bytesPerCost, rowCost, callCost = 64, 32, 16

type bulkQueue struct {
	calls []*call
	// spent is the work since the last flush.
	spent int
}

func (l *leader) serveBulk(c *call) {
	if q := &l.host.bulk; len(q.calls) == 0 && q.spent < pageBudget || l.isQuickCount(c) {
		l.runBulk(c)
	} else {
		c.ticket.Await(c)
		q.calls = append(q.calls, c)
	}
}

// isQuickCount reports whether c counts a whole bag, which needs no search.
func (l *leader) isQuickCount(c *call) bool {
	if c.Kind != command.KindCount {
		return false
	}
	q := l.newQuery(c.Space, c.Area, c.Pattern)
	return q.bag != "" && !q.pattern.Selective()
}

func (l *leader) runBulk(c *call) {
	l.host.bulk.spent += callCost
	switch asked := c.Command.(type) {
	case *command.Count:
		l.count(c, asked.Cursor)
	case *command.Scan:
		l.scan(c, asked)
	case *command.Top:
		l.top(c, asked)
	case *command.Inspect:
		report := l.inspect()
		c.ticket.Answer(new(report))
		l.host.bulk.calls = slices.DeleteFunc(l.host.bulk.calls, func(other *call) bool {
			alike := other.leader == l && other.Kind == command.KindInspect
			if alike {
				other.ticket.Answer(new(report))
			}
			return alike
		})
	}
}

func (q *bulkQueue) flush() {
	for q.spent = 0; len(q.calls) > 0 && q.spent < pageBudget; {
		c := q.calls[0]
		q.calls = dropFirst(q.calls)
		switch {
		case c.leader.deposed:
		case c.withdrawn:
			c.answer(command.Outcome{Status: command.Cancelled})
		default:
			c.leader.runBulk(c)
		}
	}
}
