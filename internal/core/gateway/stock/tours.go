package stock

import (
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
)

// Now and then a worker is sent round all the shards, so that a new job does not wait for all the old ones of a deep bag.
// That costs it two moves, so it takes both tourEvery requests and tourGap since the last time.
var (
	tourEvery = threshold.Of(256, 8)
	tourGap   = threshold.Of(500*time.Millisecond, 0)
)

// tours are those of one stock table. A claim tours by way of the reservation pool. A loop makes no ordinary claim while
// it gets jobs, so it is sent to each shard in turn. Its request would wait at one that is down, so the shard must answer first.
type tours struct {
	// sinceTour counts the requests since touredAt. tourOwed leaves the next claim to the pool.
	sinceTour int
	touredAt  time.Duration
	tourOwed  bool

	// These are about the next loop's shard.
	turn        int
	shard       uint32
	asked       *link.Call
	hasAnswered bool
}

// ClaimTours counts a claim, and reports whether it is one to leave to the reservation pool.
func (s *Table) ClaimTours() bool {
	owed := s.tourOwed
	s.tourOwed = false
	return owed || s.startsTour()
}

// startsTour counts a request, and reports whether its worker is the next to tour.
func (s *Table) startsTour() bool {
	s.sinceTour++
	now := s.room.Env.Now()
	if s.sinceTour < tourEvery || now-s.touredAt < tourGap {
		return false
	}
	s.sinceTour, s.touredAt = 0, now
	return true
}

// tourShard counts a loop's request, and returns the shard that this loop should visit, if any.
func (s *Table) tourShard() (shard uint32, ok bool) {
	t := &s.tours
	shard, ok = t.shard, t.hasAnswered
	t.hasAnswered = false
	if tours := s.startsTour(); tours {
		s.endTour()
		s.passEmptyShards()
		t.turn++
		t.shard = s.span.At(t.turn % s.span.Len())
		// Either call is answered by a leader that has its majority. A shard that has claims has workers, and needs no visit.
		var question command.Command = &command.CheckLeader{}
		if s.isWholeBag {
			question = &command.Count{Query: s.key.Query()}
		}
		t.asked = s.room.Links.Call(t.shard, question, func(a *command.Answer) { t.hasAnswered = a.Claimed == 0 })
	}
	return shard, ok && s.room.Links.Silence(shard) < stockLife
}

func (s *Table) passEmptyShards() {
	for range s.span.Len() {
		if k := s.stocks[s.span.At((s.turn+1)%s.span.Len())]; k == nil || !k.isCounted || k.counted > 0 {
			return
		}
		s.turn++
	}
}

func (s *Table) endTour() {
	if asked := s.asked; asked != nil {
		s.room.Links.Withdraw(asked, nil)
	}
}
