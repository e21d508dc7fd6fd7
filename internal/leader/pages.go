package leader

import (
	"github.com/shardline/shardline/internal/command"
	"github.com/shardline/shardline/internal/limits"
	"github.com/shardline/shardline/internal/store"
	"github.com/shardline/shardline/internal/wire"
)

// Counts and scans go a page at a time, so that neither holds up the shard.

// pageBudget is about how many tuples one page may examine.
const pageBudget = 32768

// pager walks the bags of a query from a cursor.
type pager struct {
	query
	shard  *store.Shard
	at     lead
	ended  bool
	budget int
}

func (l *leader) newPager(c *call) *pager {
	p := &pager{shard: l.store, budget: pageBudget}
	if len(c.Cursor) == 0 {
		p.start(newQuery(c.Space, c.Area, c.Pattern))
		return p
	}
	area, from, signature, _ := command.ReadCursor(c.Cursor)
	p.query = newQuery(c.Space, area, c.Pattern)
	p.at = lead{store.NewBagKey(c.Space, area, signature), from}
	return p
}

func (p *pager) start(q query) {
	p.query, p.at = q, lead{}
	p.advance()
}

func (p *pager) advance() {
	bag, ok := p.nextBag(p.shard, p.at.bag)
	p.at, p.ended = lead{bag: bag}, !ok
	p.budget -= bagCost
}

func (p *pager) more() bool { return !p.ended && p.budget > 0 }

// find visits the current bag's matches, and moves on if it gets to the end.
func (p *pager) find(visit func(seq uint64, match []byte) bool) {
	var done bool
	if p.at.from, done = p.shard.Find(p.at.bag, p.pattern, p.at.from, &p.budget, visit); done {
		p.advance()
	}
}

func (p *pager) cursor() []byte {
	if p.ended {
		return nil
	}
	return command.NewCursor(p.area, p.at.from, p.at.bag.Signature())
}

// count counts the waiting matches and then the parked ones. The last page adds the claims.
func (l *leader) count(c *call) {
	p := l.newPager(c)
	answer := command.Answer{Outcome: command.Outcome{Status: command.Done}}
	if p.area != wire.Parked {
		if answer.Outcome.Count = p.count(); p.ended && p.area == wire.Waiting {
			p.start(newQuery(c.Space, wire.Parked, c.Pattern))
		}
	}
	if p.area == wire.Parked {
		answer.Parked = p.count()
	}
	if answer.Cursor = p.cursor(); p.ended && c.Area == wire.Waiting {
		answer.Claimed = l.countClaims(newQuery(c.Space, c.Area, c.Pattern))
	}
	c.ticket.Answer(&answer)
}

func (l *leader) countClaims(q query) (count uint64) {
	if q.bag != "" && !q.pattern.Selective() {
		return l.machine.Claimed(q.bag)
	}
	for claim := range l.machine.Claims() {
		if claim.Bag.Space() == q.space && q.pattern.Matches(claim.Tuple) {
			count++
		}
	}
	return count
}

func (p *pager) count() (count uint64) {
	for p.more() {
		if p.pattern.Selective() {
			p.find(func(uint64, []byte) bool { count++; return true })
		} else {
			count += p.shard.Bag(p.at.bag).Live
			p.advance()
		}
	}
	return count
}

func (l *leader) scan(c *call) {
	p := l.newPager(c)
	page := command.Outcome{Status: command.Done}
	for p.more() && page.Count < uint64(c.Max) && len(page.Tuples) < limits.BatchBytes {
		bag, room, bytes := p.at.bag, int(uint64(c.Max)-page.Count), limits.BatchBytes-len(page.Tuples)
		var spans []command.Span
		if p.pattern.Selective() {
			p.find(func(seq uint64, match []byte) bool {
				spans, bytes = append(spans, command.Span{First: seq, End: seq + 1}), bytes-len(match)
				return len(spans) < room && bytes > 0
			})
		} else if first, end, count, _ := l.store.Span(bag, p.at.from, room, bytes); count > 0 {
			spans, p.at.from = []command.Span{{First: first, End: end}}, end
		} else {
			p.advance()
		}
		for _, span := range spans {
			l.machine.Copy(bag, span, &page)
		}
	}
	c.ticket.Answer(&command.Answer{Outcome: page, Cursor: p.cursor()})
}
