package health

import (
	"maps"
	"math/rand/v2"
	"time"
)

// The only evidence against a job is that it failed, and that a worker then started another and finished it.
//
// A job that is passed over stays new, and whoever meets it next must know that it has failed before. It
// therefore carries a [Mark]. Marks belong to their jobs, so they say nothing about any other batch.

// Mark says which streak last passed a job over, and when by this worker's clock. Streak is 0 if none has.
type Mark struct {
	Streak uint64
	At     time.Duration
}

// newStreakID returns a name that is not 0.
func newStreakID() uint64 { return 1 + rand.Uint64N(1<<62) }

// evidence is what a worker knows about the jobs that have failed.
type evidence struct {
	// hasFinished is set once a job has, and lastStart is the latest start of any such job.
	hasFinished bool
	lastStart   time.Duration
	// known has the jobs that failed before the worker started and finished another.
	known map[uint64]knownJob
	// strangers has the other failed jobs.
	strangers map[uint64]stranger
	// refuted has the streaks that passed over a job which this worker has finished. They were faults
	// of a machine, and so say nothing about their other jobs.
	refuted map[uint64]bool
}

type knownJob struct {
	// streak passed the job over, or is 0.
	streak uint64
	// delay is the last for which it was set aside.
	delay time.Duration
}

type stranger struct {
	started time.Duration
	streak  uint64
	parked  bool
}

func newEvidence() evidence {
	return evidence{known: map[uint64]knownJob{}, strangers: map[uint64]stranger{}, refuted: map[uint64]bool{}}
}

// succeeded notes what a success says about the jobs that have failed.
func (e *evidence) succeeded(s Success) {
	e.hasFinished, e.lastStart = true, max(e.lastStart, s.Started)
	if len(e.known)+len(e.refuted) > mostKnownJobs {
		clear(e.known)
		clear(e.refuted)
	}
	e.refute(streakOf(s.Streak))
	if len(e.known)+len(e.strangers) == 0 {
		return
	}
	job := s.Job()
	e.refute(e.known[job].streak)
	e.refute(e.strangers[job].streak)
	delete(e.known, job)
	delete(e.strangers, job)
	for failed, other := range e.strangers {
		if other.started > s.Started { // this job may have got its licence in time
			continue
		}
		delete(e.strangers, failed)
		if !other.parked && !e.refuted[other.streak] {
			e.known[failed] = knownJob{streak: other.streak}
		}
	}
}

func (e *evidence) refute(streak uint64) {
	if streak != 0 && !e.refuted[streak] {
		e.refuted[streak] = true
		maps.DeleteFunc(e.known, func(_ uint64, job knownJob) bool { return job.streak == streak })
	}
}

// failed notes a failure, and reports whether its job is known.
func (e *evidence) failed(f Failure) (known bool) {
	if _, known := e.known[f.Job]; known {
		return true
	}
	streak := streakOf(f.Mark.Streak)
	isMarked := streak != 0 && !e.refuted[streak]
	if isMarked && e.hasFinished && f.Mark.At <= e.lastStart {
		e.known[f.Job] = knownJob{streak: streak}
		return true
	}
	if _, seen := e.strangers[f.Job]; !seen {
		e.strangers[f.Job] = stranger{started: f.Started}
	}
	return false
}

// passedOver notes that a job goes back at no cost, and returns the streak to mark it with. A known job keeps its mark.
func (e *evidence) passedOver(job, streak uint64) uint64 {
	s, ok := e.strangers[job]
	if !ok {
		return 0
	}
	s.streak = streak
	e.strangers[job] = s
	return streak
}

// parked notes that a job has failed its last try, in a streak.
func (e *evidence) parked(job, streak uint64) {
	delete(e.known, job)
	if s, ok := e.strangers[job]; ok {
		s.streak, s.parked = streak, true
		e.strangers[job] = s
	}
}
