package kernel

import (
	"math/bits"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A request that is in no hurry may linger at a busy gateway, and start in a round with others. They then share their
// commands, log entries, syncs and packets. Rounds follow the wall clock, so gateways whose clocks agree share those too.
// Clocks that disagree cost only that saving.
//
// The clock is cut into steps, and a round lasts for a power of two of them. Each shard's rounds begin at steps of
// their own. So a step has only a part of the work, and holds up no request that is in a hurry for long.

const (
	// RoundStep is the length of the shortest round. A node may also take that long to read a request that can wait for longer.
	RoundStep = env.TickInterval
	// LongestRound is in steps. With a longer one, clients would ping while they wait.
	LongestRound = 8
)

// Requests linger if the last round had LingerFrom of them, and until their step has stepWeight, which keeps its turn short.
var LingerFrom, stepWeight = threshold.Of(8, 0), threshold.Of(2048, 6)

// Lingerer is an operation that can wait for a round.
type Lingerer interface {
	Ended() bool
	// StartInRound is called once, unless the request has ended.
	StartInRound()
}

// Rounds are the requests that linger at one gateway.
type Rounds struct {
	env env.Env
	// wall was the wall clock at wallAt.
	wall, wallAt time.Duration
	current      uint64
	// steps is a ring, with the next steps and the last ones.
	steps [2 * LongestRound]step
	// offered counts the requests that were free to linger.
	offered int
}

type step struct {
	waiting []Lingerer
	weight  int
	// offeredBefore is what Rounds.offered was when the step began.
	offeredBefore int
}

// MayBeReadLate reports whether a request can afford to lie unread for a step.
func MayBeReadLate(r *wire.Request) bool { return r.Linger && stepsOf(r) >= 2 }

func stepsOf(r *wire.Request) uint64 {
	return uint64(r.LingerMillis) / uint64(RoundStep/time.Millisecond)
}

// roundLength is that of the longest round that a request can afford, after a step for its reading.
func roundLength(r *wire.Request) uint64 {
	affordable := min(max(stepsOf(r), 2)-1, LongestRound)
	return 1 << (bits.Len64(affordable) - 1)
}

// Step is the number of the current step.
func (r *Rounds) Step() uint64 { return r.current }

func (r *Rounds) at(number uint64) *step { return &r.steps[number%uint64(len(r.steps))] }

// Linger keeps a request for the next round of its shard. It reports false if the request should start at
// once, because it is in a hurry or would find little company. weight is about how many jobs it ends.
func (r *Rounds) Linger(o Lingerer, request *wire.Request, shard uint32, weight int) bool {
	if !request.Linger {
		return false
	}
	r.offered++
	length := roundLength(request)
	if r.at(r.current).offeredBefore-r.at(r.current-length).offeredBefore < LingerFrom {
		return false
	}
	s := r.at(r.current + length - (r.current+uint64(shard))%length)
	s.waiting, s.weight = append(s.waiting, o), s.weight+weight
	if s.weight >= stepWeight {
		s.start()
	}
	return true
}

// AwaitStep keeps a request for the next step.
func (r *Rounds) AwaitStep(o Lingerer) {
	s := r.at(r.current + 1)
	s.waiting = append(s.waiting, o)
}

// Tick reads the wall clock, and advances. A wall clock that stands still is ignored.
func (r *Rounds) Tick() {
	if wall := time.Duration(r.env.Wall().UnixNano()); wall != r.wall {
		r.wall, r.wallAt = wall, r.env.Now()
	}
	r.Advance()
}

// Advance starts the requests whose round has come. If the clock has jumped either way, that is all of them.
func (r *Rounds) Advance() {
	now := uint64((r.wall + r.env.Now() - r.wallAt) / RoundStep)
	if now == r.current-1 { // Two readings of the wall clock may differ by a little.
		return
	}
	if ring := uint64(len(r.steps)); now-r.current > ring {
		r.current = now - ring
	}
	for r.current != now {
		r.current++
		s := r.at(r.current)
		s.offeredBefore = r.offered
		s.start()
	}
}

func (s *step) start() {
	waiting := s.waiting
	s.waiting, s.weight = nil, 0
	for _, o := range waiting {
		if !o.Ended() {
			o.StartInRound()
		}
	}
}
