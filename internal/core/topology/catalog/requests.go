package catalog

import (
	"slices"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// A change may be logged several times: its node repeats it, and its client sends it to another
// node. One that goes by an ID is harmless then, since IDs are never used again. One that goes by a
// name would undo what came between, by making a dropped space again or giving back a revoked token.

// refusedBit is set in the record of a request that was refused. The other bits are the request's.
const refusedBit = 1

// GoesByName reports whether c needs a Request to be safe to repeat.
func (c *Change) GoesByName() bool {
	return c.Kind == CreateSpace || c.Kind == SetSpace || c.Kind == Pause ||
		c.Kind == Unpause || c.Kind == PutSetting || c.Kind == DeleteSetting || c.Kind == SetBag
}

// HasApplied reports whether an earlier copy of c has had its turn, so that another changes nothing.
func (s *State) HasApplied(c *Change) bool { return c.Request != 0 && s.requestIndex(c) >= 0 }

func (s *State) requestIndex(c *Change) int {
	return slices.IndexFunc(s.Requests, func(earlier uint64) bool { return earlier&^refusedBit == c.Request&^refusedBit })
}

// applyOnce applies c, unless its request has been applied before. It may append to Requests.
func (s *State) applyOnce(c *Change) Result {
	if c.Request == 0 || !c.GoesByName() {
		return s.apply(c)
	}
	record := c.Request &^ refusedBit
	if i := s.requestIndex(c); i >= 0 {
		return s.answerAgain(c, s.Requests[i]&refusedBit != 0)
	}
	result := s.apply(c)
	if result.Err != nil {
		record |= refusedBit
	}
	s.Requests = append(s.Requests, record)
	return result
}

// answerAgain changes nothing, and succeeds if the first copy of c did. It names the space if that is still there.
func (s *State) answerAgain(c *Change, refused bool) Result {
	scratch := *s
	result := scratch.apply(c)
	switch {
	case refused && result.Err == nil:
		return Result{Err: errcode.New(errcode.Overloaded, "the command was refused when it first arrived, but the cause has gone; give it again")}
	case refused || s.Space(result.Space.ID) != nil:
		return result
	default:
		return Result{}
	}
}
