package walks

import (
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/leader/search"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/shard/machine/moves"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// The steps of a move, cancel or requeue walk a shard's bags, each up to the tail that it had when the walk came to
// it. So they reach every match that was there when they began, and end even if workers or another move bring the
// tuples back at once. The cursor has that tail as Until. A walk reserves nothing: if a taker is quicker, it has the tuple.
//
// An update or a new priority puts a tuple at the back of a bag, where the walk may miss it. If the shard has counted
// such a replacement, the walk is followed by ordinary takes until there is no match. Two opposite moves would
// never end that way. So one to another priority stops once it has seen the other, and one to another space goes
// back to walking once the replacements have stopped.

// Step picks the batch of one Step, Scout or Requeue.
type Step struct {
	Take      *command.Take
	Place     command.Place
	mostBytes int

	*pager
	// The walk leaves the bag `entered` at tail.
	entered store.BagKey
	tail    uint64
	// picked are from bags that are alike, as in any batch. before is the cursor of the first.
	picked []pickedSpans
	before []byte
	count  uint32
	bytes  int
	// noteCost is that of all the picked tuples. inLast of them are from the last bag and may have a note. notes are the current bag's.
	noteCost, inLast int
	notes            machine.NoteLoad
	machine          *machine.Machine
	// searchEnd is when a batch that is not full goes as it is.
	searchEnd time.Duration
}

type pickedSpans struct {
	bag   store.BagKey
	spans []command.Span
}

// NewStep returns a walk that goes on from a place, for a batch of about mostBytes.
func NewStep(take *command.Take, from command.Place, mostBytes int) Step {
	return Step{Take: take, Place: from, mostBytes: mostBytes}
}

// Narrow keeps the batch to this shard's share of so many bytes, which the same request's other shards share too.
func (s *Step) Narrow(bytes int64) {
	s.mostBytes = max(1, int(int64(s.mostBytes)*min(bytes, command.StepBytes)/command.StepBytes))
}

// IsEmpty reports whether the walk has picked nothing.
func (s *Step) IsEmpty() bool { return s.count == 0 }

// PickBatch walks until it has a batch or no bag is left, and then calls done. It answers c itself if that is withdrawn.
func (l *Leader) PickBatch(c *kernel.Call, s *Step, done func()) {
	query := search.NewQuery(l.Machine, c.Space, c.Area, c.Pattern)
	if len(s.Place.Cursor) == 0 {
		s.Place.Replacements, s.Place.Moves = l.Machine.Replacements.Count(c.Space, c.Area.Whole(), query.Pattern), l.Machine.Moves.Count(c.Space)
	}
	s.pager, s.machine = l.newPager(c, s.Place.Cursor), l.Machine
	s.Query = query // A cursor does not say which priority is left out.
	s.entered, s.tail, s.until = s.at.Bag, s.until, 0
	l.walkOn(c, s, done)
}

func (l *Leader) walkOn(c *kernel.Call, s *Step, done func()) {
	s.budget = kernel.StepBudget
	l.fillPage(c, s.pager, l.QueueSearch, s.pick, func() {
		if s.count > 0 && s.searchEnd == 0 {
			s.searchEnd = l.Now() + kernel.SearchTime
		}
		if !s.ended && (s.count == 0 || s.canGrow() && l.Now() < s.searchEnd) {
			l.walkOn(c, s, done)
		} else {
			done()
		}
	})
}

// hasRoom gives the batch the same share of the budget for notes as it has of a batch's bytes.
func (s *Step) hasRoom() bool {
	return s.count < max(s.Take.Max, 1) && s.bytes < s.mostBytes && s.noteCost*(limits.BatchBytes/machine.NoteBudget) < s.mostBytes
}

func (s *Step) canGrow() bool {
	return s.count == 0 || s.hasRoom() && s.at.Bag.IsAlike(s.picked[0].bag)
}

func (s *Step) pick() {
	for s.more() && s.canGrow() {
		if s.entered != s.at.Bag {
			s.entered, s.tail = s.at.Bag, math.MaxUint64
		}
		s.notes = s.machine.NoteLoadOf(s.at.Bag)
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

func (s *Step) add(seq uint64, match []byte) bool {
	if seq >= s.tail {
		return false
	}
	if s.count == 0 || s.picked[len(s.picked)-1].bag != s.at.Bag {
		s.picked, s.bytes = append(s.picked, pickedSpans{bag: s.at.Bag}), s.bytes+len(s.at.Bag)
		s.inLast = 0
	}
	if s.notes.IsVague() {
		s.noteCost += s.machine.NoteCostAt(s.at.Bag, seq)
	} else if s.notes.CountIn(command.Span{First: seq, End: seq + 1}, 1) > 0 {
		s.noteCost, s.inLast = s.noteCost+s.notes.Cost(s.inLast+1)-s.notes.Cost(s.inLast), s.inLast+1
	}
	if p := &s.picked[len(s.picked)-1]; len(p.spans) > 0 && p.spans[len(p.spans)-1].End == seq {
		p.spans[len(p.spans)-1].End++
	} else {
		p.spans = append(p.spans, command.Span{First: seq, End: seq + 1})
	}
	s.count, s.bytes = s.count+1, s.bytes+len(match)
	return s.hasRoom()
}

// NextPlace is past the picked tuples only if they have left. They have not if the outcome is that of an earlier copy.
func (l *Leader) NextPlace(s *Step, outcome *command.Outcome) command.Place {
	next, space, pattern := s.Place, s.Take.Space, tuple.MustParsePattern(s.Take.Pattern)
	next.HasNotes, next.IsSilent = l.Machine.HasNotesIn(space), false
	next.IsOpposed, next.Moves = next.IsOpposed || l.IsOpposed(s, pattern), l.Machine.Moves.Count(space)
	wereReplaced := func() bool {
		next.Replacements = l.Machine.Replacements.Count(space, s.Take.Area.Whole(), pattern)
		return next.Replacements != s.Place.Replacements
	}
	switch {
	case next.IsDraining:
		next.IsDone = outcome.Status == command.None || next.IsOpposed
		next.IsDraining = wereReplaced() || !s.Take.Ships()
	case slices.ContainsFunc(s.picked, l.remains):
		next.Cursor = s.before
	case !s.ended && s.entered == s.at.Bag:
		next.Cursor = s.cursorOf(s.at.From, s.tail)
	case !s.ended:
		next.Cursor = s.cursorOf(0, math.MaxUint64)
	case next.IsDelayed:
		next.IsDelayed, next.Cursor = false, nil
	default:
		next.IsDraining = s.Take.Move != nil && wereReplaced() && !next.IsOpposed
		next.Cursor, next.IsDone = nil, !next.IsDraining
	}
	return next
}

func (l *Leader) remains(picked pickedSpans) bool {
	return slices.ContainsFunc(picked.spans, func(span command.Span) (found bool) {
		l.Store.Visit(picked.bag, span.First, span.End, func(uint64, []byte) { found = true })
		return found
	})
}

// IsOpposed reports whether, since the last step, a move has taken tuples out of the priority that this one gives them.
func (l *Leader) IsOpposed(s *Step, pattern *tuple.Pattern) bool {
	to, space := s.Take.Move, s.Take.Space
	if to == nil || to.Space != space {
		return false
	}
	undoes := func(r moves.Relocation) bool { return r.From == *to.Priority && pattern.Admits(r.Signature) }
	end := l.Machine.Moves.Count(space)
	for move := max(s.Place.Moves, end-min(end, limits.WatchedMoves)); move < end; move++ {
		if slices.ContainsFunc(l.Machine.Moves.Relocations(space, move), undoes) {
			return true
		}
	}
	return false
}

// AsPick describes the batch for the log. It must not be empty.
func (s *Step) AsPick(secret uint64) *command.Pick {
	first := s.picked[0]
	pick := &command.Pick{
		Signature: first.bag.Signature(), Spans: first.spans, From: math.MaxUint64, Bytes: uint32(s.bytes), Secret: secret, Priority: first.bag.Priority(),
	}
	for _, more := range s.picked[1:] {
		pick.More = append(pick.More, command.BagSpans{Signature: more.bag.Signature(), Spans: more.spans})
	}
	return pick
}
