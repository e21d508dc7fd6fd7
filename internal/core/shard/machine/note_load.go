package machine

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A tuple with a note costs its take far more than its bytes, since the note is read and deleted, and so is its save.
// So a batch has a budget for notes beside its bound in bytes. It only shapes what a leader picks, and changes no outcome.

const (
	// NoteBudget is a few milliseconds of work. A member of a group that has not been tried costs 1 of it.
	NoteBudget = 8192
	// triedNoteCost is for any other note, which may have a save.
	triedNoteCost = 16
	// LeastNoted is how many tuples a batch may have whatever their notes are.
	LeastNoted = NoteBudget / triedNoteCost
)

// NoteLoad is the most notes of either kind that a bag may have. It holds until the next entry is applied.
type NoteLoad struct {
	tried, untried int
	// seqs are the numbers of the bag's tuples with notes, unless those may be anywhere.
	seqs        []uint64
	areAnywhere bool
}

// NoteLoadOf goes by the counts of the bag's bucket and by the index of notes, and reads no note.
func (m *Machine) NoteLoadOf(bag store.BagKey) NoteLoad {
	if !m.HasNotesIn(bag.Space()) {
		return NoteLoad{}
	}
	bucket := bucketOf(bag)
	noted := int(m.ledger.noted.Get(bucket))
	untried := min(noted, int(m.ledger.untried.Get(bucket)))
	return NoteLoad{noted - untried, untried, m.notes.seqs[bag], m.hasUnindexedNotes(bag)}
}

// CountIn is how many of a span's count tuples may have a note.
func (n NoteLoad) CountIn(span command.Span, count int) int {
	if n.areAnywhere {
		return count
	}
	first, _ := slices.BinarySearch(n.seqs, span.First)
	noted, _ := slices.BinarySearch(n.seqs[first:], span.End)
	return noted
}

// Reach bounds the end and the count of a span that begins at first or later, so that it has at most so many notes.
func (n NoteLoad) Reach(first uint64, noted int) (end uint64, count int) {
	if n.areAnywhere {
		return math.MaxUint64, noted
	}
	if i, _ := slices.BinarySearch(n.seqs, first); noted < len(n.seqs)-i {
		return n.seqs[i+noted], math.MaxInt
	}
	return math.MaxUint64, math.MaxInt
}

// Cost is the most that the notes of so many of the bag's tuples can cost.
func (n NoteLoad) Cost(count int) int {
	tried := min(count, n.tried)
	return tried*triedNoteCost + min(count-tried, n.untried)
}

// Most is how many of the bag's tuples a budget is sure to cover.
func (n NoteLoad) Most(budget int) int {
	switch tried := n.tried * triedNoteCost; {
	case tried > budget:
		return budget / triedNoteCost
	case tried+n.untried > budget:
		return n.tried + budget - tried
	default:
		return math.MaxInt
	}
}

// IsVague reports whether the notes may be anywhere in the bag, and are enough to make a batch smaller.
func (n NoteLoad) IsVague() bool { return n.areAnywhere && n.Most(NoteBudget) < math.MaxInt }

// NoteCostAt reads the note of one tuple. That is quick for a caller that goes through a bag in order.
func (m *Machine) NoteCostAt(bag store.BagKey, seq uint64) int {
	var notes []storedNote
	if w := &m.notes.window; w.bag == bag && w.span.First <= seq && seq < w.span.End {
		notes = w.notes[w.place(seq):w.place(seq+1)]
	} else {
		notes = m.notesIn(bag, command.Span{First: seq, End: seq + 1})
	}
	if len(notes) == 0 {
		return 0
	}
	if notes[0].isShared {
		return 1
	}
	var note wire.Note
	if base.Decode(notes[0].Value, &note); isUntried(note) {
		return 1
	}
	return triedNoteCost
}
