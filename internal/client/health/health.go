// Package health judges whether a failed job is the job's fault or its worker's. It is
// the policy of a worker loop, and makes no requests. The rules are numbered as in
// docs/workers.md, and Python's loops follow the same ones.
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
	unprovenAllowance, provenAllowance, allowancePerRun = 7, 100, 10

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
	Took         time.Duration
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
}

// Record is one worker's history. It is safe for concurrent use.
type Record struct {
	slots int

	mu sync.Mutex
	// provenRuns is how many runs there had been when the worker last finished a job.
	runs, provenRuns int64
	longestRun       time.Duration
	streak           streak
}

// streak is what has happened since the worker last finished a job.
type streak struct {
	jobs    map[uint64]int // how often each has failed
	newJobs int
	broken  bool
	// unfinished is the last census's total, and progressAt is when that last fell.
	unfinished int64
	progressAt time.Time
}

// NewRecord returns the record of a worker that runs this many jobs at once.
func NewRecord(slots int) *Record { return &Record{slots: slots} }

// Finished notes a job that succeeded, which ends the streak.
func (r *Record) Finished(took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.runs++
	r.provenRuns, r.longestRun, r.streak = r.runs, max(r.longestRun, took), streak{}
}

// Failed notes a failure and judges it. It calls count only if it doubts the worker, and
// count returns nil if the cluster did not answer.
func (r *Record) Failed(f Failure, count func() *Census) Verdict {
	believed, times := r.note(f)
	if believed && (times == 1 || f.New) {
		return Verdict{CostsTry: true}
	}
	// Failed jobs are served first, so a worker that has just broken would get this one until it
	// was parked. It is believed again only if there is no other job to try it on.
	c := count()
	if believed && c != nil && c.Waiting < int64(r.Streak()) {
		return Verdict{CostsTry: true}
	}
	return r.judge(times, c)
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
	r.runs++
	r.longestRun = max(r.longestRun, f.Took)
	return believed, times
}

// judge applies rules 3 to 7.
func (r *Record) judge(times int, c *Census) Verdict {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, repeated, broken := &r.streak, times > 1, false
	if c != nil {
		left, stalled := c.Waiting+c.Claimed, r.observe(c, times)
		switch {
		case s.disproved(left + c.Parked + c.Own - 1): // the worker's other jobs may have just finished
			broken = true
		case stalled && left <= r.allowance():
			return Verdict{CostsTry: true}
		default:
			broken = stalled && repeated && r.runs-r.provenRuns >= left
		}
	}
	switch {
	case broken || int64(len(s.jobs)) >= longestStreak+r.allowance():
		s.broken = true
		return Verdict{Broken: true}
	case repeated:
		return Verdict{Pause: repeatPause}
	default:
		return Verdict{Pause: pausePerSlot * time.Duration(r.slots)}
	}
}

// observe notes the campaign's progress, and reports whether it is stalled.
func (r *Record) observe(c *Census, times int) (stalled bool) {
	s, unfinished := &r.streak, c.Waiting+c.Claimed+c.Parked
	if s.progressAt.IsZero() || unfinished < s.unfinished {
		s.progressAt = c.At
	}
	s.unfinished = unfinished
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
	return provenAllowance + allowancePerRun*r.provenRuns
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
