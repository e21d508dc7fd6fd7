package loop

import (
	"bytes"
	"slices"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A node works for each group of a settle, and again for each update. So jobs that finish alike are joined in one
// group, in which each update has the operands of all. If that is refused it has changed nothing, and they are sent apart.

// leastJoined is how many finishes are worth that.
const leastJoined = 2

// join gives a request for s one group, if that has the same effects as its own groups.
func (s *settlement) join(request *wire.Request) bool {
	if len(s.endings) < leastJoined {
		return false
	}
	first := s.endings[0].effects.Updates
	for i := range s.endings {
		if e := &s.endings[i]; e.kind != wire.EndFinish || !slices.EqualFunc(e.effects.Updates, first, canJoin) {
			return false
		}
	}
	if !commute(s.tuples, first) {
		return false
	}
	request.Updates, s.joinedOperands = slices.Clone(first), s.joinedOperands[:0]
	for u := range first {
		start := len(s.joinedOperands)
		for i := range s.endings {
			s.joinedOperands = append(s.joinedOperands, s.endings[i].effects.Updates[u].Operand...)
		}
		request.Updates[u].Operand = s.joinedOperands[start:]
	}
	request.Groups = []wire.Group{{Ending: wire.EndFinish, Claims: s.secrets, TupleBytes: uint32(len(s.tuples)), Updates: uint32(len(first))}}
	return true
}

func canJoin(a, b wire.Update) bool {
	return a.MayHaveOperands() && a.Numbers|b.Numbers == 0 && a.Kind == b.Kind && a.Field == b.Field && bytes.Equal(a.Pattern, b.Pattern) && bytes.Equal(a.Initial, b.Initial)
}

// commute reports whether each update has a bag to itself, since a group's tuples are all stored first and its updates
// run one after the other. It is also false for tuples with a schedule, which would pass from one job to the next.
func commute(tuples []byte, updates []wire.Update) bool {
	var (
		scratch [8]tuple.Field
		buffer  [64]byte
		updated []string
	)
	// signature returns nil for a bag that an update has, or for what is no tuple.
	signature := func(batch []byte) (_ tuple.Signature, rest []byte) {
		fields, rest, err := tuple.Read(batch, scratch[:])
		if err != nil || tuple.CheckValues(fields) != nil {
			return nil, nil
		}
		own := tuple.AppendSignature(buffer[:0], fields)
		if slices.Contains(updated, string(own)) {
			return nil, nil
		}
		return own, rest
	}
	for _, u := range updates {
		own, _ := signature(u.Initial)
		if own == nil {
			return false
		}
		updated = append(updated, string(own))
	}
	for len(tuples) > 0 {
		own, rest := signature(tuples)
		if own == nil {
			return false
		}
		_, tuples = tuple.SkipAlike(tuples, 0, rest, limits.RequestTuples)
	}
	return true
}
