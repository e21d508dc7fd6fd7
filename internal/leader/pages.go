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

// tallyCost is the budget that counting one run of bags uses up.
const tallyCost = 8192

// pager walks the bags of a query from a cursor.
type pager struct {
	query
	shard *store.Shard
	at    lead
	// passed says that there is nothing more in at.bag, and ended that no bag follows it.
	passed, ended bool
	budget        int
	reader        store.Reader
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

func (p *pager) start(q query) { p.query, p.at, p.passed, p.ended = q, lead{}, true, false }

// more moves on to the next bag if it is time to, and reports whether to look there now.
func (p *pager) more() bool {
	if p.passed && !p.ended && !p.reader.Waiting() {
		if bag, ok := p.nextBag(&p.reader, p.shard, p.at.bag); !p.reader.Waiting() {
			p.at, p.passed, p.ended = lead{bag: bag}, false, !ok
			p.budget -= bagCost
		}
	}
	return !p.ended && p.budget > 0 && !p.reader.Waiting()
}

// fillPage calls fill, again after each wait for the disk, and then answer.
func (l *leader) fillPage(p *pager, fill, answer func()) {
	if fill(); !p.reader.Waiting() {
		answer()
		return
	}
	p.reader.Then(func() {
		if !l.deposed {
			l.fillPage(p, fill, answer)
		}
	})
}

// find visits the current bag's matches, and moves on if it gets to the end.
func (p *pager) find(visit func(seq uint64, match []byte) bool) {
	p.at.from, p.passed = p.reader.Find(p.shard, p.at.bag, p.pattern, p.at.from, &p.budget, visit)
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
	l.fillPage(p, func() {
		if p.area != wire.Parked {
			if answer.Outcome.Count += p.count(); p.ended && p.area == wire.Waiting {
				p.start(newQuery(c.Space, wire.Parked, c.Pattern))
			}
		}
		if p.area == wire.Parked {
			answer.Parked += p.count()
		}
	}, func() {
		if answer.Cursor = p.cursor(); p.ended && c.Area == wire.Waiting {
			answer.Claimed = l.countClaims(newQuery(c.Space, c.Area, c.Pattern))
		}
		l.answerPage(c, &answer)
	})
}

// answerPage refuses a page whose space was dropped while it waited for the disk.
func (l *leader) answerPage(c *call, answer *command.Answer) {
	if l.machine.Dropped(c.Space) {
		c.answer(command.SpaceDropped())
	} else {
		l.answerPaced(c, answer)
	}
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
		switch {
		case p.pattern.Selective():
			p.find(func(uint64, []byte) bool { count++; return true })
		case !p.pattern.Fields[0].Wild:
			// This does not wait, so that all the areas are counted at one instant.
			count, p.passed = count+p.shard.Bag(p.at.bag).Live, true
		default:
			if live, last := p.reader.Tally(p.shard, p.at.bag); !p.reader.Waiting() {
				count, p.at.bag, p.passed, p.budget = count+live, last, true, p.budget-tallyCost
			}
		}
	}
	return count
}

func (l *leader) scan(c *call) {
	p := l.newPager(c)
	page := command.Outcome{Status: command.Done}
	l.fillPage(p, func() {
		for p.more() && page.Count < uint64(c.Max) && len(page.Tuples) < limits.BatchBytes {
			bag := p.at.bag
			for _, span := range p.nextSpans(int(uint64(c.Max)-page.Count), limits.BatchBytes-len(page.Tuples)) {
				l.machine.Copy(bag, span, &page)
			}
		}
	}, func() { l.answerPage(c, &command.Answer{Outcome: page, Cursor: p.cursor()}) })
}

// nextSpans moves past some of the current bag's matches, and returns them.
func (p *pager) nextSpans(maxCount, maxBytes int) (spans []command.Span) {
	if p.pattern.Selective() {
		p.find(func(seq uint64, match []byte) bool {
			spans, maxBytes = append(spans, command.Span{First: seq, End: seq + 1}), maxBytes-len(match)
			return len(spans) < maxCount && maxBytes > 0
		})
	} else if first, end, count, _ := p.reader.Span(p.shard, p.at.bag, p.at.from, maxCount, maxBytes); count > 0 {
		spans, p.at.from = []command.Span{{First: first, End: end}}, end
	} else {
		p.passed = !p.reader.Waiting()
	}
	return spans
}
