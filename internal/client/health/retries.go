package health

import "time"

// A job that has failed on one worker may do better on another, which has the library or the memory that it needs.
// So a worker leaves the jobs that it has failed to others, for as long as those get anywhere.

// Fleet is what the cluster knows of the workers that could run a job.
type Fleet struct {
	// Workers includes the one that asks.
	Workers int
	// Finished counts all jobs of the bag so far, and LongRun is how long a slow one takes.
	Finished int64
	LongRun  time.Duration
	// At is a reading of the worker's clock.
	At time.Duration
}

// retries is what a worker remembers of the tries that it has counted.
type retries struct {
	charged map[uint64]retry
	// finished counts this worker's jobs. othersFinished counts the rest, and last rose at progressAt.
	finished, othersFinished int64
	progressAt               time.Duration
}

type retry struct {
	// failures is the job's count after its last try here.
	failures int
	// The worker has been leaving the job to others since leftAt, when it had leftWith failures.
	leftWith int
	leftAt   time.Duration
}

// Charged notes that a job has failed here, and now has this many failures.
func (r *Record) Charged(job uint64, failures int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.charged == nil || len(r.charged) >= mostKnownJobs {
		r.charged = map[uint64]retry{}
	}
	r.charged[job] = retry{failures: failures}
}

// LeavesToOthers reports whether a job with this many failures should run on another worker. It calls survey only for one that has failed here.
func (r *Record) LeavesToOthers(job uint64, failures int, survey func() Fleet) bool {
	r.mu.Lock()
	own, hasFailedHere := r.charged[job]
	r.mu.Unlock()
	if !hasFailedHere || failures < own.failures { // It may have been requeued.
		return false
	}
	fleet := survey()
	// Once every worker may have had the job, only the last one leaves it.
	if fleet.Workers < 2 || failures >= fleet.Workers && failures > own.failures {
		return false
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
	// The others may hang, or wait for this very job.
	return fleet.At-max(own.leftAt, r.progressAt) < max(r.patience(), 2*fleet.LongRun)
}
