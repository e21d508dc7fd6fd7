package match

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// An open pattern waits at every shard, and may have 1 MiB. So the groups of a node's leaders share one
// copy of a large pattern, and the calls that wait there let go of theirs.

// patternText is what a group holds that grows with its pattern.
type patternText struct {
	encoded []byte
	id      patternID
	// users counts the groups that share a large one.
	users int
}

// patternID is equal for patterns of one space that match the same tuples.
type patternID struct {
	family, key   string
	kinds         string
	bound, ranged uint64
}

func isLarge(pattern []byte) bool { return len(pattern) > smallCallBytes }

func (t *patternText) bytes() int { return 2 * (len(t.id.key) + len(t.id.family)) }

// holdText returns a lasting copy of a pattern, for a new group.
func (h *Host) holdText(encoded []byte, fields []tuple.Field, id patternID) *patternText {
	if !isLarge(encoded) {
		return &patternText{encoded: slices.Clone(encoded), id: id}
	}
	kinds := make([]byte, len(fields))
	for i := range fields {
		kinds[i] = byte(fields[i].Kind)
	}
	id.kinds = string(kinds)
	text := h.largePatterns[id]
	if text == nil {
		if h.largePatterns == nil {
			h.largePatterns = map[patternID]*patternText{}
		}
		text = &patternText{encoded: slices.Clone(encoded), id: id}
		h.largePatterns[id] = text
		h.waiterBytes += text.bytes()
	}
	text.users++
	return text
}

// dropText is for a group that has ended.
func (h *Host) dropText(text *patternText) {
	if !isLarge(text.encoded) {
		return
	}
	if text.users--; text.users == 0 {
		delete(h.largePatterns, text.id)
		h.waiterBytes -= text.bytes()
	}
}

// ForgetWaiters is for the end of a term.
func (l *Leader) ForgetWaiters() {
	l.CountWaiters(-l.waiters.bytes)
	for place := l.waiters.all.Front(); place != nil; place = place.Next() {
		l.host.dropText(place.Value.(*group).text)
	}
}

// useGroupsPattern frees the frame of a call that is about to wait, unless the log will need it.
func (c *Call) useGroupsPattern() {
	if !isLarge(c.Pattern) {
		return
	}
	var query *command.Query
	switch asked := c.Command.(type) {
	case *command.Read:
		query = &asked.Query
	case *command.Watch:
		query = &asked.Query
	case *command.Reserve:
		query = &asked.Query
	case *command.Supply:
		query = &asked.Query
	default:
		return
	}
	c.Pattern, query.Pattern, c.Encoded = c.group.text.encoded, c.group.text.encoded, nil
}
