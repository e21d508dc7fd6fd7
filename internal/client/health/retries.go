package health

import "time"

// A job that has failed on one worker may do better on another, which has the library or the memory that it needs.
// So a worker leaves the jobs that it has failed to others. How long it does so depends on what a second failure here would cost.

// Fleet is what the cluster knows of the workers that could run a job.
type Fleet struct {
	// Workers counts those that take jobs, and includes the one that asks.
	Workers int
	// IsUnknown is set if the cluster's trouble has kept it from saying.
	IsUnknown bool
	// Finished counts all jobs of the bag so far, and LongRun is how long a slow one takes.
	Finished int64
	LongRun  time.Duration
	// At is a reading of the worker's clock.
	At time.Duration
}

// Try is one that a job has lost to this worker.
type Try struct {
	Job uint64
	// Failures is the job's count after it.
	Failures int
	// WouldStand is set if the failure is the job's result once no other worker is left to ask, as a future's exception is.
	WouldStand bool
}

// retries is what a worker remembers of the tries that it has counted.
type retries struct {
	charged map[uint64]retry
	// ownRetriesWork is set if the last job that ran here again has succeeded.
	ownRetriesWork bool
	// finished counts this worker's jobs. othersFinished counts the rest, and last rose at progressAt.
	finished, othersFinished int64
	progressAt               time.Duration
}

type retry struct {
	// Try is the job's last here, and isRepeat is set if that was not its first.
	Try
	isRepeat bool
	// The worker has been leaving the job to others since leftAt, when it had leftWith failures.
	leftWith int
	leftAt   time.Duration
}

// Charged notes that a job has lost a try here.
func (r *Record) Charged(try Try) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.charged == nil || len(r.charged) >= mostKnownJobs {
		r.charged = map[uint64]retry{}
	}
	earlier, isRepeat := r.charged[try.Job]
	isRepeat = isRepeat && earlier.Failures < try.Failures // It may have been requeued.
	r.charged[try.Job], r.ownRetriesWork = retry{Try: try, isRepeat: isRepeat}, r.ownRetriesWork && !isRepeat
}

// noteIfOwnRetry follows a success.
func (r *retries) noteIfOwnRetry(s Success) {
	if !s.IsRetry || len(r.charged) == 0 {
		return
	}
	if own, hasFailedHere := r.charged[s.Job()]; hasFailedHere {
		r.ownRetriesWork = true
		delete(r.charged, own.Job)
	}
}

// LeavesToOthers reports whether a job with this many failures should run on another worker. It calls survey only for one that has failed here.
func (r *Record) LeavesToOthers(job uint64, failures int, isLastTry bool, survey func() Fleet) bool {
	r.mu.Lock()
	own, hasFailedHere := r.charged[job]
	// A first retry risks little, and shows whether jobs fail here by chance. If so, the others would only slow them down.
	isCheap := !own.isRepeat && !isLastTry && !own.WouldStand
	staysHere := isCheap && r.ownRetriesWork
	r.mu.Unlock()
	if !hasFailedHere || failures < own.Failures || staysHere { // It may have been requeued.
		return false
	}
	fleet := survey()
	switch {
	case fleet.IsUnknown:
		return true
	case fleet.Workers < 2, failures >= fleet.Workers && failures > own.Failures: // Once every worker may have had the job, only the last one leaves it.
		return false
	case own.WouldStand: // Nothing could undo that, and the others may be in long jobs.
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if own.leftWith != failures {
		own.leftWith, own.leftAt = failures, fleet.At
		r.charged[job] = own
	}
	if others := fleet.Finished - r.finished; others > r.othersFinished {
		r.othersFinished, r.progressAt = others, fleet.At
	}
	since := own.leftAt
	if !isCheap {
		since = max(since, r.progressAt)
	}
	// The others may hang, or wait for this very job.
	return fleet.At-since < max(r.patience(), 2*fleet.LongRun)
}
