package health

import (
	"sync"
	"sync/atomic"
	"time"
)

// quickFailure is the longest run that always counts as quick.
const quickFailure = time.Second

// Slots finds a slot that fails every job while the worker's others succeed, as one with a
// dead GPU does. A [Record] cannot, because each success ends its streak.
//
// The slot that succeeded last is never doubted, so bad jobs are still parked.
// Slots is safe for concurrent use.
type Slots struct {
	count int
	// failing is set while there is any streak, so that most successes need no lock.
	failing atomic.Bool

	mu      sync.Mutex
	streaks map[int]*slotStreak
}

// slotStreak is what has happened since one slot's last success.
type slotStreak struct {
	id   uint64
	jobs map[uint64]bool // false once another slot has done the job
	// failures counts runs and not jobs, since different jobs may be equal tuples.
	failures int
	// quick is 0 until another slot succeeds beside a streak that is too long to trust. Then it is
	// the longest run for which this slot is doubted: a slower one takes few jobs, and they may hang.
	quick time.Duration
	// outdone is set if another slot has succeeded since the last failure. rounds counts such failures.
	outdone           bool
	rounds, disproofs int
}

// NewSlots returns the record of this many slots.
func NewSlots(count int) *Slots { return &Slots{count: count, streaks: map[int]*slotStreak{}} }

// Succeeded notes a good run. It calls job, for the hash of the job's tuple, only if a slot is failing.
func (s *Slots) Succeeded(slot int, took time.Duration, job func() uint64) {
	if !s.failing.Load() {
		return
	}
	hash := job()
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.streaks, slot)
	s.failing.Store(len(s.streaks) > 0)
	for _, streak := range s.streaks {
		if streak.failures < trustedFailures {
			continue
		}
		streak.outdone, streak.quick = true, max(streak.quick, quickFailure, 2*took)
		if streak.jobs[hash] {
			streak.jobs[hash] = false
			streak.disproofs++
		}
	}
}

// Failed notes a failed run. If it doubts the slot, the verdict goes to
// [Record.FailedInSlot], and Broken is final.
func (s *Slots) Failed(slot int, took time.Duration, job uint64) (verdict Verdict, doubted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	streak := s.streaks[slot]
	if streak == nil {
		streak = &slotStreak{id: newStreakID(), jobs: map[uint64]bool{}}
		s.streaks[slot] = streak
		s.failing.Store(true)
	}
	_, repeated := streak.jobs[job]
	streak.failures++
	if len(streak.jobs) < longestStreak {
		streak.jobs[job] = true
	}
	if streak.outdone {
		streak.outdone = false
		streak.rounds++
	}
	switch {
	case streak.quick == 0 || took > streak.quick:
		return Verdict{}, false
	case streak.disproofs >= disproofs || streak.rounds >= longestStreak:
		return Verdict{Broken: true, Streak: streak.id}, true
	case repeated:
		return Verdict{Pause: repeatPause, Streak: streak.id}, true
	default:
		return Verdict{Pause: pausePerSlot * time.Duration(s.count), Streak: streak.id}, true
	}
}
