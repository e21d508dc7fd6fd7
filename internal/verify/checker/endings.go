package main

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"sync"
	"time"
)

// endings: every kind of write races with its deadline, through every kind of caller, with and without a name, and what it is told must be true.
// An update adds one bit to a tuple of its own, so that the sum shows which updates ran, and that none ran twice.
var endingsWorkload = &Workload{name: "endings", drive: driveEndings, check: checkEndings, forgery: []Forgery{
	{"refusal-changed-nothing", func(e *Ev) bool { was := e.Q.Upd != nil && e.ok(); e.A.Code = "timeout"; return was }},
	{"nothing-lost", func(e *Ev) bool { had := e.Q.Op == "in" && e.A.Tuples != nil; e.A.Tuples = nil; return had }},
}}

var undoID = regexp.MustCompile(`undo-take-[\w-]+`)

func driveEndings(w *Work) {
	w.create(w.space, "t", "bits", "job")
	caller := func(q Req) (*Caller, T) {
		if shellCan(q) && rand.N(8) == 0 {
			return shell, 80 * time.Millisecond
		}
		return w.anyone(), pick([]T{3 * time.Millisecond, 20 * time.Millisecond, 300 * time.Millisecond})
	}
	rash := func(q Req) *Ev {
		if q.Space = w.space; rand.N(3) == 0 {
			q.ID = fmt.Sprint("once", w.serial.Add(1))
		}
		c, most := caller(q)
		return w.log(w.hasty(c, q, most))
	}
	var updates sync.Mutex
	var made int64
	update := func() []Upd {
		updates.Lock()
		defer updates.Unlock()
		made++
		return []Upd{{Kind: "add", Pat: tup("bits", made/30, anyInt), Field: 2, Delta: 1 << (made % 30 * 2), Initial: tup("bits", made/30, 0)}}
	}
	fresh := func() []Tup {
		return []Tup{tup(pick([]string{"t", "t", "u"}), rand.N(9), w.serial.Add(1), 0), tup(pick([]string{"t", "t", "u"}), rand.N(9), w.serial.Add(1), 0)}
	}
	var group sync.WaitGroup
	w.crowd(&group, 3, 30*time.Millisecond, func() {
		q := Req{Op: "out", Tuples: fresh()}
		if rand.N(3) == 0 {
			// The members have a field more, so that the takers below never meet them.
			q.Then, q.Tuples = fresh()[0], []Tup{append(q.Tuples[0], int64(0)), append(q.Tuples[1], int64(0))}
		}
		rash(q)
	})
	endMembers := func() bool {
		return w.tagged("audit", w.takeOrFinish(Req{Op: "inp", Space: w.space, Pat: tup(anyText, anyInt, anyInt, anyInt, anyInt)})).A.Tuples != nil
	}
	w.crowd(&group, 1, 30*time.Millisecond, func() { endMembers() })
	w.crowd(&group, 2, 30*time.Millisecond, func() { rash(Req{Op: "update", Upd: update()}) })
	w.crowd(&group, 3, 30*time.Millisecond, func() {
		job := tup("job", w.serial.Add(1))
		if !w.sure(Req{Op: "out", Space: w.space, Tuples: []Tup{job}}).ok() {
			return
		}
		if e := w.sure(Req{Op: "claim", Space: w.space, Pat: job, Lease: longLease}); e.ok() {
			if end := rash(Req{Op: "finish", Claim: e.A.Claims[0], Tuples: fresh(), Upd: update()}); changedNothing(end.A.Code) {
				time.Sleep(rand.N(200 * time.Millisecond))
				w.tagged("still-held", w.sure(Req{Op: "finish", Space: w.space, Claim: e.A.Claims[0]}))
			}
		}
	})
	w.crowd(&group, 6, 15*time.Millisecond, func() {
		q := Req{Op: pick([]string{"in", "inp"}), Space: w.space, Pat: tup(pick([]any{"t", "t", "u", anyText}), anyInt, anyInt, anyInt), Max: pick([]int{0, 0, 2})}
		c, most := caller(q)
		if c.addr != "" && c != shell { // A take over HTTP keeps its tuples for a repeat, and puts none back.
			c = w.either()
		}
		e := w.log(w.hasty(c, q, most))
		if q.ID = undoID.FindString(e.A.Msg); q.ID != "" && (c == shell || rand.N(2) == 0) {
			w.tagged("recovery", w.insist(q))
		}
	})
	ended := make(chan bool)
	go func() { group.Wait(); close(ended) }()
	<-w.load.Done()
	for isOver := false; !isOver; { // feeds the takes that are still blocked
		select {
		case <-ended:
			isOver = true
		case <-time.After(100 * time.Millisecond):
			w.log(w.brisk(Req{Op: "out", Space: w.space, Tuples: fresh()}))
		}
	}
	for range 3 {
		for endMembers() {
		}
		time.Sleep(time.Second)
		for w.tagged("audit", w.brisk(Req{Op: "inp", Space: w.space, Pat: tup(anyText, anyInt, anyInt, anyInt), Max: 10000})).A.Tuples != nil {
		}
	}
	w.tagged("audit", w.brisk(Req{Op: "scan", Space: w.space, Pat: tup("bits", anyInt, anyInt)}))
}

func checkEndings(record []*Ev) (v verdict) {
	taken, bits := map[int64]*Ev{}, map[int64]int64{}
	for _, e := range record {
		if !e.ok() && (e.A.Code != "disk_full" || !*smallDisks) && (e.Tag != "hasty" || !undecided(e.A.Code)) {
			v.add("no-failed-request", "%v", e)
		}
		for _, t := range e.A.Tuples {
			if _, has := bits[t.n(1)]; e.Q.Op == "update" {
				continue
			} else if t[0] == "bits" && has {
				v.add("at-most-once", "%v was created twice", t)
			} else if t[0] == "bits" {
				bits[t.n(1)] = t.n(2)
			} else if taken[t.n(2)] != nil {
				v.add("at-most-once", "%v\n%v\n%v", t, taken[t.n(2)], e)
			} else {
				taken[t.n(2)] = e
			}
		}
	}
	for _, e := range record {
		var ran, all int64
		for _, t := range append(e.Q.Tuples, e.Q.Then) {
			if t != nil && taken[t.n(2)] != nil {
				ran++
			}
			all += int64(min(len(t), 1))
		}
		for _, u := range e.Q.Upd {
			ran, all = ran+bits[u.Pat.n(1)]/u.Delta%4, all+1
		}
		switch {
		case ran > all:
			v.add("at-most-once", "%v", e)
		case ran < all && (e.ok() || ran > 0 && (e.Q.Op == "finish" || e.Q.Then != nil)):
			v.add("nothing-lost", "%d of %d effects: %v", ran, all, e)
		case ran > 0 && (changedNothing(e.A.Code) || e.A.Code == "disk_full"):
			v.add("refusal-changed-nothing", "%v", e)
		}
	}
	return v
}
