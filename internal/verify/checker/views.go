package main

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const viewed = 200

// views: slow scans, whose pages go to any node, last through faults while their tuples are moved and updated.
// Each must see every tuple once. Only one that began before cluster version 4 may be lost.
var viewsWorkload = &Workload{name: "views", drive: driveViews, check: func(record []*Ev) (v verdict) {
	for _, e := range record {
		seen := map[int64]bool{}
		for _, t := range e.A.Tuples {
			seen[t.n(1)] = true
		}
		switch {
		case e.A.Code == "scan_lost" && e.Tag == "old":
		case !e.ok():
			v.add("no-failed-request", "%v", e)
		case e.Q.Op == "scan" && (len(seen) != viewed || len(e.A.Tuples) != viewed):
			v.add("listing-beside-move", "%d tuples, %d different: %v", len(e.A.Tuples), len(seen), e)
		}
	}
	return v
}, forgery: []Forgery{{"listing-beside-move", func(e *Ev) bool { e.A.Tuples = head(e.A.Tuples); return e.Q.Op == "scan" && e.ok() }}}}

func driveViews(w *Work) {
	w.create(w.space, "v")
	all := tup("v", anyInt, anyInt)
	var tuples []Tup
	for i := range viewed {
		tuples = append(tuples, tup("v", i, 0))
	}
	w.log(w.brisk(Req{Op: "out", Space: w.space, Tuples: tuples}))
	var group sync.WaitGroup
	w.crowd(&group, 2, 30*time.Millisecond, func() {
		w.log(w.brisk(Req{Op: "update", Space: w.space, Upd: []Upd{{Kind: "add", Pat: tup("v", rand.N(viewed), anyInt), Field: 2, Delta: 1}}}))
	})
	w.crowd(&group, 1, 300*time.Millisecond, func() {
		from := rand.Int64N(viewed)
		w.log(w.brisk(Req{Op: "move", Space: w.space, Pat: tup("v", span{from, from + 30}, anyInt), Priority: new(rand.N(10))}))
	})
	w.crowd(&group, 4, 100*time.Millisecond, func() {
		q := Req{Op: "scan", Space: w.space, Pat: all, Max: 3 + rand.N(8)}
		whole := &Ev{Who: "http-pages", Q: q, T0: now()}
		if w.isOld.Load() {
			whole.Tag = "old"
		}
		for a := &whole.A; q.Cursor != "" || whole.T1 == 0; time.Sleep(rand.N(300 * time.Millisecond)) {
			page := w.insist(q).A
			a.Code, a.Msg, a.Tuples, whole.T1, q.Cursor = page.Code, page.Msg, append(a.Tuples, page.Tuples...), now(), page.Cursor
		}
		w.log(whole)
	})
	group.Wait()
}

// order: open takes time out on one bag. Those that follow, one at a time, must get the rest oldest first.
var orderWorkload = &Workload{name: "order", drive: driveOrder, check: func(record []*Ev) (v verdict) {
	for _, e := range record {
		switch {
		case e.Tag == "hasty" && undecided(e.A.Code):
		case !e.ok():
			v.add("no-failed-request", "%v", e)
		case e.Tag == "oldest" && e.A.Tuples[0].n(2) != e.Q.Job.n(2):
			v.add("oldest-first", "want Job: %v", e)
		}
	}
	return v
}, forgery: []Forgery{{"oldest-first", func(e *Ev) bool { e.Q.Job = tup("o", 0, -1); return e.Tag == "oldest" }}}}

func driveOrder(w *Work) {
	w.create(w.space, "o")
	var group sync.WaitGroup
	w.crowd(&group, 3, 100*time.Millisecond, func() {
		key := w.serial.Add(1)
		var left []Tup
		for i := range 8 {
			left = append(left, tup("o", key, i))
		}
		w.log(w.brisk(Req{Op: "out", Space: w.space, Tuples: slices.Clone(left)}))
		take := Req{Op: "in", Space: w.space, Pat: tup(anyText, key, anyInt)}
		isSure := true
		count := func(e *Ev) {
			isSure = isSure && (e.ok() || e.A.Code == "timeout") // An undone take's tuple goes to the back.
			left = slices.DeleteFunc(left, func(t Tup) bool { return e.ok() && t.matches(e.A.Tuples[0]) })
			w.log(e)
		}
		answers := make(chan *Ev)
		for range 4 {
			go func() { answers <- w.hasty(w.roamer(), take, 4*time.Millisecond) }()
		}
		for range 4 {
			count(<-answers)
		}
		for len(left) > 0 && w.ctx.Err() == nil {
			e := w.dueAfter(0, func() *Ev { return w.brisk(take) })
			if isSure {
				e.Tag, e.Q.Job = "oldest", left[0]
			}
			count(e)
		}
	})
	group.Wait()
}
