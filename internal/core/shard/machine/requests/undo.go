package requests

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// An Undo is its slot's next request after a take. One entry stores the tuples of the take's record
// again and replaces that record. So an undo runs once, a late copy of the take removes nothing, and
// there is no reason to refuse one: the shard holds no more afterwards than before.

// Undo answers with the number of tuples that it has stored. It stays undecided while one of them has a ClosedPartOf.
func (st *State) Undo(c *command.Undo) command.Outcome {
	if st.IsOfDrain(&c.Request) {
		return st.undoNamed(c)
	}
	outcome, record := st.Lookup(&c.Request)
	switch {
	case record == nil && outcome.Status == command.Refused && st.hasGoneOn(&c.Request):
		return command.Outcome{Status: command.Done}
	case outcome.Status != command.Undecided:
		return outcome
	}
	outcome = command.Outcome{Status: command.Done}
	if record != nil && record.Seq+1 == c.Seq {
		if record.Space != c.Space {
			return base.Mismatch()
		}
		if st.ClosedPartOf(c) != "" {
			return command.Outcome{}
		}
		if isClaim := record.Outcome.Secret != 0; !isClaim {
			outcome.Count = st.restore(c.Space, &st.inRows(record).Outcome, c.Kept)
		}
	}
	st.recordSlot(&c.Request, record, &outcome)
	return outcome
}

// IsOfDrain picks out the only named takes that can be undone.
func (st *State) IsOfDrain(c *command.Request) bool {
	return wire.DrainOf(c.Name) != "" && st.Version() >= wire.Version5
}

// undoNamed leaves the record of a take that found nothing.
func (st *State) undoNamed(c *command.Undo) command.Outcome {
	taken := st.named(NamePrefix, &c.Request)
	switch {
	case st.Dropped(c.Space):
		return command.SpaceDropped()
	case taken.Status == command.Undecided || taken.Status == command.Missed:
		if later := st.afterAttempts(&c.Request); later.Status != command.Undecided {
			return later
		}
		return base.Mismatch()
	case len(taken.Tuples) == 0:
		return taken
	case taken.IsCopy || taken.Secret != 0:
		return base.Mismatch()
	case st.ClosedPartOf(c) != "":
		return command.Outcome{}
	}
	st.uncountKept(c.Space, &taken)
	taken.Tuples = slices.Clone(taken.Rows())
	count := st.restore(c.Space, &taken, 0)
	st.Store.Shrink(c.Space, NamePrefix+c.Name, st.Encode(&namedRecord{c.Digest, command.Outcome{Status: command.None}}))
	st.groups.FreeReportsOfTake(&c.Request)
	return command.Outcome{Status: command.Done, Count: count}
}

// rowsToUndo returns all that the take has removed.
func (st *State) rowsToUndo(c *command.Undo) []byte {
	if st.IsOfDrain(&c.Request) {
		taken := st.named(NamePrefix, &c.Request)
		return taken.Rows()
	}
	record := st.slotRecordOf(&c.Request)
	if record == nil || record.Seq+1 != c.Seq || record.Outcome.Secret != 0 {
		return nil
	}
	return st.inRows(record).Outcome.Tuples
}

// ClosedPartOf returns a bag whose part here has closed, and to which an undo would return a tuple, or "".
func (st *State) ClosedPartOf(c *command.Undo) store.BagKey {
	if !st.spans.HasParts() {
		return ""
	}
	for index, rest := uint32(0), st.rowsToUndo(c); len(rest) > 0; index++ {
		if bag := st.BagOf(c.Space, wire.Waiting, rest); index >= c.Kept && st.spans.IsClosed(bag) {
			return bag
		}
		_, rest = tuple.Cut(rest)
	}
	return ""
}

// hasGoneOn reports whether c's slot has had a later request, which a client sends only once c is decided.
func (st *State) hasGoneOn(c *command.Request) bool {
	record := st.slotRecordOf(c)
	return record != nil && record.Seq > c.Seq
}

// restore stores a take's tuples again, all but the first `kept`, with their priority and notes.
func (st *State) restore(space uint64, taken *command.Outcome, kept uint32) (restored uint64) {
	rest, notes, index := taken.Tuples, taken.Notes, uint32(0)
	for ; index < kept && len(rest) > 0; index++ {
		_, rest = tuple.Cut(rest)
	}
	for len(rest) > 0 {
		bag, run, first := st.BagOf(space, wire.Waiting.At(taken.Priority), rest), command.Outcome{Tuples: rest}, index
		for ; len(rest) > 0 && st.BagOf(space, wire.Waiting.At(taken.Priority), rest) == bag; index++ {
			_, rest = tuple.Cut(rest)
		}
		run.Tuples, run.Count = run.Tuples[:len(run.Tuples)-len(rest)], uint64(index-first)
		for ; len(notes) > 0 && notes[0].Index < index; notes = notes[1:] {
			note := notes[0]
			if st.Version() < wire.Version5 {
				note = note.WithoutGroup()
			}
			if note.Index >= first && note != (wire.Note{Index: note.Index}) {
				note.Index -= first
				run.Notes = append(run.Notes, note)
			}
		}
		st.kernel.InsertHaul(bag, &run)
		st.tallies.UntallyRemoval(bag, run.Count)
		restored += run.Count
	}
	return restored
}
