package walks

import (
	"cmp"
	"math"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/leader/search"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A split scan is given at most mostParts cursors at a time, of partsBytes together.
var mostParts, partsBytes = threshold.Of(64, 3), 64 << 10

// scanPage is one page of a scan while it is being filled.
type scanPage struct {
	*pager
	page command.Outcome
	// It has room for most tuples, and for mostBytes.
	most      uint64
	mostBytes int
	// first is where the page begins.
	first search.Lead
	// keepsColumns lets the page have column blocks. saved is then how much smaller they make it.
	keepsColumns bool
	saved        int
}

func (l *Leader) scanColumns(c *kernel.Call, scan *command.ScanColumns) { l.scan(c, &scan.Scan) }

func (l *Leader) scan(c *kernel.Call, scan *command.Scan) {
	if len(scan.Cursor) == 0 {
		l.readPage(c, scan, nil)
		return
	}
	at, ok := command.ReadCursor(scan.Cursor)
	if !ok {
		c.Answer(command.Refuse(command.ErrCursor))
		return
	}
	goOn := func(v *view) {
		if v.Replacements == at.Replacements {
			l.readPage(c, scan, v)
		} else {
			l.answerWithoutView(c)
		}
	}
	switch name := viewName(c, at.View); {
	case l.views.byName[name] != nil:
		goOn(l.useView(name))
	case at.Replacements != 0 && at.Replacements == l.Machine.Replacements.Count(c.Space, c.Area, tuple.MustParsePattern(c.Pattern)):
		l.openView(name, goOn)
	default:
		l.answerWithoutView(c)
	}
}

func viewName(c *kernel.Call, id uint64) command.ViewName {
	return command.ViewName{ID: id, Space: c.Space, Area: c.Area, Pattern: string(c.Pattern)}
}

// readPage answers with a page of a view. Most scans have one page, so the first is tried with none, and v is then nil.
// A page stands if its view has lasted, or if no match has been replaced.
func (l *Leader) readPage(c *kernel.Call, scan *command.Scan, v *view) {
	p := &scanPage{pager: l.newPager(c, scan.Cursor), page: command.Outcome{Status: command.Done}, most: uint64(scan.Max), mostBytes: limits.BatchBytes}
	p.keepsColumns = c.Kind == command.KindScanColumns
	replacements := func() uint64 { return l.Machine.Replacements.Count(c.Space, c.Area, p.asked) }
	var before uint64
	if v != nil {
		p.view, before = v.View, v.Replacements
		v.noteUnserved(scan.Cursor, true)
	}
	queue := l.QueueSearch
	if int(scan.Max) >= command.LargeBatch {
		queue = l.QueueCopy
	}
	fill := func() {
		if before == 0 {
			before = replacements()
		}
		p.fill()
	}
	l.fillPage(c, p.pager, queue, fill, func() {
		l.SpendOnPage(&p.page) // The answer may have to wait for the log, while further pages are filled.
		switch {
		case v != nil && v.place == nil && before != replacements():
			l.answerWithoutView(c)
		case v != nil || p.ended && before == replacements():
			l.answerScan(c, scan, p, v)
		default:
			l.openView(viewName(c, l.Env.Random()|1), func(v *view) {
				if p.view = v.View; v.Replacements == before {
					l.answerScan(c, scan, p, v)
				} else {
					l.readPage(c, scan, v)
				}
			})
		}
	})
}

// glance is readPage for a first page that must also be the last.
func (l *Leader) glance(c *kernel.Call, asked *command.Glance) {
	p := &scanPage{pager: l.newPager(c, nil), page: command.Outcome{Status: command.Done}, most: uint64(asked.Max), mostBytes: int(asked.MaxBytes)}
	replacements := func() uint64 { return l.Machine.Replacements.Count(c.Space, c.Area, p.asked) }
	before := replacements()
	l.fillPage(c, p.pager, l.QueueSearch, p.fill, func() {
		if l.SpendOnPage(&p.page); p.ended && before == replacements() {
			l.SendPage(c, &command.Answer{Outcome: p.page})
		} else {
			c.Answer(command.Outcome{Status: command.Missed})
		}
	})
}

// answerScan gives out a page that has been filled. v is nil if that is the scan's only one.
func (l *Leader) answerScan(c *kernel.Call, scan *command.Scan, p *scanPage, v *view) {
	if p.keepsColumns {
		p.page.MixedBytes = uint32(p.rowBytes())
	}
	answer := command.Answer{Outcome: p.page, Cursor: p.cursor()}
	if scan.Split && !p.ended && p.first.Bag == p.at.Bag {
		parts := p.split(p.at.From-p.first.From, min(mostParts, partsBytes/len(answer.Cursor)))
		answer.Cursor, answer.Later = parts[0], parts[1:]
	}
	if v != nil {
		l.noteServed(v, scan.Cursor, &answer)
	}
	if len(scan.Cursor) > 0 && len(answer.Cursor) == 0 {
		l.keepLastPage(c, answer.Outcome)
	}
	l.SendPage(c, &answer)
}

func (l *Leader) noteServed(v *view, cursor []byte, answer *command.Answer) {
	v.noteUnserved(cursor, false)
	v.noteUnserved(answer.Cursor, len(answer.Cursor) > 0)
	for _, later := range answer.Later {
		v.noteUnserved(later, true)
	}
	if len(cursor) == 0 && len(answer.Cursor) == 0 { // no cursor names it
		l.dropView(v)
	}
}

func (p *scanPage) rowBytes() int { return len(p.page.Tuples) + p.saved }

func (p *scanPage) hasRoom() bool {
	return p.page.Count < p.most && p.rowBytes() < p.mostBytes
}

func (p *scanPage) fill() {
	for p.more() && p.hasRoom() {
		at, wasEmpty := p.at, p.page.Count == 0
		if !wasEmpty && at.Bag.Priority() != p.page.Priority { // a page has one priority
			break
		}
		if p.Pattern.Selective() {
			p.copyMatches()
		} else {
			p.copySpan()
		}
		if wasEmpty && p.page.Count > 0 {
			p.first, p.page.Priority = search.Lead{Bag: at.Bag, From: cmp.Or(at.From, p.first.From)}, at.Bag.Priority()
		}
	}
}

// split cuts the rest of the scan into parts that should each fill most of a page, given how
// many of the bag's numbers the last page covered. The last part has all that the others leave.
func (p *scanPage) split(covered uint64, most int) (cursors [][]byte) {
	from, stride := p.at.From, max(covered-covered/8, 1)
	end := min(cmp.Or(p.until, p.shard.Bag(p.at.Bag).Tail), p.end())
	for ; len(cursors)+1 < most && from < end && stride < end-from; from += stride {
		cursors = append(cursors, p.cursorOf(from, from+stride))
	}
	return append(cursors, p.cursorOf(from, p.until))
}

// end is the number at which the page leaves the current bag.
func (p *scanPage) end() uint64 {
	until := cmp.Or(p.until, math.MaxUint64)
	if p.view == nil {
		return until
	}
	return min(until, p.view.Tails.Of(p.at.Bag))
}

// advance moves past the numbers from first to end, whose matches have been added to the page.
func (p *scanPage) advance(first, end uint64) {
	p.first.From, p.at.From = cmp.Or(p.first.From, first), end
}

// copyMatches moves past some of the current bag's matches, and adds them to the page.
func (p *scanPage) copyMatches() {
	bag, end := p.at.Bag, p.end()
	next, done := p.reader.Find(p.shard, bag, p.Pattern, p.at.From, &p.budget, func(seq uint64, match []byte) bool {
		if p.copyKept(min(seq, end)); seq >= end || !p.hasRoom() {
			return false
		}
		p.Machine.CopyMatch(bag, seq, match, &p.page)
		p.advance(seq, seq+1)
		return p.hasRoom()
	})
	if done {
		p.copyKept(end)
	} else {
		p.copyKept(min(next, end))
	}
	if p.hasRoom() {
		p.at.From, p.passed = max(p.at.From, next), done || next >= end
	}
}

// copySpan is copyMatches for a pattern that matches the whole bag.
func (p *scanPage) copySpan() {
	bag, end := p.at.Bag, p.end()
	run, until := p.view.KeptFrom(bag, p.at.From), end
	if run != nil {
		until = min(end, run.First)
	}
	if p.at.From < until {
		first, past, count, _ := p.reader.Span(p.shard, bag, p.at.From, int(min(p.most-p.page.Count, until-p.at.From)), p.mostBytes-p.rowBytes())
		if count > 0 && first < until {
			if span := (command.Span{First: first, End: min(past, until)}); p.keepsColumns {
				p.saved += p.Machine.CopyMixed(bag, span, &p.page)
			} else {
				p.Machine.Copy(bag, span, &p.page)
			}
			p.advance(first, min(past, until))
			return
		}
		if p.reader.Waiting() {
			return
		}
	}
	if p.passed = until == end || p.at.From >= end; !p.passed {
		p.copyKept(min(end, run.End()))
	}
}

// copyKept adds the view's copies from the current place up to a number, while the page has room.
func (p *scanPage) copyKept(end uint64) {
	for p.at.From < end && p.hasRoom() {
		run := p.view.KeptFrom(p.at.Bag, p.at.From)
		if run == nil || run.First >= end {
			return
		}
		tuples, notes := run.Tuples, run.Notes
		for seq := run.First; seq < min(run.End(), end) && p.hasRoom(); seq++ {
			var kept []byte
			kept, tuples = tuple.Cut(tuples)
			if len(notes) > 0 && uint64(notes[0].Index) == seq-run.First {
				if note := notes[0]; seq >= p.at.From {
					note.Index = uint32(p.page.Count)
					p.page.Notes = append(p.page.Notes, note)
				}
				notes = notes[1:]
			}
			if seq >= p.at.From {
				p.page.Tuples, p.page.Count = append(p.page.Tuples, kept...), p.page.Count+1
				p.advance(seq, seq+1)
			}
		}
	}
}
