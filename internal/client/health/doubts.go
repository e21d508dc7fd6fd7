package health

// Doubts is what may keep a worker from ending in success when its campaign is over.
type Doubts struct {
	// Jobs are those that the worker answers for. No more than Tolerated of them may be parked.
	Jobs      map[uint64]bool
	Tolerated int
	// MostParked, unless it is negative, is the most jobs that may be parked in all. See [Record.Witness].
	MostParked int64
}

// Doubts returns the worker's doubts as they stand.
func (r *Record) Doubts() Doubts {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := Doubts{Jobs: map[uint64]bool{}, Tolerated: min(unprovenAllowance, max(r.finished, trustedFailures-1)), MostParked: -1}
	for job, s := range r.strangers {
		if s.answeredFor {
			d.Jobs[job] = true
		}
		if s.mostParked > 0 && (d.MostParked < 0 || s.mostParked < d.MostParked) {
			d.MostParked = s.mostParked
		}
	}
	for job, streak := range r.guesses {
		if streak == 0 || r.refuted[streak] { // there has been a fault
			d.Jobs[job], d.Tolerated = true, trustedFailures-1
		}
	}
	return d
}

// Tally counts a campaign. Left is the jobs that are waiting or claimed.
type Tally struct{ Left, Parked int64 }

// Witness notes how a campaign stood at a failure that has been judged, and whose job is still held. That finds
// a fault which costs each worker only a few jobs. It is one if many jobs were left and all end parked, or if this
// worker doubts itself and many are parked from now on.
//
// Witness calls tally only if the worker answers for the job. Tally returns nil if the cluster did not answer,
// or if it is told to spare a full bag the count and a job is waiting.
func (r *Record) Witness(f Failure, tally func(unlessWaiting bool) *Tally) {
	r.mu.Lock()
	s := &r.streak
	doubtsItself, jobs := s.newJobs-s.excused >= trustedFailures, len(s.jobs)
	// A worker that has finished nothing cannot tell whether a run lingered. But it parks no job while many are left.
	isTelling := doubtsItself || r.finished > 0 && !r.lingered(f)
	needed := f.New && isTelling && r.strangers[f.Job].answeredFor && s.jobs[f.Job] == 1 && s.newJobs-s.excused <= unprovenAllowance
	r.mu.Unlock()
	if !needed {
		return
	}
	t := tally(jobs < trustedFailures)
	r.mu.Lock()
	defer r.mu.Unlock()
	if job, ok := r.strangers[f.Job]; ok && t != nil && t.Left > unprovenAllowance {
		job.mostParked = t.Parked + t.Left - 1
		if doubtsItself {
			job.mostParked = t.Parked + unprovenAllowance
		}
		r.strangers[f.Job] = job
	}
}
