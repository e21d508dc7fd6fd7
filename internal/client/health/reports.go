package health

import (
	"fmt"
	"iter"
	"strings"
)

// No worker of a fleet sees enough to judge the campaign's end. Each may fail only a few of the jobs
// that a shared fault parks, and one that came late cannot know that others found its last jobs bad.
// So a worker in company adds its counts to the error of each job that it parks. Python writes the same line.
const reportFormat = "worker %x after %d runs: %d failed jobs in doubt, %d explained"

// explainedPerUnreported allows for workers that have explained jobs, but parked none.
const explainedPerUnreported = 4

type report struct{ runs, doubts, explained int64 }

// doubts counts the first tries that the streak cost unknown jobs. A job loses only one, so workers' counts add up.
func (s *streak) doubts() int64 {
	if s.strangersCharged < trustedFailures {
		return 0
	}
	return s.strangersCharged
}

// mustReport reports whether to charge a job that is known or has failed all its other tries, lest
// other workers park them all before this one has reported.
func (r *Record) mustReport(f Failure) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, known := r.known[f.Job]
	return (known || f.LastTry && !f.New) && r.explained > r.reported
}

func (r *Record) report() string {
	if r.explained == 0 && (!r.streak.hadCompany || r.streak.doubts() == 0) {
		return ""
	}
	return "\n" + fmt.Sprintf(reportFormat, r.name, r.runs, r.streak.doubts(), r.explained)
}

// othersReports adds up the latest report of each other worker.
func (r *Record) othersReports(parkedErrors iter.Seq[string]) (sum report) {
	latest := map[uint32]report{}
	for text := range parkedErrors {
		var name uint32
		var next report
		_, err := fmt.Sscanf(text[strings.LastIndexByte(text, '\n')+1:], reportFormat, &name, &next.runs, &next.doubts, &next.explained)
		if err == nil && name != r.name && next.runs > latest[name].runs {
			latest[name] = next
		}
	}
	for _, each := range latest {
		sum.doubts += each.doubts
		sum.explained += each.explained
	}
	return sum
}

// EndedFailing reports whether more than a few new jobs have failed, here or in the whole fleet, that no
// later success explains. If the campaign ends so, they were parked on the word of workers that may be broken.
// It reads the parked jobs' errors only if this worker is in doubt and had company.
func (r *Record) EndedFailing(parkedErrors iter.Seq[string]) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	var own int64
	for _, s := range r.strangers {
		if s.wasNew {
			own++
		}
	}
	own = max(own, r.streak.strangersCharged)
	if !r.streak.hadCompany || own < trustedFailures {
		return own > unprovenAllowance
	}
	others := r.othersReports(parkedErrors)
	unexplained := max(own, r.streak.doubts()+others.doubts-r.explained) - others.explained
	return unexplained > unprovenAllowance+others.explained/explainedPerUnreported
}
