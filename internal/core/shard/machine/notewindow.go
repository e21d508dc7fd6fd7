package machine

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
)

// A bag's notes have adjacent keys, so those of a span are read in one go. A search asks for one tuple at a time,
// and a reader that goes on through a bag therefore gets ever longer stretches, of which the last is kept.

// notesAhead is the longest such stretch.
var notesAhead = threshold.Of[uint64](1024, 4)

// noteWindow is the notes that a span of a bag had when they were read. Since a number is used once, it
// stays true of the tuples that remain. It is not replicated, and changes no outcome.
type noteWindow struct {
	bag   store.BagKey
	span  command.Span
	notes []storedNote
}

// storedNote is a tuple's note, which it may share with the other members of its run.
type storedNote struct {
	store.NumberedRecord
	isShared bool
}

// notesIn returns, in order, the notes on a span's tuples, and perhaps some on tuples that have left it.
func (m *Machine) notesIn(bag store.BagKey, span command.Span) []storedNote {
	if m.ledger.noted.IsEmpty() || !m.mayHaveNote(bag, span) {
		return nil
	}
	w := m.notes.window
	if w.bag != bag || span.First < w.span.First || span.End > w.span.End {
		wanted := span
		if w.bag == bag && span.First-w.span.First < 2*notesAhead {
			wanted.End = max(span.End, span.First+min(2*(w.span.End-w.span.First), notesAhead))
		}
		if wanted.End-wanted.First > 1 {
			wanted.End = max(min(wanted.End, m.store.Bag(bag).Tail), wanted.First)
		}
		w = noteWindow{bag, wanted, m.readNotes(bag, wanted)}
		if uint64(len(w.notes)) <= notesAhead {
			m.notes.window = w
		}
	}
	return w.notes[w.place(span.First):w.place(span.End)]
}

func (w *noteWindow) place(seq uint64) int {
	i, _ := slices.BinarySearchFunc(w.notes, seq, func(r storedNote, seq uint64) int { return cmp.Compare(r.Number, seq) })
	return i
}

// forgetIfOver is for a tuple that is getting a note.
func (w *noteWindow) forgetIfOver(bag store.BagKey, seq uint64) {
	if w.bag == bag && seq < w.span.End {
		*w = noteWindow{}
	}
}
