package leader

import (
	"cmp"
	"math"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Counts and scans go a page at a time, so that neither holds up the shard. A page may wait for
// its turn: it has passed its read barrier, and any later state answers it as well.

// pageBudget is about how many tuples one page may examine.
var pageBudget = threshold.Of(32768, 32)

// tallyCost is the budget that counting one run of bags uses up.
var tallyCost = threshold.Of(8192, 8)

// A split scan is given at most mostParts cursors at a time, of partsBytes together.
var mostParts, partsBytes = threshold.Of(64, 3), 64 << 10

// pager walks the bags of a query from a cursor.
type pager struct {
	query
	shard *store.Shard
	at    lead
	// until is command.Cursor.Until.
	until uint64
	// passed says that there is nothing more in at.bag, and ended that no bag follows it.
	passed, ended bool
	budget        int
	reader        store.Reader
}

func (l *leader) newPager(c *call, from []byte) *pager {
	p := &pager{shard: l.store, budget: pageBudget}
	if len(from) == 0 {
		p.start(l.newQuery(c.Space, c.Area, c.Pattern))
		return p
	}
	cursor, _ := command.ReadCursor(from)
	p.query = l.newQuery(c.Space, cursor.Area.Whole(), c.Pattern)
	p.at, p.until = lead{bag: store.NewBagKey(c.Space, cursor.Area, cursor.Signature), from: cursor.From}, cursor.Until
	return p
}

func (p *pager) start(q query) { p.query, p.at, p.passed, p.ended = q, lead{}, true, false }

// more moves on to the next bag if it is time to, and reports whether to look there now.
func (p *pager) more() bool {
	if p.until != 0 && (p.passed || p.at.from >= p.until) {
		p.ended = true
	}
	if p.passed && !p.ended && !p.reader.Waiting() {
		bag, ok := p.nextBag(&p.reader, p.shard, p.at.bag)
		p.at, p.passed, p.ended = lead{bag: bag}, p.reader.Waiting(), !ok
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
	return command.Cursor{Area: p.area.At(p.at.bag.Priority()), Signature: p.at.bag.Signature(), From: from, Until: until}.Encode()
}

// count counts the delayed matches, the waiting ones and the parked ones, in the order in which
// tuples move, so that none is missed for falling due. The last page adds the claims.
func (l *leader) count(c *call, cursor []byte) {
	p := l.newPager(c, cursor)
	queue, isFirst := l.queueSearch, len(cursor) == 0
	if p.bag != "" && !p.pattern.Selective() {
		queue = l.atOnce // a whole bag needs no search
	}
	answer := command.Answer{Outcome: command.Outcome{Status: command.Done}}
	l.fillPage(c, p, queue, func() {
		if isFirst && c.Area == wire.Waiting && l.machine.HasDelayed(c.Space) {
			p.start(l.newQuery(c.Space, wire.Delayed, c.Pattern))
		}
		isFirst = false
		if p.area == wire.Delayed {
			answer.Delayed += p.count()
			if p.ended && c.Area == wire.Waiting {
				p.start(l.newQuery(c.Space, wire.Waiting, c.Pattern))
			}
		}
		if p.area != wire.Parked && p.area != wire.Delayed {
			answer.Outcome.Count += p.count()
			if p.ended && p.area == wire.Waiting {
				p.start(l.newQuery(c.Space, wire.Parked, c.Pattern))
			}
		}
		if p.area == wire.Parked {
			answer.Parked += p.count()
		}
	}, func() {
		answer.Cursor = p.cursor()
		if p.ended && c.Area == wire.Waiting {
			answer.Claimed = uint64(l.machine.ClaimedMatches(c.Space, p.pattern))
			l.addPast(&answer, c.Space, p.pattern)
		}
		l.answerPage(c, &answer)
	})
}

// answerPage refuses a page whose space was dropped while it waited.
func (l *leader) answerPage(c *call, answer *command.Answer) {
	if tuples := answer.Outcome.Tuples; len(tuples) > 0 {
		l.spendOnCopy(int(answer.Outcome.Count), len(tuples))
	}
	if l.machine.Dropped(c.Space) {
		c.answer(command.SpaceDropped())
	} else {
		c.ticket.Answer(answer)
	}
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
			if live, last := p.reader.Tally(p.shard, p.at.bag, p.pattern); !p.reader.Waiting() {
				count, p.at.bag, p.passed, p.budget = count+live, last, true, p.budget-tallyCost
			}
		}
	}
	return count
}

func (l *leader) scan(c *call, scan *command.Scan) {
	// Gateways of earlier releases pass a client's cursor on without a full check.
	if _, ok := command.ReadCursor(scan.Cursor); !ok && len(scan.Cursor) > 0 {
		c.answer(command.Refuse(command.ErrCursor))
		return
	}
	p := l.newPager(c, scan.Cursor)
	page := command.Outcome{Status: command.Done}
	queue := l.queueSearch
	if int(scan.Max) >= command.LargeBatch {
		queue = l.queueCopy
	}
	var first lead
	l.fillPage(c, p, queue, func() {
		for p.more() && page.Count < uint64(scan.Max) && len(page.Tuples) < limits.BatchBytes {
			at, wasEmpty := p.at, page.Count == 0
			if !wasEmpty && at.bag.Priority() != page.Priority { // a page has one priority
				break
			}
			if seq := p.copyNext(&page, uint64(scan.Max)); wasEmpty && page.Count > 0 {
				first, page.Priority = lead{bag: at.bag, from: cmp.Or(at.from, seq)}, at.bag.Priority()
			}
		}
	}, func() {
		answer := command.Answer{Outcome: page, Cursor: p.cursor()}
		if scan.Split && !p.ended && first.bag == p.at.bag {
			parts := p.split(p.at.from-first.from, min(mostParts, partsBytes/len(answer.Cursor)))
			answer.Cursor, answer.Later = parts[0], parts[1:]
		}
		l.answerPage(c, &answer)
	})
}

// split cuts the rest of the scan into parts that should each fill most of a page, given how
// many of the bag's numbers the last page covered. The last part has all that the others leave.
func (p *pager) split(covered uint64, most int) (cursors [][]byte) {
	from, stride := p.at.from, max(covered-covered/8, 1)
	end := cmp.Or(p.until, p.shard.Bag(p.at.bag).Tail)
	for ; len(cursors)+1 < most && from < end && stride < end-from; from += stride {
		cursors = append(cursors, p.cursorOf(from, from+stride))
	}
	return append(cursors, p.cursorOf(from, p.until))
}

// copyNext moves past some of the current bag's matches, and adds them to a page of up to `most`.
// It returns the number of the first.
func (p *pager) copyNext(page *command.Outcome, most uint64) (first uint64) {
	bag, until := p.at.bag, cmp.Or(p.until, math.MaxUint64)
	if p.pattern.Selective() {
		p.find(func(seq uint64, match []byte) bool {
			if seq >= until {
				return false
			}
			first = cmp.Or(first, seq)
			p.machine.CopyMatch(bag, seq, match, page)
			return page.Count < most && len(page.Tuples) < limits.BatchBytes
		})
		return first
	}
	first, end, count, _ := p.reader.Span(p.shard, bag, p.at.from, int(min(most-page.Count, until-p.at.from)), limits.BatchBytes-len(page.Tuples))
	if count == 0 {
		p.passed = !p.reader.Waiting()
	} else if p.at.from = end; first < until {
		p.machine.Copy(bag, command.Span{First: first, End: min(end, until)}, page)
	}
	return first
}
