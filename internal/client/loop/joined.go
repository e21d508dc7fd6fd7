package loop

import (
	"bytes"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A node works for each group of a settle, and again for each update. So jobs that finish alike are joined in one
// group, with one keep-best for all their operands. If that is refused it has changed nothing, and they are sent apart.

// leastJoined is how many finishes are worth that.
const leastJoined = 2

// join gives a request for s one group, if that has the same effects as its own groups.
func (s *settlement) join(request *wire.Request) bool {
	if len(s.endings) < leastJoined || len(s.updates) > 0 && len(s.updates) != len(s.endings) {
		return false
	}
	s.joinedOperands = s.joinedOperands[:0]
	for i := range s.endings {
		e := &s.endings[i]
		if e.kind != wire.EndFinish || len(e.effects.Updates) != min(len(s.updates), 1) {
			return false
		}
		for j := range e.effects.Updates {
			u, first := &e.effects.Updates[j], &s.updates[0]
			if !u.IsKeepBest() || u.Kind != first.Kind || u.Field != first.Field || !bytes.Equal(u.Pattern, first.Pattern) || !bytes.Equal(u.Initial, first.Initial) {
				return false
			}
			s.joinedOperands = append(s.joinedOperands, u.Operand...)
		}
	}
	var updates []wire.Update
	if len(s.updates) > 0 {
		updates = []wire.Update{s.updates[0]}
		updates[0].Operand = s.joinedOperands
	}
	if !arePlainRows(s.tuples, updates) {
		return false
	}
	request.Updates = updates
	request.Groups = []wire.Group{{Ending: wire.EndFinish, Claims: s.secrets, TupleBytes: uint32(len(s.tuples)), Updates: uint32(len(updates))}}
	return true
}

// arePlainRows reports whether tuples have no schedule, which would pass from one job to the next, and
// none that an update could meet, since a group's tuples are all stored before its updates.
func arePlainRows(tuples []byte, updates []wire.Update) bool {
	var (
		scratch          [8]tuple.Field
		buffers          [2][64]byte
		updated, current tuple.Signature
	)
	for _, u := range updates {
		fields, _, err := tuple.Read(u.Initial, scratch[:])
		if err != nil {
			return false
		}
		updated = tuple.AppendSignature(buffers[0][:0], fields)
	}
	for len(tuples) > 0 {
		fields, rest, err := tuple.Read(tuples, scratch[:])
		if err != nil || tuple.CheckValues(fields) != nil {
			return false
		}
		if current = tuple.AppendSignature(buffers[1][:0], fields); bytes.Equal(current, updated) {
			return false
		}
		_, tuples = tuple.SkipAlike(tuples, 0, rest, limits.RequestTuples)
	}
	return true
}
