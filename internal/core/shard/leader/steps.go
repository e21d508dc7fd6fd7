package leader

import (
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/leader/search"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The steps of a move, cancel or requeue walk a shard's bags, each up to the tail that it had when the walk came to
// it. So they reach every match that was there when they began, and end even if workers or another move bring the
// tuples back at once. The cursor has that tail as Until. A walk reserves nothing: if a taker is quicker, it has the tuple.
//
// An update or a new priority puts a tuple at the back of a bag, where the walk may miss it. If the shard has counted
// such a replacement, the walk is followed by ordinary takes until there is no match. Two opposite moves would
// never end that way. So one to another priority stops once it has seen the other, and one to another space goes
// back to walking once the replacements have stopped.

// bulkStep is the state of a call that serves a Step, Scout or Requeue.
type bulkStep struct {
	take      *command.Take
	place     command.Place
	mostBytes int
	// isScout is set for a Scout, and isRequeue for a Requeue, whose answer has only its place's cursor.
	isScout, isRequeue bool

	*pager
	// The walk leaves the bag `entered` at tail.
	entered store.BagKey
	tail    uint64
	// picked are from bags that are alike, as in any batch. before is the cursor of the first.
	picked []pickedSpans
	before []byte
	count  uint32
	bytes  int
	// searchEnd is when a batch that is not full goes as it is.
	searchEnd time.Duration
}

type pickedSpans struct {
	bag   store.BagKey
	spans []command.Span
}

// walks reports whether a call picks its tuples by a walk. s may be nil.
func (s *bulkStep) walks() bool { return s != nil && !s.place.IsDraining }

// serveStep goes on as the Take or Ship that the step holds, so that quotas and settings apply as to any other.
func (l *leader) serveStep(c *call, asked *command.Step) {
	var inner command.Command = &asked.Take
	if asked.Ships() {
		inner = &asked.Ship
	}
	if asked.IfNone = command.Once; asked.From.IsDraining {
		asked.IfNone = command.Probe
	}
	take := l.newCall(inner)
	take.Ticket, take.Arrival = c.Ticket, c.Arrival
	take.step = &bulkStep{take: &asked.Take, place: asked.From, mostBytes: int(asked.Bytes)}
	if asked.From.IsDraining && l.isOpposed(take.step, tuple.MustParsePattern(asked.Pattern)) {
		l.proposeEnding(take, command.None)
		return
	}
	l.serveCall(take)
}

func (l *leader) scout(c *call, asked *command.Scout) {
	c.step = &bulkStep{take: &asked.Take, place: asked.From, mostBytes: 1, isScout: true}
	l.startWalk(c)
}

// serveRequeue is for a requeue that began before cluster version 6, and visits one shard after another.
func (l *leader) serveRequeue(c *call, asked *command.Requeue) {
	take := &command.Take{Request: asked.Request, Area: wire.Parked, Pattern: asked.Pattern, Max: asked.Max, IfNone: command.Once, Requeue: true}
	c.Become(take)
	c.step = &bulkStep{take: take, place: command.Place{Cursor: asked.Cursor}, mostBytes: limits.BatchBytes, isRequeue: true}
	l.startWalk(c)
}

// startWalk first waits for the tuples that had left another space for this one when the walk was to begin.
func (l *leader) startWalk(c *call) {
	s := c.step
	c.Area, c.Pattern = s.take.Area, s.take.Pattern
	query := search.NewQuery(l.machine, c.Space, c.Area, c.Pattern)
	if len(s.place.Cursor) == 0 {
		if !c.Withdrawn && l.expectsShipment(c, c.Space, query.Pattern) {
			c.Ticket.Await(c)
			l.expecting.walks = append(l.expecting.walks, c)
			return
		}
		s.place.Replacements, s.place.Moves = l.machine.Replacements(c.Space, c.Area.Whole(), query.Pattern), l.machine.Moves(c.Space)
	}
	s.pager = l.newPager(c, s.place.Cursor)
	s.Query = query // A cursor does not say which priority is left out.
	s.entered, s.tail, s.until = s.at.Bag, s.until, 0
	l.walkOn(c)
}

func (l *leader) walkOn(c *call) {
	s := c.step
	s.budget = kernel.StepBudget
	l.fillPage(c, s.pager, l.term.QueueSearch, s.pick, func() {
		if s.count > 0 && s.searchEnd == 0 {
			s.searchEnd = l.now() + searchTime
		}
		switch {
		case !s.ended && (s.count == 0 || s.canGrow() && l.now() < s.searchEnd):
			l.walkOn(c)
		case s.isScout:
			l.endScouting(c)
		case s.count == 0: // An earlier copy of the request may have taken a batch, which only the log can tell.
			l.proposeEnding(c, command.None)
		case !l.stopsAtLoad(c, nil):
			l.proposeStep(c)
		}
	})
}

func (s *bulkStep) hasRoom() bool { return s.count < max(s.take.Max, 1) && s.bytes < s.mostBytes }

func (s *bulkStep) canGrow() bool {
	return s.count == 0 || s.hasRoom() && s.at.Bag.IsAlike(s.picked[0].bag)
}

func (s *bulkStep) pick() {
	for s.more() && s.canGrow() {
		if s.entered != s.at.Bag {
			s.entered, s.tail = s.at.Bag, math.MaxUint64
		}
		s.find(s.add)
		if s.tail == math.MaxUint64 && !s.reader.Waiting() { // The bag is in memory now.
			s.tail = s.shard.Bag(s.at.Bag).Tail
		}
		if s.count > 0 && s.at.Bag == s.picked[0].bag {
			s.before = s.cursorOf(s.picked[0].spans[0].First, s.tail)
		}
		s.passed = s.passed || s.at.From >= s.tail
	}
}

func (s *bulkStep) add(seq uint64, match []byte) bool {
	if seq >= s.tail {
		return false
	}
	if s.count == 0 || s.picked[len(s.picked)-1].bag != s.at.Bag {
		s.picked, s.bytes = append(s.picked, pickedSpans{bag: s.at.Bag}), s.bytes+len(s.at.Bag)
	}
	if p := &s.picked[len(s.picked)-1]; len(p.spans) > 0 && p.spans[len(p.spans)-1].End == seq {
		p.spans[len(p.spans)-1].End++
	} else {
		p.spans = append(p.spans, command.Span{First: seq, End: seq + 1})
	}
	s.count, s.bytes = s.count+1, s.bytes+len(match)
	return s.hasRoom()
}

func (l *leader) proposeStep(c *call) {
	s := c.step
	first := s.picked[0]
	c.Pick = &command.Pick{
		Signature: first.bag.Signature(), Spans: first.spans, From: math.MaxUint64, Bytes: uint32(s.bytes), Secret: l.secretFor(c), Priority: first.bag.Priority(),
	}
	for _, more := range s.picked[1:] {
		c.Pick.More = append(c.Pick.More, command.BagSpans{Signature: more.bag.Signature(), Spans: more.spans})
	}
	l.propose(c)
}

// endScouting goes on from a cancel's delayed matches to the waiting ones. Its count is that of an
// earlier copy of the request, which a node may have run as one batch just before cluster version 6.
func (l *leader) endScouting(c *call) {
	s := c.step
	if s.count == 0 && s.place.IsDelayed {
		s.place.IsDelayed, s.take.Area = false, wire.Waiting
		l.startWalk(c)
		return
	}
	outcome := l.machine.Decided(&s.take.Request)
	if outcome.Status != command.Done {
		outcome = command.Outcome{}
	}
	l.answerStep(c, &command.Outcome{Status: command.Done, Count: outcome.Count})
}

// answerStep waits until the batch has arrived. A shard's last answer also waits for those of earlier moves.
func (l *leader) answerStep(c *call, outcome *command.Outcome) {
	s := c.step
	next := l.nextPlace(s, outcome)
	finish := &pendingFinish{call: c, answer: command.Answer{Outcome: *outcome, Cursor: next.Cursor}, receipts: outcome.Receipts}
	if finish.answer.Outcome.Receipts = nil; !s.isRequeue {
		finish.answer.Cursor = wire.Append(nil, &next)
	}
	if next.IsDone && s.take.Ships() {
		finish.receipts = slices.Concat(finish.receipts, l.machine.MovedTo(s.take.Move.Space))
	}
	for _, receipt := range finish.receipts {
		l.markDue(l.sender(receipt.Shard))
	}
	l.followReceipts(finish)
}

// nextPlace is past the picked tuples only if they have left. They have not if the outcome is that of an earlier copy.
func (l *leader) nextPlace(s *bulkStep, outcome *command.Outcome) command.Place {
	next, space, pattern := s.place, s.take.Space, tuple.MustParsePattern(s.take.Pattern)
	next.HasNotes, next.IsSilent = l.machine.HasNotesIn(space), false
	next.IsOpposed, next.Moves = next.IsOpposed || l.isOpposed(s, pattern), l.machine.Moves(space)
	wereReplaced := func() bool {
		next.Replacements = l.machine.Replacements(space, s.take.Area.Whole(), pattern)
		return next.Replacements != s.place.Replacements
	}
	switch {
	case next.IsDraining:
		next.IsDone = outcome.Status == command.None || next.IsOpposed
		next.IsDraining = wereReplaced() || !s.take.Ships()
	case slices.ContainsFunc(s.picked, l.remains):
		next.Cursor = s.before
	case !s.ended && s.entered == s.at.Bag:
		next.Cursor = s.cursorOf(s.at.From, s.tail)
	case !s.ended:
		next.Cursor = s.cursorOf(0, math.MaxUint64)
	case next.IsDelayed:
		next.IsDelayed, next.Cursor = false, nil
	default:
		next.IsDraining = s.take.Move != nil && wereReplaced() && !next.IsOpposed
		next.Cursor, next.IsDone = nil, !next.IsDraining
	}
	return next
}

func (l *leader) remains(picked pickedSpans) bool {
	return slices.ContainsFunc(picked.spans, func(span command.Span) (found bool) {
		l.store.Visit(picked.bag, span.First, span.End, func(uint64, []byte) { found = true })
		return found
	})
}

// isOpposed reports whether, since the last step, a move has taken tuples out of the priority that this one gives them.
func (l *leader) isOpposed(s *bulkStep, pattern *tuple.Pattern) bool {
	to, space := s.take.Move, s.take.Space
	if to == nil || to.Space != space {
		return false
	}
	undoes := func(r machine.Relocation) bool { return r.From == *to.Priority && pattern.Admits(r.Signature) }
	end := l.machine.Moves(space)
	for move := max(s.place.Moves, end-min(end, limits.WatchedMoves)); move < end; move++ {
		if slices.ContainsFunc(l.machine.Relocations(space, move), undoes) {
			return true
		}
	}
	return false
}
