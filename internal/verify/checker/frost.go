package main

import (
	"math/rand/v2"
	"sync"
	"time"
)

// frost: a pause, a cap and a quota are set once, and the space is then emptied again and again under load.
var frostWorkload = &Workload{name: "frost", drive: driveFrost, check: checkFrost, forgery: []Forgery{
	{"none-claimed-in-pause", func(e *Ev) bool { e.A.Code = ""; return e.Q.Op == "claim" }},
	{"empty-removes-all", func(e *Ev) bool { e.T0 += time.Hour; return e.Q.Op == "rdp" && e.A.Tuples != nil }},
}}

func driveFrost(w *Work) {
	jobs := tup("j", anyInt, anyInt)
	w.create(w.space, "j")
	w.widen(w.space, jobs)
	for _, q := range []Req{{Op: "pause", Pat: tup(anyText, anyInt, anyInt)}, {Op: "cap", Pat: tup("best", anyInt), Keep: 3, Field: 1}, {Op: "quota", Size: 1 << 30}} {
		for q.Space = w.space; w.send(w.ctx, w.roamer(), q).Code != ""; {
		}
	}
	var group sync.WaitGroup
	w.crowd(&group, 2, 400*time.Millisecond, func() {
		w.log(w.hasty(w.either(), Req{Op: "empty", Space: w.space}, pick([]T{30 * time.Millisecond, 20 * time.Second})))
	})
	w.crowd(&group, 4, 15*time.Millisecond, func() {
		q := Req{Op: "out", Space: w.space, Delay: pick([]T{0, 0, 100 * time.Millisecond})}
		for range 1 + skewed(4) {
			q.Tuples = append(q.Tuples, tup(pick([]string{"j", "j", "k", "l", "m"}), rand.N(20), w.serial.Add(1)))
		}
		if rand.N(3) == 0 {
			q.Then = tup("last", 0, w.serial.Add(1))
		}
		w.log(w.hasty(w.anyone(), q, 2*time.Second))
	})
	w.crowd(&group, 6, 10*time.Millisecond, func() {
		q := Req{Op: pick([]string{"claim", "claim", "rdp", "inp"}), Space: w.space, Pat: tup(pick([]any{"j", "j", "k", "l", "m", "last", anyText}), anyInt, anyInt)}
		w.log(w.hasty(w.anyone(), q, 300*time.Millisecond))
	})
	group.Wait()
}

func checkFrost(record []*Ev) (v verdict) {
	outs, taken := map[int64]*Ev{}, map[int64]*Ev{}
	var empties []*Ev
	for _, e := range record {
		for _, t := range append(e.Q.Tuples, e.Q.Then) {
			if t != nil {
				outs[t.n(2)] = e
			}
		}
		if e.Q.Op == "empty" && e.ok() {
			empties = append(empties, e)
		}
	}
	for _, e := range record {
		if e.Q.Op == "claim" && e.ok() {
			v.add("none-claimed-in-pause", "%v", e)
		} else if !e.ok() && !undecided(e.A.Code) && e.A.Code != "no_space" && !meetsMember(e) {
			v.add("no-failed-request", "%v", e)
		}
		for _, t := range e.A.Tuples {
			out := outs[t.n(2)]
			if changedNothing(out.A.Code) || out.A.Code == "no_space" {
				v.add("refusal-changed-nothing", "\n%v\n%v", out, e)
			}
			if e.Q.Op == "inp" && out.Q.Then != nil && t[0] != "last" {
				v.add("last-jobs", "a member was taken\n%v\n%v", out, e)
			}
			if other := taken[t.n(2)]; other != nil && (e.Q.Op == "inp" || other.T1 < e.T0) {
				v.add("at-most-once", "\n%v\n%v\n%v", out, other, e)
			} else if e.Q.Op == "inp" {
				taken[t.n(2)] = e
			}
			for _, empty := range empties {
				if out.ok() && out.T1 < empty.T0 && empty.T1 < e.T0 {
					v.add("empty-removes-all", "\n%v\n%v\n%v", out, empty, e)
					break
				}
			}
		}
	}
	return v
}
