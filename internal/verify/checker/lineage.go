package main

import "slices"

// lineage is what the record says of one job's runs and states.
type lineage struct {
	resumes map[int64]*Ev // by run
	sent    map[Mark]*Ev
	// stored has the events that prove a state to have been stored: a confirmation, or a run that resumed from it.
	stored []*Ev
	puts   []*Ev
	ends   map[int64]Mark
}

func storedMark(e *Ev) Mark {
	if e.Q.Op == "resume" {
		return e.A.Mark
	}
	return e.Q.Mark
}

// embodies reports whether the later state is the earlier one, or was reached from it.
func (l *lineage) embodies(later, earlier Mark) bool {
	for range len(l.resumes) + 1 {
		if later.Run == earlier.Run {
			return later.Step >= earlier.Step
		}
		if l.resumes[later.Run] == nil {
			break
		}
		later = l.resumes[later.Run].A.Mark
	}
	return false
}

// isAncestor reports whether a state was reached through some state of an earlier run.
func (l *lineage) isAncestor(run int64, m Mark) bool { return l.embodies(m, Mark{Run: run}) }

// checkSaves judges the workloads `saves` and `copies`.
func checkSaves(record []*Ev, hasCopies bool) (v verdict) {
	jobs, results, values := map[int64]*lineage{}, map[int64][]int64{}, map[string]bool{}
	var quiet T
	for _, e := range record {
		switch e.Q.Op {
		case "out":
			for _, t := range e.Q.Tuples {
				jobs[t.n(1)] = &lineage{resumes: map[int64]*Ev{}, sent: map[Mark]*Ev{}, ends: map[int64]Mark{}}
			}
		case "scan":
			for _, t := range e.A.Tuples {
				results[t.n(1)] = append(results[t.n(1)], t.n(2))
			}
		case "values":
			for _, ref := range e.A.Refs {
				values[ref] = true
			}
		case "quiet":
			quiet = e.T0
		}
	}
	resumed, beaten := 0, 0
	for _, e := range record {
		l, m, counts := jobs[e.Q.Mark.Job], e.Q.Mark, e.A.Counts
		switch {
		case e.Tag == "late":
			if e.A.Code != "claim_lost" && (e.A.Code != "disk_full" || !*smallDisks) {
				v.add("late-save-refused", "%v", e)
			}
		case e.A.Code == "disk_full" && *smallDisks:
		case !e.ok() && e.A.Code != "claim_lost", e.Q.Op == "worker" && e.Tag == "":
			v.add("no-failed-request", "%v", e)
		case !e.ok():
		case e.Tag == "open" && counts.Waiting+counts.Claimed > int64(e.Q.Max) || counts.Parked > 0:
			v.add("counted-as-one", "at most Max jobs were open, and none may be parked: %v", e)
		case e.Q.Op == "resume":
			if l.resumes[m.Run] = e; e.A.Mark != (Mark{}) {
				l.stored, resumed = append(l.stored, e), resumed+1
			}
		case e.Q.Op == "save":
			l.sent[m] = e
		case e.Q.Op == "confirmed":
			l.stored = append(l.stored, e)
		case e.Q.Op == "put":
			l.puts = append(l.puts, e)
		case e.Q.Op == "end":
			l.ends[m.Run] = m
		case e.Q.Op == "hang":
			if beaten++; e.T1 > quiet && quiet > 0 {
				v.add("loser-is-stopped", "it still ran %v after the last job had ended: %v", bound, e)
			}
		}
	}
	for job, l := range jobs {
		l.checkStates(&v)
		if len(results[job]) != 1 || l.ends[results[job][0]].Step == 0 {
			v.add("counts-once", "job %d has the results of the runs %v, and these reached its end: %v", job, results[job], l.ends)
			continue
		}
		l.checkWinner(&v, l.ends[results[job][0]], hasCopies, values)
	}
	if len(results) > len(jobs) {
		v.add("counts-once", "%d jobs, and results of %d", len(jobs), len(results))
	}
	if resumed == 0 || hasCopies && beaten == 0 {
		v.add("check-completed", "no run resumed, or none hung")
	}
	return append(v, checkBill(record)...)
}

func (l *lineage) checkStates(v *verdict) {
	for _, run := range l.resumes {
		from := run.A.Mark
		if save := l.sent[from]; from != (Mark{}) && (save == nil || save.T1 > run.T1) {
			v.add("whole-state", "no run of the job had saved this: %v", run)
		}
		for _, e := range l.stored {
			if e.T1 < run.T0 && !l.embodies(from, storedMark(e)) {
				v.add("no-step-back", "\n%v\n%v", e, run)
			}
		}
	}
	// A save is stored only if its run descends from the last one. So each stored state was reached from all the earlier ones.
	slices.SortStableFunc(l.stored, func(a, b *Ev) int { return int(storedMark(a).Step - storedMark(b).Step) })
	for i := 1; i < len(l.stored); i++ {
		if !l.embodies(storedMark(l.stored[i]), storedMark(l.stored[i-1])) {
			v.add("one-history", "\n%v\n%v", l.stored[i-1], l.stored[i])
		}
	}
}

// checkWinner holds the job's states and values against the run whose result counts.
func (l *lineage) checkWinner(v *verdict, winner Mark, hasCopies bool, values map[string]bool) {
	for _, e := range l.stored {
		// A first run may win although its copy has saved. It cannot have resumed from that copy.
		if m := storedMark(e); !l.embodies(winner, m) && (!hasCopies || l.isAncestor(m.Run, winner)) {
			v.add("one-history", "the run that counts, %v, passed over %v", winner, e)
		}
	}
	for _, e := range l.puts {
		m := e.Q.Mark
		switch isOwed := l.embodies(winner, m); {
		case isOwed && !values[e.Q.Ref]:
			v.add("values-kept", "the run that counts, %v, embodies %v", winner, e)
		case !isOwed && values[e.Q.Ref] && l.sent[m] == nil:
			v.add("values-of-lost-runs", "no save and no finish came after %v", e)
		}
	}
}
