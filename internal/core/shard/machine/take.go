package machine

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/machine/caps"
	"github.com/shardline/shardline/internal/core/shard/stages"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// take removes what the leader picked. With nothing left to remove, a take that
// may wait stays undecided, and the leader tries again.
func (m *Machine) take(c *command.Take, pick *command.Pick) command.Outcome {
	if c.Lease != nil && m.hasMostClaims(c.Space) {
		return command.Refuse(errcode.New(errcode.Overloaded,
			"shard %d already has %d claims, which is its limit", m.shard, limits.ShardClaims))
	}
	if c.Lease != nil && m.Caps.PicksCapped(c.Space, pick) {
		return command.Refuse(caps.ErrCappedJobs)
	}
	if refusal := m.refusalOfTake(c, pick); refusal != nil {
		return command.Refuse(refusal)
	}
	if c.Move != nil && m.Dropped(c.Move.Space) {
		return command.SpaceDropped()
	}
	if c.Move != nil && pick.Secret != 0 {
		return m.Moves.Ship(c, *pick)
	}
	if c.Lease == nil && !c.Requeue && c.Move == nil && pick.Bytes >= largeHaulBytes {
		m.Requests.BeginHaul()
	}
	haul := m.takeFromBag(c, pick)
	for _, more := range pick.More {
		part := m.takeFromBag(c, &command.Pick{
			Signature: more.Signature, Spans: more.Spans, From: math.MaxUint64, Secret: pick.Secret + haul.Count, Priority: pick.Priority,
		})
		join(&haul, &part)
	}
	m.Moves.RecordRelocations(c.Space)
	if haul.Count > 0 {
		return haul
	}
	m.Requests.AbandonHaul()
	if c.IfNone == command.Once {
		return command.Outcome{Status: command.Missed}
	}
	return command.Outcome{}
}

// join adds to a take's outcome what it took from a further bag.
func join(haul, part *command.Outcome) {
	if haul.Count == 0 {
		*haul = *part
		return
	}
	for _, note := range part.Notes {
		note.Index += uint32(haul.Count)
		haul.Notes = append(haul.Notes, note)
	}
	haul.Tuples, haul.Count = append(haul.Tuples, part.Tuples...), haul.Count+part.Count
	for _, receipt := range part.Receipts { // a move's; a later message to a shard arrives after the earlier ones
		haul.Receipts = append(slices.DeleteFunc(haul.Receipts, func(r command.Receipt) bool { return r.Shard == receipt.Shard }), receipt)
	}
}

func (m *Machine) takeFromBag(c *command.Take, pick *command.Pick) command.Outcome {
	haul, bag := command.Outcome{Status: command.Done}, m.Bag(c.Space, c.Area.At(pick.Priority), pick.Signature)
	if c.Move != nil && c.Move.Space == c.Space {
		m.replacedBy = c.Pattern
		m.Moves.BeginRelocating()
	}
	m.takePicked(bag, c.Pattern, pick, allPicked, &haul)
	m.replacedBy = nil
	m.Moves.EndRelocating()
	if haul.Count > 0 && c.Lease == nil {
		m.noteMatched(bag, c.Pattern, stages.ByTake)
	}
	if c.Move.Discards() || c.Area.Whole() == wire.Delayed && c.Move == nil { // Only a cancel takes delayed tuples.
		m.Groups.NoteCancel(c.Pattern)
	}
	switch {
	case haul.Count == 0:
	case c.Move.Discards():
		m.Tallies.TallyRemoval(bag, haul.Count)
		return command.Outcome{Status: command.Done, Count: haul.Count}
	case c.Move != nil:
		return m.Moves.Move(bag, c.Move, haul)
	case c.Requeue:
		haul.Notes = base.KeptNotes(haul.Notes, !c.Afresh)
		giveConsent(haul.Notes)
		m.insertHaul(bag.In(wire.Waiting), &haul)
		return command.Outcome{Status: command.Done, Count: haul.Count}
	case c.Lease != nil:
		haul.Secret = pick.Secret
		m.addClaims(bag, max(c.Client, c.Lease.Holder), c.Lease, &haul)
		m.noteMatched(bag, c.Pattern, stages.ByClaim)
		m.noteClaimingPattern(c.Space, c.Pattern)
	default:
		m.Tallies.TallyRemoval(bag, haul.Count)
		m.Groups.NoteTaker(c)
		hideSaves(haul.Notes) // Only a parked or delayed job can have had one.
	}
	return haul
}

const allPicked = math.MaxInt

// takePicked moves up to `most` of a pick's tuples to haul. If all of them are gone, it takes the match that standIn finds.
func (m *Machine) takePicked(bag store.BagKey, pattern []byte, pick *command.Pick, most int, haul *command.Outcome) {
	m.comebacks = m.comebacks[:0]
	if m.Requests.CurrentHaul() == nil {
		haul.Tuples = slices.Grow(haul.Tuples, int(pick.Bytes))
	}
	for _, span := range pick.Spans {
		if most != allPicked {
			_, end, _, _ := m.store.Span(bag, span.First, most-int(haul.Count), math.MaxInt32)
			span.End = min(span.End, end)
		}
		m.remove(bag, span, haul)
		if int(haul.Count) == most {
			return
		}
	}
	if haul.Count > 0 {
		return
	}
	if seq, ok := m.standIn(bag, pattern, pick); ok {
		m.remove(bag, command.Span{First: seq, End: seq + 1}, haul)
	}
}

// standIn finds another match for a take whose picked tuples have all gone. It finds none if that could pass over
// a higher priority, or would need a long search.
func (m *Machine) standIn(bag store.BagKey, pattern []byte, pick *command.Pick) (seq uint64, found bool) {
	parsed := m.Target(bag.Space(), pattern).Pattern
	// A leader that names tuples has found no free match of a higher priority, and a later one may be passed over.
	isForemost := len(pick.Spans) > 0 && m.Version() >= wire.Version3
	if !isForemost && m.MayBeOutranked(bag, parsed) || m.isLongSearch(bag, parsed, pick) {
		return 0, false
	}
	return m.FirstMatch(bag, parsed, pick.From)
}

// From version 3 on, no take whose pick has gone searches more than about this at apply.
const fallbackTuples, fallbackBytes = 1 << 15, 32 << 20

// isLongSearch reports whether a search is one to leave to the leader, which alone can do it in steps. The answer
// decides an outcome, so it goes by the size of the picked tuples, and not by what this replica has in memory.
func (m *Machine) isLongSearch(bag store.BagKey, pattern *tuple.Pattern, pick *command.Pick) bool {
	info := m.store.Bag(bag)
	ahead := min(info.Live, info.Tail-min(pick.From, info.Tail))
	if len(pattern.LaterRanges()) > 0 && ahead > fallbackTuples {
		return true
	}
	if !pattern.Selective() || m.Version() < wire.Version3 {
		return false
	}
	var picked uint64
	for _, span := range pick.Spans {
		picked += span.End - span.First
	}
	return ahead > fallbackTuples || ahead*uint64(pick.Bytes)/max(picked, 1) > fallbackBytes
}

// remove moves a span's tuples, and the notes on them, to haul. A large take's tuples go to the current store.Haul instead.
func (m *Machine) remove(bag store.BagKey, span command.Span, haul *command.Outcome) {
	m.removing(bag, span)
	m.Updates.NoteBagChanged()
	m.takeNotes(bag, span, haul)
	var count int
	if large := m.Requests.CurrentHaul(); large != nil {
		count = m.store.RemoveTo(bag, span.First, span.End, large)
	} else {
		haul.Tuples, count = m.store.Remove(bag, span.First, span.End, haul.Tuples)
	}
	if count > 0 {
		m.noteLeaving(bag)
	}
	if times := m.Returned.Remove(bag, span); times > 0 {
		m.comebacks = append(m.comebacks, comeback{haul.Count, haul.Count + uint64(count), times})
	}
	if bag.Area() == wire.Delayed {
		m.Delays.NoteRemoved(bag.Space(), count)
	}
	haul.Count, haul.Priority = haul.Count+uint64(count), bag.Priority()
}

// CopyMatch is Copy for one tuple that a search has found. It does not need the tuple's block.
func (m *Machine) CopyMatch(bag store.BagKey, seq uint64, match []byte, page *command.Outcome) {
	for _, record := range m.notesIn(bag, command.Span{First: seq, End: seq + 1}) {
		addNote(page, page.Count, record.Value)
		hideUnlessParked(bag, page)
	}
	page.Tuples, page.Count = append(page.Tuples, match...), page.Count+1
}

// Copy adds a span's tuples, and the notes on them, to page.
func (m *Machine) Copy(bag store.BagKey, span command.Span, page *command.Outcome) {
	m.visitNotes(bag, span, page, func(storedNote) { hideUnlessParked(bag, page) })
	var count int
	page.Tuples, count = m.store.Read(bag, span.First, span.End, page.Tuples)
	page.Count += uint64(count)
}

// CopyMixed is Copy, but keeps column blocks. It returns how many bytes that has saved.
func (m *Machine) CopyMixed(bag store.BagKey, span command.Span, page *command.Outcome) (saved int) {
	m.visitNotes(bag, span, page, func(storedNote) { hideUnlessParked(bag, page) })
	var count int
	page.Tuples, count, saved = m.store.ReadMixed(bag, span.First, span.End, page.Tuples)
	page.Count += uint64(count)
	return saved
}

// comeback says that the taken tuples from index first up to end were served ahead of their bag, and how many times in a row.
type comeback struct {
	first, end uint64
	times      uint8
}

// largeHaulBytes is the size of take from which a store.Haul is used.
var largeHaulBytes = threshold.Of[uint32](64<<10, 64)
