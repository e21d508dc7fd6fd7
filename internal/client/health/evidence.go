package health

import (
	"maps"
	"math/rand/v2"
	"time"
)

// The only evidence against a job is that it failed, and that a worker then started another and finished it.
// Whoever first fails a job answers for it until it has such evidence. A few last jobs that are bad never get any.
// So a campaign's end is in doubt only if it looks as a fault does, in which everything fails: see [Doubts].
//
// A job that is passed over stays new, and whoever meets it next must know that it has failed before. It
// therefore carries a [Mark]. Marks belong to their jobs, so they say nothing about any other batch.

// jitter is the difference in length between two runs that means nothing.
const jitter = 10 * time.Millisecond

// Mark says which streak last passed a job over, and when by this worker's clock. Streak is 0 if none has.
type Mark struct {
	Streak uint64
	At     time.Duration
}

// newStreakID returns a name that is not 0.
func newStreakID() uint64 { return 1 + rand.Uint64N(1<<62) }

// evidence is what a worker knows about the jobs that have failed.
type evidence struct {
	// finished counts the jobs that have, worked is the time that they took, and lastStart and lastEnd are the latest of any.
	finished                   int
	worked, lastStart, lastEnd time.Duration
	// known has the jobs that failed before the worker started and finished another.
	known map[uint64]knownJob
	// strangers has the other failed jobs.
	strangers map[uint64]stranger
	// refuted has the streaks that passed over a job which this worker has finished. They were faults
	// of a machine, and so say nothing about their other jobs.
	refuted map[uint64]bool
	// guesses has the jobs that the worker parked on a guess before it succeeded again, each with its streak.
	// It answers for one whose streak is refuted, or is 0.
	guesses map[uint64]uint64
}

type knownJob struct {
	// streak passed the job over, or is 0.
	streak uint64
	// delay is the last for which it was set aside.
	delay time.Duration
}

type stranger struct {
	started     time.Duration
	streak      uint64
	answeredFor bool
	// excused is set if there is evidence against the job, or another worker answers for it. That outlasts passing it over.
	excused bool
	// Each of these is 0, or what [Record.Witness] found that the campaign may end with.
	// The second counts only while the worker answers for several jobs.
	mostParked, mostParkedIfDoubted int64
	// guessed is set if the worker parked the job when it was new here, or for want of another job to try.
	parked, guessed bool
}

func newEvidence() evidence {
	return evidence{known: map[uint64]knownJob{}, strangers: map[uint64]stranger{}, refuted: map[uint64]bool{}, guesses: map[uint64]uint64{}}
}

// succeeded notes what a success says about the jobs that have failed.
func (e *evidence) succeeded(s Success) {
	e.finished, e.worked = e.finished+1, e.worked+s.Took
	e.lastStart, e.lastEnd = max(e.lastStart, s.Started), max(e.lastEnd, s.Started+s.Took)
	if len(e.known)+len(e.refuted)+len(e.guesses) > mostKnownJobs {
		clear(e.known)
		clear(e.refuted)
		clear(e.guesses)
	}
	e.refute(s.Streak)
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
		switch {
		case other.guessed && s.Retried && e.finished > 1: // a fault has come and gone, and may have parked this job
			e.guesses[failed] = 0
		case other.guessed:
			e.guesses[failed] = other.streak
		case !other.parked && !e.refuted[other.streak]:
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
	streak := f.Mark.Streak
	isMarked := streak != 0 && !e.refuted[streak]
	if isMarked && e.finished > 0 && f.Mark.At <= e.lastStart {
		e.known[f.Job] = knownJob{streak: streak}
		return true
	}
	s, seen := e.strangers[f.Job]
	if !seen {
		s.started = f.Started
	}
	// A later job may have finished first. But a fault also ends the jobs under way, so successes must not be outnumbered.
	overtaken := e.lastStart > f.Started && (len(e.strangers) < e.finished || e.lingered(f))
	s.excused = !s.answeredFor && (overtaken || isMarked || s.excused && s.streak != 0)
	s.answeredFor = s.answeredFor || f.New && !s.excused
	e.strangers[f.Job] = s
	return false
}

// lingered reports whether a failed run took clearly longer than the worker's jobs do. Such runs outlast
// the others, so it is no wonder if a healthy campaign ends with many, and nothing is finished after one.
func (e *evidence) lingered(f Failure) bool {
	return f.TimedOut || e.finished > 0 && f.Took > e.worked/time.Duration(e.finished)*3/2+jitter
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

// parked notes that a job has failed its last try, in a streak. It is a last resort if the worker has found no other job to try.
func (e *evidence) parked(job, streak uint64, lastResort bool) {
	delete(e.known, job)
	if s, ok := e.strangers[job]; ok {
		s.streak, s.parked, s.guessed = streak, true, s.answeredFor || lastResort
		e.strangers[job] = s
	}
}
