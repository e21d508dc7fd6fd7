package progress

import (
	"math"
	"time"
)

// Nobody knows how long a machine will live, but it has been paid for since its worker started. A worker that leaves
// only a fixed share of that time unsaved loses at most that share of its bill, whether machines last for minutes or for days.
// See journal/workers/pace-of-saves.md.

const (
	// A worker's period is its age divided by periodsInAge, within these bounds.
	periodsInAge, shortestPeriod, longestPeriod = 100, 50 * time.Millisecond, time.Minute
	// A state of over ordinaryBytes waits longer, by the square root of its size as in Young's formula, but for at most mostPeriods.
	ordinaryBytes, mostPeriods = 128 << 10, 4
	// A run rests for this many times as long as its saves take, so that a fleet slows down when its cluster does.
	restsForEachSave = 4
	// A claim with a maximum age ends without warning, so it has at least this many periods.
	periodsInMaxAge = 10
	// A state that nobody waits for may linger at its node for a share of the period, within the bounds that nodes have a use for.
	lingersInPeriod, shortestLinger, longestLinger = 8, 20 * time.Millisecond, 340 * time.Millisecond
)

// period returns the time between the requests for small states of a worker that has this age.
func period(age time.Duration) time.Duration {
	return min(max(age/periodsInAge, shortestPeriod), longestPeriod)
}

// pacer says when a run may send its next state.
type pacer struct {
	// sentAt is when the last one left, or when the run began.
	sentAt time.Duration
	// took has the lengths of the last two saves. Only the shorter counts, so that an election slows no run down.
	took   [2]time.Duration
	maxAge time.Duration
}

// due returns when a state of this size may leave. Times are the worker's age.
func (p *pacer) due(size int64) time.Duration {
	periods := min(math.Sqrt(max(float64(size)/ordinaryBytes, 1)), mostPeriods)
	return p.sentAt + max(p.limit(time.Duration(periods*float64(period(p.sentAt)))), (1+restsForEachSave)*min(p.took[0], p.took[1]))
}

// limit shortens a wait to fit the claim's maximum age.
func (p *pacer) limit(wait time.Duration) time.Duration {
	if p.maxAge > 0 {
		return min(wait, p.maxAge/periodsInMaxAge)
	}
	return wait
}

// answered notes the end of the save that left last.
func (p *pacer) answered(now time.Duration) { p.took = [2]time.Duration{p.took[1], now - p.sentAt} }
