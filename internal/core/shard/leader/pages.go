package leader

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/scanview"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Long reads go a page at a time, so that none holds up the shard. A page may wait for
// its turn: it has passed its read barrier, and any later state answers it as well.

// pageBudget is about how many tuples one page may examine.
var pageBudget = threshold.Of(32768, 32)

// pager walks the bags of a query from a cursor.
type pager struct {
	query
	// asked is the query's pattern as it came, since a top narrows that.
	asked *tuple.Pattern
	shard *store.Shard
	// view is nil except in a scan that has one.
	view *scanview.View
	at   lead
	// until is command.Cursor.Until.
	until uint64
	// passed says that there is nothing more in at.bag, and ended that no bag follows it.
	passed, ended bool
	// budget is what the present step has left, and stepBudget what each step of a walk gets.
	budget, stepBudget int
	reader             store.Reader
	// inner, unless it is nil, is the pager that has taken the last step for this one.
	inner *pager
}

func (l *leader) newPager(c *call, from []byte) *pager {
	p := &pager{shard: l.store, budget: pageBudget, stepBudget: pageBudget}
	if len(from) == 0 {
		p.start(l.newQuery(c.Space, c.Area, c.Pattern))
		return p
	}
	cursor, _ := command.ReadCursor(from)
	p.start(l.newQuery(c.Space, cursor.Area.Whole(), c.Pattern))
	p.at, p.until, p.passed = lead{bag: store.NewBagKey(c.Space, cursor.Area, cursor.Signature), from: cursor.From}, cursor.Until, false
	return p
}

func (p *pager) start(q query) {
	p.query, p.asked, p.at, p.passed, p.ended = q, q.pattern, lead{}, true, false
}

// more moves on to the next bag if it is time to, and reports whether to look there now.
func (p *pager) more() bool {
	if p.until != 0 && (p.passed || p.at.from >= p.until) {
		p.ended = true
	}
	if p.passed && !p.ended && !p.reader.Waiting() {
		bag, ok := p.nextBag(&p.reader, p.shard, p.at.bag)
		if kept := p.view.KeptBagAfter(p.at.bag); kept != "" && (!ok || bag.WalksAfter(kept)) {
			p.at, p.passed = lead{bag: kept}, false
		} else {
			p.at, p.passed, p.ended = lead{bag: bag}, p.reader.Waiting(), !ok
		}
		if !p.passed && p.bag == "" { // the few bags of one signature are counted at one instant
			p.budget -= bagCost
		}
	}
	return !p.ended && p.budget > 0 && !p.reader.Waiting()
}

// fillPage calls fill in its turn in the queue, again after each wait for the disk, and then answer.
func (l *leader) fillPage(c *call, p *pager, queue func(step func()), fill, answer func()) {
	c.ticket.Await(c)
	queue(func() {
		if c.withdrawn {
			c.answer(command.Outcome{Status: command.Cancelled})
			return
		}
		budget := p.budget
		fill()
		l.spend(budget - p.budget)
		if p.reader.Waiting() {
			p.reader.Then(func() { l.fillPage(c, p, l.resume, fill, answer) })
		} else {
			answer()
		}
	})
}

// resume stands in for a queue, for a page that has had its turn and then waited for the disk.
func (l *leader) resume(step func()) {
	if l.host.budget.bulk < turnBudget {
		l.atOnce(step)
	} else {
		l.queueSearch(step)
	}
}

// atOnce stands in for a queue, for a page that is small work.
func (l *leader) atOnce(step func()) {
	if !l.deposed {
		step()
	}
}

// find visits the current bag's matches, and moves on if it gets to the end.
func (p *pager) find(visit func(seq uint64, match []byte) bool) {
	p.at.from, p.passed = p.reader.Find(p.shard, p.at.bag, p.pattern, p.at.from, &p.budget, visit)
}

func (p *pager) cursor() []byte {
	if p.ended {
		return nil
	}
	return p.cursorOf(p.at.from, p.until)
}

func (p *pager) cursorOf(from, until uint64) []byte {
	cursor := command.Cursor{Area: p.area.At(p.at.bag.Priority()), Signature: p.at.bag.Signature(), From: from, Until: until}
	if p.view != nil {
		cursor.View, cursor.Replacements = p.view.Name.ID, p.view.Replacements
	}
	return cursor.Encode()
}

func (l *leader) answerPage(c *call, answer *command.Answer) {
	l.spendOnPage(&answer.Outcome)
	l.sendPage(c, answer)
}

func (l *leader) spendOnPage(page *command.Outcome) {
	if len(page.Tuples) > 0 {
		l.spendOnCopy(int(page.Count), len(page.Tuples))
	}
}

// sendPage refuses a page whose space was dropped while it waited.
func (l *leader) sendPage(c *call, answer *command.Answer) {
	if l.machine.Dropped(c.Space) {
		c.answer(command.SpaceDropped())
	} else {
		c.reply(answer)
	}
}
