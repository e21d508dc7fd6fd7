package machine

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A take can be undone for a day, and a group cannot wait that long. So from version 6 on, members are claimed or cancelled, and never taken.

// picksMember reports whether a take would hand a group's member to its caller.
func (m *Machine) picksMember(c *command.Take, pick *command.Pick) bool {
	isPlain := c.Lease == nil && c.Move == nil && !c.Requeue && c.Area == wire.Waiting
	if !isPlain || m.Version() < wire.Version6 || !m.HasNotesIn(c.Space) {
		return false
	}
	area := wire.Waiting.At(pick.Priority)
	for _, more := range pick.More {
		if m.hasMember(m.Bag(c.Space, area, more.Signature), more.Spans) {
			return true
		}
	}
	bag := m.Bag(c.Space, area, pick.Signature)
	if slices.ContainsFunc(pick.Spans, func(span command.Span) bool { return m.hasTuple(bag, span) }) {
		return m.hasMember(bag, pick.Spans)
	}
	seq, found := m.standIn(bag, c.Pattern, pick)
	return found && m.hasMember(bag, []command.Span{{First: seq, End: seq + 1}})
}

func (m *Machine) hasTuple(bag store.BagKey, span command.Span) bool {
	first, _, count, _ := m.store.Span(bag, span.First, 1, limits.BatchBytes)
	return count > 0 && first < span.End
}

func (m *Machine) hasMember(bag store.BagKey, spans []command.Span) bool {
	var noted command.Outcome
	for _, span := range spans {
		m.visitNotes(bag, span, &noted, func(storedNote) {})
	}
	return wire.HasMember(noted.Notes)
}
