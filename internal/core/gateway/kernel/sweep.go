package gateway

import (
	"cmp"

	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// sweep asks each shard of a request's span once. If a home's answer shows that the span was stale, it goes on to the
// shards that are new. So it reaches every shard that holds a match for as long as the sweep lasts.
type sweep struct {
	request *Request
	span    span.Span
	// atOnce, unless it is 0, bounds the calls that are under way.
	atOnce int
	// isSmall says that the answers are, so that asking a few shards first would only add a round trip.
	isSmall bool
	// ask makes one, whose answer must lead to hear and then to advance, unless it ends the request.
	ask  func(shard uint32)
	done func()

	fan *fanOut
	// pending counts the shards that have not advanced, and the homes that have yet to say what has changed.
	pending int
	isStale bool
}

func (s *sweep) start() { s.askAll(s.span.Shards()) }

func (s *sweep) askAll(shards []uint32) {
	s.pending = len(shards)
	ask := func(i int) {
		if !s.request.ended {
			s.ask(shards[i])
		}
	}
	if g, patternBytes := s.request.gateway, len(s.request.Pattern); s.isSmall {
		s.fan = g.fanOutWide(patternBytes, len(shards), ask)
	} else {
		s.fan = g.fanOutWithin(cmp.Or(s.atOnce, len(shards)), patternBytes, len(shards), ask)
	}
}

func (s *sweep) hear(shard uint32, a *command.Answer) {
	if s.span.IsStale(shard, a.Epoch) {
		s.pending, s.isStale = s.pending+1, true
		s.request.catchUp(shard, a.Epoch, s.countDown)
	}
}

// isSingle reports whether one shard's answer, which has been heard, is all that there will be.
func (s *sweep) isSingle() bool { return s.span.Len() == 1 && !s.isStale }

func (s *sweep) advance() {
	s.fan.Advance()
	s.countDown()
}

func (s *sweep) countDown() {
	if s.pending--; s.pending > 0 {
		return
	}
	asked := s.span
	if s.isStale {
		s.span = s.request.gateway.spans.Current(asked).Fixed()
	}
	if s.isStale && s.span.Any(func(shard uint32) bool { return !asked.Has(shard) }) {
		s.askAll(s.span.Without(asked))
	} else {
		s.done()
	}
}
