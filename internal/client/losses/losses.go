// Package losses decides how a worker runs a job that was lost with earlier workers. It makes no requests
// and reads no clock. "A job that kills its worker" in docs/internals/worker-loop.md has the rules, and journal/workers/lost-machines.md the reasons.
//
// Nearly every loss is a preempted machine, so the first few change nothing. A job that keeps being lost is
// spread out from others like it, so that a killer's losses go on rising while its first neighbours' do not.
// Only then is it a suspect, which costs a whole machine's time: it runs alone, where a loss counts a try.
package losses

import "sync/atomic"

const (
	// Free is how many losses change nothing.
	Free = 4
	// Suspect is how many make a job a suspect. Python's loops use the same number.
	Suspect = 8
)

// BatchSize is how large a batch may be that has a job with these losses. It shrinks, so that a killer's neighbours get away.
func BatchSize(usual, losses int) int {
	switch {
	case losses <= Free:
		return usual
	case losses >= Suspect-1:
		return 1
	default:
		return max(usual>>(4*(losses-Free)), 1)
	}
}

// Spread limits how many often lost jobs a worker runs at once. It is safe for concurrent use.
type Spread struct {
	// Slots is how many jobs the worker runs at once.
	Slots int
	taken atomic.Int64
}

// weight is how many slots a job counts for among the often lost ones.
func (s *Spread) weight(losses int) int64 {
	switch {
	case losses <= Free || losses >= Suspect:
		return 0
	case losses == Free+1:
		return int64(min(4, s.Slots))
	default:
		return int64(min(64, s.Slots))
	}
}

// Enter reports whether a job with these losses may start. If so, Leave must follow its run.
func (s *Spread) Enter(losses int) bool {
	weight := s.weight(losses)
	if weight > 0 && s.taken.Add(weight) > int64(s.Slots) {
		s.taken.Add(-weight)
		return false
	}
	return true
}

// Leave undoes Enter.
func (s *Spread) Leave(losses int) {
	if weight := s.weight(losses); weight > 0 {
		s.taken.Add(-weight)
	}
}
