package depth

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/protocol/limits"
)

const (
	// linger is how long a finish may wait for others to share its request.
	// It waits up to askLinger longer for the reply that lets it ask for jobs too, unless
	// it is one of fullBatch or more, which are worth a request of their own.
	linger, askLinger = 10 * time.Millisecond, 30 * time.Millisecond
	fullBatch         = 256
	// burstShare is how many times over a loop must be able to run its depth in one round trip to work in bursts.
	burstShare = 4

	// Never is the time of what is not due.
	Never = time.Duration(math.MaxInt64)
)

// State is what a loop holds at one moment, besides its running jobs.
type State struct {
	// Stock counts the unstarted jobs, and Asked those that may be on their way.
	Stock, Asked int
	// Gathered counts the endings that are not yet sent, of which the first came at GatheredAt.
	Gathered   int
	GatheredAt time.Duration
	// Urgent is set if those must be sent at once.
	Urgent bool
	// SlotWaits is set while a slot has nothing to run.
	SlotWaits bool
	// MayAsk is unset while the loop has a reason of its own to take no more jobs.
	MayAsk    bool
	LastStart time.Duration
}

// Step is what a loop should send now.
type Step struct {
	// Send says to send the gathered endings.
	Send bool
	// Ask is how many jobs to ask for. Unless Apart is set, that goes in the same request.
	Ask   int
	Apart bool
}

// Plan returns the next step. Only one request at a time asks for jobs, which keeps them in order.
func (g *Gauge) Plan(s *State, now time.Duration) Step {
	depth := g.Depth()
	wanted, batch := g.wanted(s, depth, now), g.batch(depth)
	switch {
	case s.Gathered == 0 && !s.SlotWaits && wanted >= min(batch, limits.BatchClaims):
		return Step{Ask: wanted, Apart: true}
	case s.Gathered == 0:
		return Step{}
	case wanted >= fullBatch && s.Gathered >= fullBatch/2:
		// A large batch takes long to store, and the next jobs need not wait for that.
		asking := *s
		asking.Asked = wanted
		return Step{Send: now >= g.sendTime(&asking, depth), Ask: wanted, Apart: true}
	case now >= g.sendTime(s, depth):
		return Step{Send: true, Ask: wanted}
	default:
		return Step{}
	}
}

// Deadline returns when finishes must leave, or a long job's successor be claimed.
func (g *Gauge) Deadline(s *State, now time.Duration) time.Duration {
	if s.Gathered > 0 {
		return g.sendTime(s, g.Depth())
	}
	if due := s.LastStart + g.Delay(); due > now && g.Depth() > 0 {
		return due
	}
	return Never
}

// InBursts reports whether the loop runs its jobs so much faster than it gets them that asking
// early gains nothing. It then runs all that it has, and ends and replaces them in one request.
func (g *Gauge) InBursts() bool { return g.inBursts(g.Depth()) }

func (g *Gauge) inBursts(depth int) bool {
	return depth < fullBatch && burstShare*time.Duration(depth)*g.gap() < g.lowest
}

// batch is how many finishes, or missing jobs, are enough for a request.
func (g *Gauge) batch(depth int) int {
	if g.inBursts(depth) {
		return max(depth, 1)
	}
	return max((depth+1)/2, 1)
}

// sendTime returns when the gathered endings should be sent.
func (g *Gauge) sendTime(s *State, depth int) time.Duration {
	switch batch := g.batch(depth); {
	case s.Urgent || s.Gathered >= min(max(batch, fullBatch), 2*fullBatch):
		return 0
	case s.Asked > 0:
		return s.GatheredAt + linger + askLinger
	case s.Stock == 0 && s.SlotWaits:
		return 0
	case !g.inBursts(depth) && (s.Gathered >= batch || s.Stock == 0):
		return 0
	default:
		return s.GatheredAt + linger
	}
}

// wanted returns how many jobs to ask for now.
func (g *Gauge) wanted(s *State, depth int, now time.Duration) int {
	running := now - s.LastStart
	switch {
	case !s.MayAsk || s.Asked > 0 || now < g.pausedUntil:
		return 0
	case !s.SlotWaits && (running < g.Delay() || running > g.OverdueAfter()):
		return 0
	}
	return min(max(depth-s.Stock, 0), limits.BatchClaims)
}
