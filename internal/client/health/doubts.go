package health

// Doubts is what may keep a worker from ending in success when its campaign is over.
type Doubts struct {
	// Jobs are those that the worker answers for. No more than Tolerated of them may be parked.
	Jobs      map[uint64]bool
	Tolerated int
	// MostParked, unless it is negative, is the most jobs that may be parked. With more, nobody has finished a job
	// since one of Jobs failed, though many were left. That shows a fault which cost each worker only a few jobs.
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
		if s.unfinished > 0 && (d.MostParked < 0 || s.unfinished <= d.MostParked) {
			d.MostParked = s.unfinished - 1
		}
	}
	for job, streak := range r.guesses {
		if streak == 0 || r.refuted[streak] { // there has been a fault
			d.Jobs[job], d.Tolerated = true, trustedFailures-1
		}
	}
	return d
}

// Tally counts a campaign in which no job is waiting.
type Tally struct{ Claimed, Parked int64 }

// Witness notes how a campaign stood at a failure that has been judged, and whose job is still held. It calls
// tally only if the worker answers for the job, and tally returns nil if jobs are waiting or the cluster did not answer.
func (r *Record) Witness(f Failure, tally func() *Tally) {
	if !r.needsTally(f) {
		return
	}
	t := tally()
	r.mu.Lock()
	defer r.mu.Unlock()
	if s, ok := r.strangers[f.Job]; ok && t != nil && t.Claimed > unprovenAllowance {
		s.unfinished = t.Claimed + t.Parked
		r.strangers[f.Job] = s
	}
}

func (r *Record) needsTally(f Failure) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.streak
	// Jobs that hang outlast all others, so it is no wonder if nothing is finished after one.
	telling := !f.TimedOut || s.newJobs >= trustedFailures
	return f.New && telling && r.strangers[f.Job].answeredFor && s.jobs[f.Job] == 1 && s.newJobs <= unprovenAllowance
}
