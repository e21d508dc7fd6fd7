package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	sl "github.com/shardline/shardline"
)

// ordered: a bag ("a", stage, serial) is spread over several shards, set to be ordered, and drained. It is then written with
// priorities, by any caller and by the finishes of a bag that stays wide. Scans, reads and takes must all show one order.
var orderedWorkload = &Workload{name: "ordered", drive: driveOrdered, check: checkOrdered, forgery: []Forgery{
	{"ordered-bag", func(e *Ev) bool { was := e.Q.Op == "out" && e.Q.priority() < 9; e.Q.Priority = new(9); return was }},
	{"ordered-bag", swapFirstTwo("scan")}, {"ordered-bag", swapFirstTwo("inp")}, {"ordered-bag", dropFirst("rdp")},
	{"ordered-is-narrow", forgeNumber("bag")},
}}

func swapFirstTwo(op string) func(*Ev) bool {
	return func(e *Ev) bool {
		if e.Q.Op != op || len(e.A.Tuples) < 2 {
			return false
		}
		e.A.Tuples = slices.Clone(e.A.Tuples)
		slices.Reverse(e.A.Tuples[:2])
		return true
	}
}

// The tuples of stage 0 only spread the bag. Their takes match no later tuple, so no late reservation can set one aside.
var spreading, inOrder = tup("a", 0, anyInt), tup("a", 1, anyInt)

func driveOrdered(w *Work) {
	var group sync.WaitGroup
	w.crowd(&group, 2, 100*time.Millisecond, func() { playOrdered(w, fmt.Sprint(w.space, w.serial.Add(1))) })
	group.Wait()
}

// bagShards counts the shards of a bag, or returns 0 if it gets no answer. A width other than nil is set first.
func (w *Work) bagShards(space string, bag Tup, width *sl.Width) int {
	ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
	defer cancel()
	c := w.roamer().client.Space(space)
	if width != nil {
		if _, err := c.SetBag(ctx, bag.pattern(), sl.BagSettings{Width: *width}); err != nil {
			return 0
		}
	}
	info, _ := c.Bag(ctx, bag.pattern())
	return len(info.Shards)
}

// awaitWidth has no limit of its own, since a run whose workloads do not end fails.
func (w *Work) awaitWidth(space string, bag Tup, width sl.Width) {
	for w.ctx.Err() == nil {
		if n := w.bagShards(space, bag, &width); n > 0 && (n > 1) == (width == sl.Wide) {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func playOrdered(w *Work, space string) {
	bag, jobs, serial := tup("a", anyInt, anyInt), tup("job", anyInt, anyInt), 0
	ask := func(q Req) *Ev {
		if q.Space = space; q.Op == "inp" { // A named take may leave a reservation behind.
			return w.tagged(space, w.plain(w.either(), q))
		}
		return w.tagged(space, w.sure(q))
	}
	fresh := func(name string, stage int) (tuples []Tup) {
		for range 1 + rand.N(3) {
			serial++
			tuples = append(tuples, tup(name, stage, serial))
		}
		return tuples
	}
	w.create(space)
	w.awaitWidth(space, bag, sl.Wide)
	w.awaitWidth(space, jobs, sl.Wide)
	const writes = 12
	for range writes {
		ask(Req{Op: "out", Tuples: fresh("a", 0)})
		ask(Req{Op: "out", Tuples: fresh("job", 0)})
	}
	w.bagShards(space, bag, new(sl.Ordered))
	for ask(Req{Op: "inp", Pat: spreading, Max: 100}).A.Tuples != nil {
	}
	w.awaitWidth(space, bag, sl.Ordered)
	for i := range 2 * writes {
		q := Req{Op: "out", Tuples: fresh("a", 1), Priority: new(pick([]int{0, 0, 4, 9}))}
		if i%2 == 0 {
			claim := ask(Req{Op: "claim", Pat: jobs, Max: 1, Lease: longLease})
			if !claim.ok() {
				return
			}
			q.Op, q.Claim = "finish", claim.A.Claims[0]
		}
		ask(q)
		ask(pick([]Req{{Op: "scan", Pat: inOrder}, {Op: "rdp", Pat: inOrder}, {Op: "inp", Pat: inOrder, Max: 2}}))
	}
	w.tagged(space, &Ev{Q: Req{Op: "bag", Space: space}, T0: now(), A: Resp{N: w.bagShards(space, bag, nil)}, T1: now()})
	for ask(Req{Op: "inp", Pat: inOrder, Max: 1 + rand.N(8)}).A.Tuples != nil {
	}
	w.brisk(Req{Op: "drop", Space: space})
}

func checkOrdered(record []*Ev) (v verdict) {
	for _, round := range byTag(record) {
		var queue []Tup
		priorities := map[int64]int{}
		for _, e := range round {
			if !e.ok() {
				v.add("no-failed-request", "%v", e)
				break
			}
			if e.Q.Op == "bag" && e.A.N > 1 {
				v.add("ordered-is-narrow", "%v", e)
			}
			for _, t := range e.Q.Tuples {
				if inOrder.matches(t) {
					queue, priorities[t.n(2)] = append(queue, t), e.Q.priority()
				}
			}
			if !slices.Equal(e.Q.Pat, inOrder) {
				continue
			}
			slices.SortStableFunc(queue, func(a, b Tup) int { return cmp.Compare(priorities[b.n(2)], priorities[a.n(2)]) })
			want := queue
			if e.Q.Op != "scan" {
				want = queue[:min(len(queue), max(len(e.A.Tuples), 1))]
			}
			if !slices.EqualFunc(want, e.A.Tuples, Tup.matches) {
				v.add("ordered-bag", "want %v: %v", want, e)
				break
			}
			if e.Q.Op == "inp" {
				queue = queue[len(want):]
			}
		}
	}
	return v
}
