package gateway

import (
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// A loop that works ahead makes no ordinary claim while it gets jobs, so now and then one is sent to each
// shard in turn. Its request would wait at a shard that is down, so the shard must answer first.

// loopTour is the next shard to which a stock table sends a loop.
type loopTour struct {
	turn        int
	shard       uint32
	asked       *link.Call
	hasAnswered bool
}

// tourShard counts a loop's request, and returns the shard that this loop should visit, if any.
func (s *stockTable) tourShard() (shard uint32, ok bool) {
	t := &s.loopTour
	shard, ok = t.shard, t.hasAnswered
	t.hasAnswered = false
	if tours := s.startsTour(); tours {
		s.endTour()
		t.turn++
		t.shard = s.span.At(t.turn % s.span.Len())
		// An empty report is answered by a leader that has its majority.
		t.asked = s.gateway.links.Call(t.shard, &command.Hold{}, func(*command.Answer) { t.hasAnswered = true })
	}
	return shard, ok && s.gateway.links.Silence(shard) < stockLife
}

func (s *stockTable) endTour() {
	if asked := s.loopTour.asked; asked != nil {
		s.gateway.links.Withdraw(asked, nil)
	}
}
