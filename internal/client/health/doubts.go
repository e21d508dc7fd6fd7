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
	}
	for _, s := range r.strangers {
		d.limit(s.mostParked)
		if len(d.Jobs) >= trustedFailures {
			d.limit(s.mostParkedIfDoubted)
		}
	}
	for job, streak := range r.guesses {
		if streak == 0 || r.refuted[streak] { // there has been a fault
			d.Jobs[job], d.Tolerated = true, trustedFailures-1
		}
	}
	return d
}

func (d *Doubts) limit(mostParked int64) {
	if mostParked > 0 && (d.MostParked < 0 || mostParked < d.MostParked) {
		d.MostParked = mostParked
	}
}

// ManyJobs is the fewest that are more than a campaign's few bad last jobs.
const ManyJobs = unprovenAllowance + 1

// Tally counts a campaign. Left is the jobs that are waiting or claimed. Fresh leaves out those
// that are delayed or claimed for a later try, and need not be counted past [ManyJobs].
type Tally struct{ Left, Fresh, Parked int64 }

// Witness notes how a campaign stood at a failure that has been judged, and whose job is still held. That finds
// a fault which costs each worker only a few jobs. It is one if many jobs were fresh and nobody finishes
// another, or if this worker doubts itself and many are parked from now on.
//
// Witness calls tally only if the worker answers for the job. Tally returns nil if the cluster did not answer,
// or if it is told to spare a full bag the count and a job is waiting.
func (r *Record) Witness(f Failure, tally func(unlessWaiting bool) *Tally) {
	r.mu.Lock()
	s := &r.streak
	doubtsItself, jobs := s.newJobs-s.excused >= trustedFailures, len(s.jobs)
	// A worker that has finished nothing cannot tell whether a run lingered. But it parks no job while many are left.
	isTelling := doubtsItself || r.finished > 0 && r.lastEnd <= f.Started && !r.lingered(f)
	needed := f.New && isTelling && r.strangers[f.Job].answeredFor && s.jobs[f.Job] == 1 && s.newJobs-s.excused < ManyJobs
	r.mu.Unlock()
	if !needed {
		return
	}
	t := tally(jobs < trustedFailures)
	r.mu.Lock()
	defer r.mu.Unlock()
	job, ok := r.strangers[f.Job]
	if !ok || t == nil || t.Left < ManyJobs {
		return
	}
	if doubtsItself {
		job.mostParkedIfDoubted = t.Parked + unprovenAllowance
	} else if t.Fresh >= ManyJobs {
		job.mostParked = t.Parked + t.Left - 1
	}
	r.strangers[f.Job] = job
}
