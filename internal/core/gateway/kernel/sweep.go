package kernel

import (
	"cmp"

	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// Sweep asks each shard of a request's span once. If a home's answer shows that the span was stale, it goes on to the
// shards that are new. So it reaches every shard that holds a match for as long as the sweep lasts.
type Sweep struct {
	Request *Request
	Span    span.Span
	// AtOnce, unless it is 0, bounds the calls that are under way.
	AtOnce int
	// IsSmall says that the answers are, so that asking a few shards first would only add a round trip.
	IsSmall bool
	// Ask makes one, whose answer must lead to hear and then to advance, unless it ends the request.
	Ask  func(shard uint32)
	Done func()

	fan *FanOut
	// pending counts the shards that have not advanced, and the homes that have yet to say what has changed.
	pending int
	isStale bool
}

func (s *Sweep) Start() { s.askAll(s.Span.Shards()) }

func (s *Sweep) askAll(shards []uint32) {
	s.pending = len(shards)
	ask := func(i int) {
		if !s.Request.ended {
			s.Ask(shards[i])
		}
	}
	if g, patternBytes := s.Request.Gateway, len(s.Request.Pattern); s.IsSmall {
		s.fan = g.FanOutWide(patternBytes, len(shards), ask)
	} else {
		s.fan = g.fanOutWithin(cmp.Or(s.AtOnce, len(shards)), patternBytes, len(shards), ask)
	}
}

// Hear takes a shard's answer, which may show that the span has changed.
func (s *Sweep) Hear(shard uint32, a *command.Answer) {
	if s.Span.IsStale(shard, a.Epoch) {
		s.pending, s.isStale = s.pending+1, true
		s.Request.catchUp(shard, a.Epoch, s.countDown)
	}
}

// IsSingle reports whether one shard's answer, which has been heard, is all that there will be.
func (s *Sweep) IsSingle() bool { return s.Span.Len() == 1 && !s.isStale }

// Advance says that one shard is done with.
func (s *Sweep) Advance() {
	s.fan.Advance()
	s.countDown()
}

func (s *Sweep) countDown() {
	if s.pending--; s.pending > 0 {
		return
	}
	asked := s.Span
	if s.isStale {
		s.Span = s.Request.Gateway.Spans.Current(asked).Fixed()
	}
	if s.isStale && s.Span.Any(func(shard uint32) bool { return !asked.Has(shard) }) {
		s.askAll(s.Span.Without(asked))
	} else {
		s.Done()
	}
}
