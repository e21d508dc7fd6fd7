package machine

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A take can be undone for a day, and neither a group nor a saved state can wait that long. So from version 6 on,
// members of groups and jobs with saves are claimed or cancelled, and never taken.

// refusalOfTake returns why a take may not hand its pick to its caller, or nil.
func (m *Machine) refusalOfTake(c *command.Take, pick *command.Pick) *errcode.Error {
	isPlain := c.Lease == nil && c.Move == nil && !c.Requeue && c.Area == wire.Waiting
	if !isPlain || m.Version() < wire.Version6 || !m.HasNotesIn(c.Space) {
		return nil
	}
	area := wire.Waiting.At(pick.Priority)
	for _, more := range pick.More {
		if refusal := m.refusalIn(m.Bag(c.Space, area, more.Signature), more.Spans); refusal != nil {
			return refusal
		}
	}
	bag := m.Bag(c.Space, area, pick.Signature)
	if slices.ContainsFunc(pick.Spans, func(span command.Span) bool { return m.hasTuple(bag, span) }) {
		return m.refusalIn(bag, pick.Spans)
	}
	if seq, found := m.standIn(bag, c.Pattern, pick); found {
		return m.refusalIn(bag, []command.Span{{First: seq, End: seq + 1}})
	}
	return nil
}

func (m *Machine) hasTuple(bag store.BagKey, span command.Span) bool {
	first, _, count, _ := m.store.Span(bag, span.First, 1, limits.BatchBytes)
	return count > 0 && first < span.End
}

func (m *Machine) refusalIn(bag store.BagKey, spans []command.Span) *errcode.Error {
	var noted command.Outcome
	for _, span := range spans {
		m.visitNotes(bag, span, &noted, func(storedNote) {})
	}
	switch {
	case wire.HasMember(noted.Notes):
		return command.ErrTakesMember
	case slices.ContainsFunc(noted.Notes, func(note wire.Note) bool { return note.Saved != nil }):
		return command.ErrTakesSaved
	}
	return nil
}
