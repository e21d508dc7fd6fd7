package walks

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/leader/search"
	"github.com/shardline/shardline/internal/core/shard/scanview"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Long reads go a page at a time, so that none holds up the shard. A page may wait for
// its turn: it has passed its read barrier, and any later state answers it as well.

// pager walks the bags of a query from a cursor.
type pager struct {
	search.Query
	// asked is the query's pattern as it came, since a top narrows that.
	asked *tuple.Pattern
	shard *store.Shard
	// view is nil except in a scan that has one.
	view *scanview.View
	at   search.Lead
	// until is command.Cursor.Until.
	until uint64
	// passed says that there is nothing more in at.bag, and ended that no bag follows it.
	passed, ended bool
	// budget is what the present step has left, and kernel.StepBudget what each step of a walk gets.
	budget, stepBudget int
	reader             store.Reader
	// inner, unless it is nil, is the pager that has taken the last step for this one.
	inner *pager
}

func (l *Leader) newPager(c *kernel.Call, from []byte) *pager {
	p := &pager{shard: l.Store, budget: kernel.PageBudget, stepBudget: kernel.PageBudget}
	if len(from) == 0 {
		p.start(search.NewQuery(l.Machine, c.Space, c.Area, c.Pattern))
		return p
	}
	cursor, _ := command.ReadCursor(from)
	p.start(search.NewQuery(l.Machine, c.Space, cursor.Area.Whole(), c.Pattern))
	p.at, p.until, p.passed = search.Lead{Bag: store.NewBagKey(c.Space, cursor.Area, cursor.Signature), From: cursor.From}, cursor.Until, false
	return p
}

func (p *pager) start(q search.Query) {
	p.Query, p.asked, p.at, p.passed, p.ended = q, q.Pattern, search.Lead{}, true, false
}

// lastReader is the one that the last step has used.
func (p *pager) lastReader() *store.Reader {
	if p.inner != nil {
		return &p.inner.reader
	}
	return &p.reader
}

// more moves on to the next bag if it is time to, and reports whether to look there now.
func (p *pager) more() bool {
	if p.until != 0 && (p.passed || p.at.From >= p.until) {
		p.ended = true
	}
	if p.passed && !p.ended && !p.reader.Waiting() {
		bag, ok := p.NextBag(&p.reader, p.shard, p.at.Bag)
		if kept := p.view.KeptBagAfter(p.at.Bag); kept != "" && (!ok || bag.WalksAfter(kept)) {
			p.at, p.passed = search.Lead{Bag: kept}, false
		} else {
			p.at, p.passed, p.ended = search.Lead{Bag: bag}, p.reader.Waiting(), !ok
		}
		if !p.passed && p.Bag == "" { // the few bags of one signature are counted at one instant
			p.budget -= search.BagCost
		}
	}
	return !p.ended && p.budget > 0 && !p.reader.Waiting()
}

// fillPage calls fill in its turn in the queue, again after each wait for the disk, and then answer.
func (l *Leader) fillPage(c *kernel.Call, p *pager, queue func(step func()), fill, answer func()) {
	c.Ticket.Await(c)
	queue(func() {
		if c.Withdrawn {
			c.Answer(command.Outcome{Status: command.Cancelled})
			return
		}
		budget := p.budget
		fill()
		l.Spend(budget - p.budget)
		if p.reader.Waiting() {
			p.reader.Then(func() { l.fillPage(c, p, l.Resume, fill, answer) })
		} else {
			answer()
		}
	})
}

// find visits the current bag's matches, and moves on if it gets to the end.
func (p *pager) find(visit func(seq uint64, match []byte) bool) {
	p.at.From, p.passed = p.reader.Find(p.shard, p.at.Bag, p.Pattern, p.at.From, &p.budget, visit)
}

func (p *pager) cursor() []byte {
	if p.ended {
		return nil
	}
	return p.cursorOf(p.at.From, p.until)
}

func (p *pager) cursorOf(from, until uint64) []byte {
	cursor := command.Cursor{Area: p.Area.At(p.at.Bag.Priority()), Signature: p.at.Bag.Signature(), From: from, Until: until}
	if p.view != nil {
		cursor.View, cursor.Replacements = p.view.Name.ID, p.view.Replacements
	}
	return cursor.Encode()
}
