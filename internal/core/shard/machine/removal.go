package machine

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// removeReplaced removes the match of an update, and appends it to scratch. It returns its note, if it has one.
func (m *Machine) removeReplaced(bag store.BagKey, seq uint64, pattern, scratch []byte) []wire.Note {
	m.comebacks, m.replacedBy = m.comebacks[:0], pattern
	removed := command.Outcome{Tuples: scratch}
	m.remove(bag, command.Span{First: seq, End: seq + 1}, &removed)
	m.replacedBy = nil
	return removed.Notes
}

// removing comes just before a span's tuples leave their bag.
func (m *Machine) removing(bag store.BagKey, span command.Span) {
	replacedBy := m.replacedBy
	if m.Caps.IsDroppingLosers() && m.Version() >= wire.Version5 { // A view hides the newcomers that have pushed them out.
		replacedBy = bag.Signature().Pattern()
	}
	if replacedBy != nil && m.Version() >= wire.Version3 {
		m.Replacements.Note(bag, replacedBy)
	}
	if replacedBy != nil {
		m.Views.Replacing(bag, span)
	}
	m.Caps.Unrank(bag, span)
	m.Moves.NoteRelocating(bag, span)
	if m.OnRemove != nil {
		m.OnRemove(bag, span, m.replacedBy != nil || m.Caps.IsDroppingLosers())
	}
}

// OpenView begins a view at this instant, unless it is open.
func (m *Machine) OpenView(name command.ViewName, isLogged bool) {
	m.Views.Open(name, m.Replacements.Count(name.Space, name.Area, tuple.MustParsePattern([]byte(name.Pattern))), isLogged)
}

// insertHaul stores tuples that were removed from another bag, with their notes.
func (m *Machine) insertHaul(bag store.BagKey, haul *command.Outcome) (first uint64) {
	first = m.insert(bag, int(haul.Count), haul.Tuples)
	for _, note := range haul.Notes {
		seq := first + uint64(note.Index)
		note.Index = 0
		m.putNote(bag, seq, note)
	}
	return first
}

func (m *Machine) insertPrecut(bag store.BagKey, pieces []store.Precut) {
	if m.Caps.Applies(bag) {
		count, batches := 0, make([][]byte, len(pieces))
		for i := range pieces {
			count, batches[i] = count+pieces[i].Count, pieces[i].Tuples()
		}
		m.Caps.InsertWinners(bag, count, batches...)
		return
	}
	for i := range pieces {
		first := m.store.AppendPrecut(bag, &pieces[i])
		m.inserted(bag, first, pieces[i].Count, pieces[i].Tuples())
	}
}
