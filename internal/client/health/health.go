// Package health judges whether a failed job is the job's fault or its worker's. It is
// the policy of a worker loop, and makes no requests. The rules are numbered as in
// docs/internals/worker-loop.md, and Python's loops follow the same ones.
package health

import (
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
	Mark   Mark
	// Started is a reading of the worker's clock.
	Started, Took time.Duration
}

// Success is one run of a job that finished.
type Success struct {
	// Job returns a hash of the job's tuple. It is called only after failures.
	Job func() uint64
	// IsRetry is set if the job had failed tries.
	IsRetry bool
	// Streak is that of the job's [Mark].
	Streak        uint64
	Started, Took time.Duration
}

// Census is a count of the campaign's jobs, made while the failed one is still held.
type Census struct {
	Waiting, Claimed, Parked int64
	// Own is the most jobs that this worker held at any time during the count, and the delayed ones, which no other holds.
	Own, Delayed int64
	// OldestRun is the greatest age of a connected worker's claim. It is set only if [Record.NeedsOldestRun].
	OldestRun time.Duration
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
	// KeepsBatch lets the slot run the rest of its batch before that pause. Only a job that has failed can become known.
	KeepsBatch bool
	// Delay is how long the job is set aside, so that jobs of lower priority get through.
	Delay time.Duration
	// Streak, unless it is 0, must go into the [Mark] of the job that is released.
	Streak uint64
}

// Record is one worker's history. It is safe for concurrent use.
type Record struct {
	slots int
	// servesCalls is set for a worker of Python's futures; see calls.go.
	servesCalls bool

	mu sync.Mutex
	// provenRuns is how many runs there had been when the worker last finished a job.
	runs, provenRuns int64
	longestRun       time.Duration
	streak           streak
	evidence
	retries
}

// streak is what has happened since the worker last finished a job.
type streak struct {
	id      uint64
	jobs    map[uint64]int // how often each has failed
	newJobs int
	broken  bool
	// knownJobs counts the jobs that were known, which say nothing against the worker.
	knownJobs int
	// uncounted counts the failures of known jobs, and those that set a job aside.
	uncounted int64
	// delays has the last delay of each job that was set aside.
	delays map[uint64]time.Duration
	// pass is the time that one slot takes to fail each job once.
	pass time.Duration
	// overhead is what the slots have spent since the last failure; see [Record.Spent].
	overhead time.Duration
	// parkedBefore is how many jobs are known to have been parked before the streak began.
	parkedBefore int64
	// removals is the last tally, by which excused of the streak's jobs may have been removed.
	removals *Removals
	excused  int64
	// unfinished is the last census's total, and progressAt is when that last fell.
	unfinished int64
	progressAt time.Time
}

// NewRecord returns the record of a worker that runs this many jobs at once.
func NewRecord(slots int) *Record {
	return &Record{slots: slots, evidence: newEvidence()}
}

// Finished notes a job that succeeded, which ends the streak.
func (r *Record) Finished(s Success) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.succeeded(s)
	r.noteIfOwnRetry(s)
	for failed, delay := range r.streak.delays {
		if job, known := r.known[failed]; known {
			r.known[failed] = knownJob{job.streak, delay}
		}
	}
	r.runs++
	r.finished++
	r.provenRuns, r.longestRun, r.streak = r.runs, max(r.longestRun, s.Took), streak{}
}

// Spent notes time that a slot has used on the way to a run that counts, as for a new process or a failure that was excused.
// Each bad job costs that again, so a delay that left it out would end before the worker had got past them.
func (r *Record) Spent(overhead time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.streak.overhead += overhead
}

// Failed notes a failure and judges it. It calls count only if it doubts the worker, and
// count returns nil if the cluster did not answer.
func (r *Record) Failed(f Failure, count func() *Census) Verdict {
	believed, known, times := r.note(f)
	if believed && (times == 1 || f.New) || f.Urgent && times == 1 && known {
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

// charge returns the verdict that a failure costs a try.
func (r *Record) charge(f Failure) Verdict {
	r.mu.Lock()
	defer r.mu.Unlock()
	if f.LastTry {
		r.parked(f.Job, r.streak.id)
	}
	return Verdict{CostsTry: true, Delay: r.known[f.Job].delay}
}

// note adds a failure to the streak, and applies rules 1 and 2. Times is how often the job has failed in the streak.
func (r *Record) note(f Failure) (believed, known bool, times int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.streak
	believed = s.newJobs < trustedFailures && (r.provenRuns > 0 || f.New && !f.LastTry)
	if s.jobs == nil {
		s.id, s.jobs = newStreakID(), map[uint64]int{}
	}
	s.jobs[f.Job]++
	times = s.jobs[f.Job]
	// Equal tuples are different jobs if each was new and cost a try.
	if f.New && (believed || times == 1) {
		s.newJobs++
	}
	if times == 1 {
		s.pass += f.Took + s.overhead + r.pause()
	}
	s.overhead = 0
	if known = r.failed(f); known {
		s.uncounted++
		if times == 1 {
			s.knownJobs++
		}
	}
	r.runs++
	r.longestRun = max(r.longestRun, f.Took)
	return believed, known, times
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
		stalled := r.observe(c, times)
		switch reached, left := s.jobsLeft(c); {
		case !r.servesCalls && s.disproved(c.Waiting+c.Claimed+c.Own-1, c.Parked): // the worker's other jobs may have just finished
			broken = true
		case stalled && (known || r.isBadCall(f, times, c) || left <= r.allowance() && !r.awaitsOthers(c)):
			return Verdict{CostsTry: true}
		default:
			broken = stalled && repeated && !blocksOthers && r.runs-r.provenRuns-s.uncounted >= left && max(reached, int64(len(s.jobs))) > r.allowance()
		}
	}
	verdict := Verdict{Pause: r.pause()}
	switch {
	case !r.servesCalls && (broken || int64(len(s.jobs)-s.knownJobs) >= longestStreak+r.allowance()):
		s.broken, verdict = true, Verdict{Broken: true}
	case blocksOthers:
		if !known {
			s.uncounted++
		}
		verdict = r.setAside(f.Job)
	case repeated:
		verdict.Pause = repeatPause
	}
	verdict.Streak, verdict.KeepsBatch = r.passedOver(f.Job, s.id), c != nil && !c.OthersWait
	return verdict
}

// FailedInSlot notes a failure that [Slots] has judged, and completes its verdict.
func (r *Record) FailedInSlot(f Failure, verdict Verdict) Verdict {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failed(f)
	streak := r.passedOver(f.Job, verdict.Streak)
	if f.Urgent && !verdict.Broken {
		verdict = r.setAside(f.Job) // other slots would otherwise meet nothing else
	}
	verdict.Streak = streak
	return verdict
}

func (r *Record) pause() time.Duration { return pausePerSlot * time.Duration(r.slots) }

// setAside chooses a delay within which the worker gets past the streak's other jobs. The
// estimate leaves out the cluster's latency, so it doubles for a job that still comes back too soon.
func (r *Record) setAside(job uint64) Verdict {
	s := &r.streak
	if s.delays == nil {
		s.delays = map[uint64]time.Duration{}
	}
	s.delays[job] = max(shortestDelay, 2*s.pass/time.Duration(r.slots), min(2*max(s.delays[job], r.known[job].delay), longestDoubling))
	return Verdict{Pause: r.pause(), Delay: s.delays[job]}
}

// observe notes the campaign's progress, and reports whether it is stalled.
func (r *Record) observe(c *Census, times int) (stalled bool) {
	s, unfinished := &r.streak, c.Waiting+c.Claimed+c.Parked
	if s.progressAt.IsZero() {
		s.parkedBefore = max(0, c.Parked-int64(len(s.jobs)))
	}
	s.parkedBefore = min(s.parkedBefore, c.Parked) // they may have been dropped
	if s.progressAt.IsZero() || unfinished < s.unfinished {
		s.progressAt = c.At
	}
	s.unfinished = unfinished
	return r.isAlone(c, times) || c.At.Sub(s.progressAt) >= r.patience()
}

// jobsLeft returns how many jobs the worker can get, and adds those that others hold. Delayed jobs say nothing about
// a worker that has never had them, so they count only as far as they may be the streak's.
func (s *streak) jobsLeft(c *Census) (reached, left int64) {
	free := c.Waiting + c.Own - c.Delayed
	reached = max(free, min(int64(len(s.jobs)), free+c.Delayed))
	return reached, reached + c.Claimed - c.Own
}

// NeedsOldestRun reports whether the verdict on a census could depend on its OldestRun.
func (r *Record) NeedsOldestRun(c *Census) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.streak
	_, left := s.jobsLeft(c)
	return r.provenRuns == 0 && c.Claimed > c.Own && left <= r.allowance() && !s.progressAt.IsZero() && c.At.Sub(s.progressAt) >= r.patience()
}

// awaitsOthers reports whether a worker that has finished nothing must wait for another's opinion. A run that has
// lasted far longer than this worker's failures is not one of those, and the campaign cannot end before it does.
func (r *Record) awaitsOthers(c *Census) bool {
	return r.provenRuns == 0 && c.OldestRun > max(provenTimeout, 2*r.longestRun)
}

// patience is how long other workers may go without finishing a job before this one stops counting on them.
func (r *Record) patience() time.Duration {
	if r.provenRuns == 0 {
		return max(unprovenTimeout, 2*r.longestRun)
	}
	return max(provenTimeout, 2*r.longestRun)
}

func (r *Record) isAlone(c *Census, times int) bool {
	// Waiting workers are served in order, so another gets the job once each of this one's slots has had it.
	return c.Claimed <= c.Own && (!c.OthersWait || times > r.slots)
}

func (r *Record) allowance() int64 {
	if r.provenRuns == 0 {
		return unprovenAllowance
	}
	return provenAllowance + r.provenRuns/runsPerAllowedJob + int64(len(r.known))
}

func (s *streak) disproved(left, parked int64) bool { return s.vanished(left, parked) >= disproofs }

// vanished is how many of the streak's jobs have left the campaign at least, and were not removed.
func (s *streak) vanished(left, parked int64) int64 {
	return int64(len(s.jobs)) - left - max(0, parked-s.parkedBefore) - s.excused
}

// Removals is the cluster's tally of the jobs that were dropped, cancelled or moved, in the space with this ID.
type Removals struct {
	Space uint64
	Jobs  int64
}

// ExcuseRemoved keeps removed jobs from passing for ones that others have finished. It calls tally at a streak's
// first census, and when rule 3 might apply. Tally returns nil if the cluster did not answer.
func (r *Record) ExcuseRemoved(c *Census, tally func() *Removals) {
	r.mu.Lock()
	s := &r.streak
	id, isNeeded := s.id, s.removals == nil || s.disproved(c.Waiting+c.Claimed, c.Parked)
	r.mu.Unlock()
	if !isNeeded {
		return
	}
	now := tally()
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case now == nil || s.id != id:
		return
	case s.removals == nil:
	case s.removals.Space != now.Space: // It was emptied.
		s.excused = int64(len(s.jobs))
	default:
		s.excused = min(s.excused+max(now.Jobs-s.removals.Jobs, 0), int64(len(s.jobs)))
	}
	s.removals = now
}

// Broken reports whether a verdict has found the worker broken, and no job has finished since.
func (r *Record) Broken() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.streak.broken
}

// Disproved applies rule 3 to a campaign with this many jobs waiting or claimed, and this many parked.
func (r *Record) Disproved(left, parked int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.servesCalls && r.streak.disproved(left, parked)
}

// Streak returns how many different jobs the worker has failed since it last finished one.
func (r *Record) Streak() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.streak.jobs)
}
