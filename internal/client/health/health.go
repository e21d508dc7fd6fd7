// Package health judges whether a failed job is the job's fault or its worker's. It is
// the policy of a worker loop, and makes no requests. The rules are numbered as in
// docs/workers.md, and Python's loops follow the same ones.
package health

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// trustedFailures is how many new jobs in a row a worker may fail and still be believed.
	trustedFailures = 3
	// disproofs is how many of its failed jobs others must finish to show that a worker is broken.
	disproofs = 8
	// longestStreak is how far past its allowance a worker looks for a job that it can do.
	longestStreak = 1000

	// A worker's allowance is the most jobs that may be left when it parks them without a
	// second opinion. It grows with the worker's record.
	unprovenAllowance, provenAllowance, runsPerAllowedJob = 7, 100, 10
	// othersKnownJobs is how many known jobs other workers are taken to have for each of this one's.
	othersKnownJobs = 10
	// mostKnownJobs bounds a worker's memory.
	mostKnownJobs = 100_000

	// An urgent job is set aside for shortestDelay at least, and that time doubles up to longestDoubling.
	shortestDelay, longestDoubling = time.Second, time.Minute

	// A worker that has finished nothing does not know how long a job takes, so it waits longer for others.
	unprovenTimeout, provenTimeout = time.Minute, 5 * time.Second

	pausePerSlot = 25 * time.Millisecond
	repeatPause  = time.Second
)

// Failure is one failed run of a job.
type Failure struct {
	// Job is a hash of the job's tuple.
	Job uint64
	// New is set if the job had no failed try, and LastTry if one more would park it.
	New, LastTry bool
	// Urgent is set if the job has a priority, so that it comes back ahead of other jobs.
	Urgent bool
	// Started is a reading of the worker's clock.
	Started, Took time.Duration
}

// Census is a count of the campaign's jobs, made while the failed one is still held.
type Census struct {
	Waiting, Claimed, Parked int64
	// Own is the most jobs that this worker held at any time during the count, and the delayed ones, which no other holds.
	Own int64
	// OthersWait is set if another worker is waiting for a job.
	OthersWait bool
	At         time.Time
}

// Verdict says what to do with a failed job. Unless it costs a try, the job is released.
type Verdict struct {
	CostsTry bool
	// Broken asks the worker to let its other jobs end, and to stop if [Record.Broken] still holds.
	Broken bool
	// Pause is how long the job's slot claims nothing.
	Pause time.Duration
	// Delay is how long the job is set aside, so that jobs of lower priority get through.
	Delay time.Duration
	// Report must end the error of the job, which is being parked. See [Record.EndedFailing].
	Report string
}

// Record is one worker's history. It is safe for concurrent use.
type Record struct {
	slots int

	mu sync.Mutex
	// provenRuns is how many runs there had been when the worker last finished a job.
	runs, provenRuns int64
	longestRun       time.Duration
	streak           streak
	// known has the jobs that failed before the worker started and finished another, which speaks
	// against them and for the worker. With each is its last delay.
	known map[uint64]time.Duration
	// strangers has the other failed jobs. A job that was already running when the machine broke
	// ends a streak, but says nothing about them.
	strangers map[uint64]stranger
	// name tells this worker's reports from others'.
	name uint32
	// explained counts the jobs that became known while they were still new, and so look new to others.
	explained, reported int64
}

type stranger struct {
	started        time.Duration
	wasNew, parked bool
	charged        bool
}

// streak is what has happened since the worker last finished a job.
type streak struct {
	jobs    map[uint64]int // how often each has failed
	newJobs int
	broken  bool
	// delays has the last delay of each job that was set aside, and asides counts those failures.
	delays map[uint64]time.Duration
	asides int64
	// pass is the time that one slot takes to fail each job once.
	pass time.Duration
	// strangersCharged counts the first tries that strangers lost, which tells equal tuples apart.
	strangersCharged int64
	// knownAtStart is how many jobs were known, and hadCompany is set once another worker has held or awaited a job.
	knownAtStart int64
	hadCompany   bool
	// unfinished is the last census's total, and progressAt is when that last fell.
	unfinished int64
	progressAt time.Time
}

// NewRecord returns the record of a worker that runs this many jobs at once.
func NewRecord(slots int) *Record {
	return &Record{slots: slots, name: rand.Uint32(), known: map[uint64]time.Duration{}, strangers: map[uint64]stranger{}}
}

// Finished notes a job that succeeded, which ends the streak. It calls job only after failures.
func (r *Record) Finished(started, took time.Duration, job func() uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.known) > mostKnownJobs {
		clear(r.known)
	}
	if len(r.known)+len(r.strangers) > 0 {
		r.learn(started, job())
	}
	r.runs++
	r.provenRuns, r.longestRun, r.streak = r.runs, max(r.longestRun, took), streak{knownAtStart: int64(len(r.known))}
}

// learn notes what the success of a job says about those that failed.
func (r *Record) learn(started time.Duration, job uint64) {
	for failed, s := range r.strangers {
		if s.started > started {
			continue
		}
		delete(r.strangers, failed)
		if !s.parked {
			r.known[failed] = 0
		}
		if s.wasNew && !s.charged && failed != job {
			r.explained++
		}
	}
	for failed, delay := range r.streak.delays {
		if _, known := r.known[failed]; known {
			r.known[failed] = delay
		}
	}
	delete(r.known, job)
	delete(r.strangers, job)
}

// Failed notes a failure and judges it. It calls count only if it doubts the worker, and
// count returns nil if the cluster did not answer.
func (r *Record) Failed(f Failure, count func() *Census) Verdict {
	believed, times := r.note(f)
	if believed && (times == 1 || f.New) || f.Urgent && times == 1 && r.knows(f.Job) || r.mustReport(f) {
		return r.charge(f)
	}
	// Failed jobs are served first, so a worker that has just broken would get this one until it
	// was parked. It is believed again only if there is no other job to try it on.
	c := count()
	if believed && c != nil && c.Waiting < int64(r.Streak()) {
		return r.charge(f)
	}
	if verdict := r.judge(f, times, c); !verdict.CostsTry {
		return verdict
	}
	return r.charge(f)
}

func (r *Record) knows(job uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, known := r.known[job]
	return known
}

// charge returns the verdict that a failure costs a try.
func (r *Record) charge(f Failure) Verdict {
	r.mu.Lock()
	defer r.mu.Unlock()
	delay, known := r.known[f.Job]
	if f.New && !known {
		r.streak.strangersCharged++
	}
	if s, ok := r.strangers[f.Job]; ok {
		s.charged, s.parked = true, s.parked || f.LastTry
		r.strangers[f.Job] = s
	}
	if !f.LastTry {
		return Verdict{CostsTry: true, Delay: delay}
	}
	delete(r.known, f.Job)
	r.reported = r.explained
	return Verdict{CostsTry: true, Report: r.report()}
}

// note adds a failure to the streak, and applies rules 1 and 2. Times is how often the job has failed in the streak.
func (r *Record) note(f Failure) (believed bool, times int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.streak
	believed = s.newJobs < trustedFailures && (r.provenRuns > 0 || f.New && !f.LastTry)
	if s.jobs == nil {
		s.jobs = map[uint64]int{}
	}
	s.jobs[f.Job]++
	times = s.jobs[f.Job]
	// Equal tuples are different jobs if each was new and cost a try.
	if f.New && (believed || times == 1) {
		s.newJobs++
	}
	if times == 1 {
		s.pass += f.Took + r.pause()
	}
	_, known := r.known[f.Job]
	if _, seen := r.strangers[f.Job]; !seen && !known {
		r.strangers[f.Job] = stranger{started: f.Started, wasNew: f.New}
	}
	r.runs++
	r.longestRun = max(r.longestRun, f.Took)
	return believed, times
}

// judge applies rules 3 to 7.
func (r *Record) judge(f Failure, times int, c *Census) Verdict {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, repeated, broken := &r.streak, times > 1, false
	// An urgent job's return does not show that the worker has been through the bag.
	blocksOthers := f.Urgent && repeated && (c == nil || c.Waiting > 0)
	_, known := r.known[f.Job]
	if c != nil {
		left, stalled := c.Waiting+c.Claimed, r.observe(c, times)
		switch {
		case s.disproved(left + c.Parked + c.Own - 1): // the worker's other jobs may have just finished
			broken = true
		case stalled && (known || left <= r.allowance()):
			return Verdict{CostsTry: true}
		default:
			broken = stalled && repeated && !blocksOthers && r.runs-r.provenRuns-s.asides >= left
		}
	}
	switch {
	case broken || int64(len(s.jobs)) >= longestStreak+r.allowance():
		s.broken = true
		return Verdict{Broken: true}
	case blocksOthers:
		s.asides++
		return r.setAside(f.Job)
	case repeated:
		return Verdict{Pause: repeatPause}
	default:
		return Verdict{Pause: r.pause()}
	}
}

// SetAside returns the verdict on an urgent job whose slot is doubted. Other slots would otherwise meet nothing else.
func (r *Record) SetAside(job uint64) Verdict {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.setAside(job)
}

func (r *Record) pause() time.Duration { return pausePerSlot * time.Duration(r.slots) }

// setAside chooses a delay within which the worker gets past the streak's other jobs. The
// estimate leaves out the cluster's latency, so it doubles for a job that still comes back too soon.
func (r *Record) setAside(job uint64) Verdict {
	s := &r.streak
	if s.delays == nil {
		s.delays = map[uint64]time.Duration{}
	}
	s.delays[job] = max(shortestDelay, 2*s.pass/time.Duration(r.slots), min(2*max(s.delays[job], r.known[job]), longestDoubling))
	return Verdict{Pause: r.pause(), Delay: s.delays[job]}
}

// observe notes the campaign's progress, and reports whether it is stalled.
func (r *Record) observe(c *Census, times int) (stalled bool) {
	s, unfinished := &r.streak, c.Waiting+c.Claimed+c.Parked
	if s.progressAt.IsZero() || unfinished < s.unfinished {
		s.progressAt = c.At
	}
	s.unfinished, s.hadCompany = unfinished, s.hadCompany || c.Claimed > c.Own || c.OthersWait
	maxWait := provenTimeout
	if r.provenRuns == 0 {
		maxWait = unprovenTimeout
	}
	// Waiting workers are served in order, so another gets the job once each of this one's slots has had it.
	alone := c.Claimed <= c.Own && (!c.OthersWait || times > r.slots)
	return alone || c.At.Sub(s.progressAt) >= max(maxWait, 2*r.longestRun)
}

func (r *Record) allowance() int64 {
	if r.provenRuns == 0 {
		return unprovenAllowance
	}
	return provenAllowance + r.provenRuns/runsPerAllowedJob + int64(len(r.known)) + r.streak.knownToOthers()
}

// knownToOthers is a guess at how many jobs other workers know.
func (s *streak) knownToOthers() int64 {
	if s.hadCompany {
		return othersKnownJobs * s.knownAtStart
	}
	return 0
}

func (s *streak) disproved(unfinished int64) bool { return int64(len(s.jobs))-unfinished >= disproofs }

// Broken reports whether a verdict has found the worker broken, and no job has finished since.
func (r *Record) Broken() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.streak.broken
}

// Disproved applies rule 3 to a campaign with this many jobs waiting, claimed or parked.
func (r *Record) Disproved(unfinished int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.streak.disproved(unfinished)
}

// Streak returns how many different jobs the worker has failed since it last finished one.
func (r *Record) Streak() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.streak.jobs)
}
