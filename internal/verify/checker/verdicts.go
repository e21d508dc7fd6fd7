package main

import (
	"math/rand/v2"
	"sort"
	"sync"
	"time"
)

// verdicts: one job at a time passes through two stages, and the next follows at once or soon after. Equal waits begin all the
// while, so a node is often reaching a verdict when a job appears. A wait that begins after that must not get that verdict.
var verdictsWorkload = &Workload{name: "verdicts", drive: driveVerdicts, check: checkVerdicts, forgery: []Forgery{
	{"wait-not-early", func(e *Ev) bool { e.T1 = e.T0 + 1; return e.Tag == "behind" }},
}}

func driveVerdicts(w *Work) {
	w.create(w.space, "first", "second")
	first, second := tup("first", anyInt), tup("second", anyInt)
	wait := Req{Op: "wait", Space: w.space, Pat: second, After: []Tup{first}}
	var group, waits sync.WaitGroup
	w.crowd(&group, 6, 5*time.Millisecond, func() { w.log(w.plain(w.library(), wait)) })
	pass := func(p Tup, outs ...Tup) *Ev {
		claim := w.log(w.brisk(Req{Op: "claim", Space: w.space, Pat: p, Lease: time.Hour}))
		for !claim.ok() && w.ctx.Err() == nil { // That is a violation, but must not leave every wait waiting.
			claim = w.log(w.brisk(claim.Q))
		}
		if !claim.ok() {
			return claim
		}
		return w.log(w.brisk(Req{Op: "finish", Space: w.space, Claim: claim.A.Claims[0], Tuples: outs}))
	}
	w.crowd(&group, 1, 10*time.Millisecond, func() {
		n := w.serial.Add(1)
		out := w.log(w.brisk(Req{Op: "out", Space: w.space, Tuples: []Tup{tup("first", n)}}))
		for range 3 {
			waits.Go(func() { w.tagged("behind", w.plain(w.roamer(), wait)) })
		}
		time.Sleep(rand.N(10 * time.Millisecond))
		pass(first, tup("second", n))
		w.log(&Ev{Q: Req{Op: "job"}, T0: out.T1, T1: pass(second).T0})
		if rand.N(4) == 0 {
			w.dueAfter(0, func() *Ev { waits.Wait(); return &Ev{Who: "waits", Q: wait} })
		}
	})
	group.Wait()
	waits.Wait()
}

// checkVerdicts looks for a wait that began and ended while one job was surely under way.
func checkVerdicts(record []*Ev) (v verdict) {
	var jobs []*Ev
	for _, e := range record {
		if e.Q.Op == "job" {
			jobs = append(jobs, e)
		}
	}
	for _, e := range record {
		if !e.ok() {
			v.add("no-failed-request", "%v", e)
		} else if i := sort.Search(len(jobs), func(i int) bool { return jobs[i].T1 > e.T1 }); e.Q.Op == "wait" && i < len(jobs) && jobs[i].T0 < e.T0 {
			v.add("wait-not-early", "%v lies within %v", e, jobs[i])
		}
	}
	return v
}
