package machine

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// An Undo is its slot's next request after a take. One entry stores the tuples of the take's record
// again and replaces that record. So an undo runs once, a late copy of the take removes nothing, and
// there is no reason to refuse one: the shard holds no more afterwards than before.

// undo answers with the number of tuples that it has stored. It stays undecided while one of them has a ClosedPartOf.
func (m *Machine) undo(c *command.Undo) command.Outcome {
	outcome, record := m.decided(&c.Request)
	switch {
	case record == nil && outcome.Status == command.Refused && m.hasGoneOn(&c.Request):
		return command.Outcome{Status: command.Done}
	case outcome.Status != command.Undecided:
		return outcome
	}
	outcome = command.Outcome{Status: command.Done}
	if record != nil && record.Seq+1 == c.Seq {
		if record.Space != c.Space {
			return mismatch()
		}
		if m.ClosedPartOf(c) != "" {
			return command.Outcome{}
		}
		m.joinRows(record)
		if isClaim := record.Outcome.Secret != 0; !isClaim {
			outcome.Count = m.restore(c.Space, &record.Outcome, c.Kept)
		}
	}
	m.recordSlot(&c.Request, record, &outcome)
	return outcome
}

// ClosedPartOf returns a bag whose part here has closed, and to which an undo would return a tuple, or "".
func (m *Machine) ClosedPartOf(c *command.Undo) store.BagKey {
	if len(m.ledger.parts) == 0 {
		return ""
	}
	record := m.slotRecordOf(&c.Request)
	if record == nil || record.Seq+1 != c.Seq || record.Outcome.Secret != 0 {
		return ""
	}
	m.joinRows(record)
	for index, rest := uint32(0), record.Outcome.Tuples; len(rest) > 0; index++ {
		if bag := m.BagOf(c.Space, wire.Waiting, rest); index >= c.Kept && m.ledger.parts[bag].IsClosed {
			return bag
		}
		_, rest = tuple.Cut(rest)
	}
	return ""
}

// hasGoneOn reports whether c's slot has had a later request, which a client sends only once c is decided.
func (m *Machine) hasGoneOn(c *command.Request) bool {
	record := m.slotRecordOf(c)
	return record != nil && record.Seq > c.Seq
}

// restore stores a take's tuples again, all but the first `kept`, with their priority and notes.
func (m *Machine) restore(space uint64, taken *command.Outcome, kept uint32) (restored uint64) {
	rest, notes, index := taken.Tuples, taken.Notes, uint32(0)
	for ; index < kept && len(rest) > 0; index++ {
		_, rest = tuple.Cut(rest)
	}
	for len(rest) > 0 {
		bag, run, first := m.BagOf(space, wire.Waiting.At(taken.Priority), rest), command.Outcome{Tuples: rest}, index
		for ; len(rest) > 0 && m.BagOf(space, wire.Waiting.At(taken.Priority), rest) == bag; index++ {
			_, rest = tuple.Cut(rest)
		}
		run.Tuples, run.Count = run.Tuples[:len(run.Tuples)-len(rest)], uint64(index-first)
		for ; len(notes) > 0 && notes[0].Index < index; notes = notes[1:] {
			note := notes[0]
			if m.Version() < wire.Version5 {
				note = note.WithoutGroup()
			}
			if note.Index >= first && note != (wire.Note{Index: note.Index}) {
				note.Index -= first
				run.Notes = append(run.Notes, note)
			}
		}
		m.insertHaul(bag, &run)
		m.untallyRemoval(bag, run.Count)
		restored += run.Count
	}
	return restored
}

func (m *Machine) untallyRemoval(bag store.BagKey, count uint64) {
	subtract(m.ledger.removed, bag.At(0), min(count, m.ledger.removed[bag.At(0)]))
}
