package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	sl "github.com/shardline/shardline"
)

// ferry: moves between three spaces race with each other, their deadlines, a quota, a cancel of groups, and an empty or drop of their source.
// Afterwards every probe, wait and move is owed an answer, no tuple is doubled, and none is lost unless its space was emptied.
var ferryWorkload = &Workload{name: "ferry", drive: func(w *Work) {
	var group sync.WaitGroup
	w.crowd(&group, 4, 10*time.Millisecond, func() { playFerry(w, fmt.Sprint(w.space, w.serial.Add(1))) })
	group.Wait()
}, check: func(record []*Ev) (v verdict) {
	for tag, round := range byTag(record) {
		written, found, mayLose := map[int64]bool{}, map[int64]*Ev{}, false
		for _, e := range round {
			mayLose = mayLose || e.Q.Op == "empty" || e.Q.Op == "drop"
			if !e.ok() && (e.Q.Ref == "audit" || !undecided(e.A.Code) && e.A.Code != "disk_full" && e.A.Code != "no_space") {
				v.add("no-failed-request", "%v", e)
			}
			for _, t := range append(e.Q.Tuples, e.Q.Then) {
				if t != nil {
					written[t.n(2)] = true
				}
			}
			for _, t := range e.A.Tuples {
				if found[t.n(2)] != nil {
					v.add("at-most-once", "%v\n%v\n%v", t, found[t.n(2)], e)
				}
				found[t.n(2)] = e
			}
			if e.Q.Op == "count" && e.A.Counts != (sl.Counts{}) || e.Q.Op == "usage" && e.A.N > 0 {
				v.add("nothing-left", "%v", e)
			}
		}
		if len(found) != len(written) && !mayLose {
			v.add("nothing-lost", "%s: %d of %d", tag, len(found), len(written))
		}
	}
	return v
}, forgery: []Forgery{{"nothing-lost", dropFirst("inp")}}}

func playFerry(w *Work, tag string) {
	log := func(e *Ev) *Ev { return w.tagged(tag, e) }
	spaces, all := []string{tag + "a", tag + "b", tag + "c"}, bagNamed(anyText)
	for _, space := range spaces {
		w.create(space, pick([]any{"a", "b"}))
		w.widen(space, bagNamed("a"))
		w.widen(space, bagNamed("b"))
	}
	for range 6 {
		q := Req{Op: "out", Space: spaces[0], Priority: new(skewed(3))}
		for range 1 + skewed(pick([]int{20, 20, 3000})) {
			q.Tuples = append(q.Tuples, tup(pick([]any{"a", "a", "b", "c"}), rand.N(9), w.serial.Add(1), 0))
		}
		if rand.N(2) == 0 {
			q.Then = tup("last", 0, w.serial.Add(1), 0)
		}
		log(w.brisk(q))
	}
	if rand.N(3) == 0 {
		w.send(w.ctx, w.roamer(), Req{Op: "quota", Space: spaces[1], Size: 200 + rand.N(3000)})
	}
	var racers sync.WaitGroup
	for range 2 + rand.N(5) {
		racers.Go(func() {
			time.Sleep(rand.N(60 * time.Millisecond))
			from := skewed(3)
			q := Req{Op: "move", Space: spaces[from], To: spaces[(from+1+rand.N(2))%3], Pat: bagNamed(pick([]any{"a", "b", anyText})), Priority: pick([]*int{nil, new(1)})}
			log(w.hasty(w.anyone(), q, pick([]T{20 * time.Millisecond, 200 * time.Millisecond, 2 * time.Second})))
		})
	}
	ending := pick([]string{"", "", "empty", "drop"})
	if time.Sleep(rand.N(80 * time.Millisecond)); ending != "" {
		log(w.brisk(Req{Op: ending, Space: spaces[0]}))
	}
	racers.Wait()
	audit := func(q Req) *Ev {
		q.Ref = "audit"
		ask := w.brisk
		if q.Op == "inp" {
			ask = w.takeOrFinish
		}
		for tries := 0; ; tries++ {
			if e := w.dueAfter(0, func() *Ev { return ask(q) }); e.A.Code != "no_space" || tries > 30 {
				return log(e)
			}
		}
	}
	if ending == "drop" {
		spaces = spaces[1:]
	}
	// A move whose outcome is unknown may still run, so this goes on until two passes in a row find nothing.
	for dry := 0; dry < 2 && w.ctx.Err() == nil; dry++ {
		for _, space := range spaces {
			for audit(Req{Op: "inp", Space: space, Pat: all, Max: 10000}).A.Tuples != nil {
				dry = -1
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
	for _, space := range spaces {
		for _, name := range []any{"a", "b", "c"} {
			audit(Req{Op: "wait", Space: space, Pat: bagNamed(name)})
		}
	}
	for _, space := range spaces {
		for audit(Req{Op: "inp", Space: space, Pat: all, Max: 10000}).A.Tuples != nil {
		}
		audit(Req{Op: "count", Space: space, Pat: all})
	}
	log(w.brisk(Req{Op: "usage", Space: pick(spaces)}))
	for _, space := range spaces {
		w.brisk(Req{Op: "drop", Space: space})
	}
}

// keepers: a claim that is not detached is named, given up, and repeated by other clients, some of which then close. The one that gets it keeps it
// for as long as it is connected, also past the minute for which an earlier one leaves it for a retry. Run it with faults that leave clients a node.
var keepersWorkload = &Workload{name: "keepers", check: thawWorkload.check, drive: func(w *Work) {
	w.create(w.space, "job")
	var group sync.WaitGroup
	w.crowd(&group, 60, 10*time.Millisecond, func() {
		n := w.serial.Add(1)
		w.brisk(Req{Op: "out", Space: w.space, Tuples: []Tup{tup("job", n%9, n)}, Priority: new(rand.N(2))})
		q := Req{Op: "claim", Space: w.space, ID: fmt.Sprint("id", n), Pat: tup(pick([]any{"job", "job", anyText}), anyInt, n), Lease: 3 * time.Second}
		var claim *sl.Claim
		for patience := 300 * time.Microsecond; claim == nil && w.ctx.Err() == nil; patience = min(2*patience, time.Second) {
			c, e := w.roamer(), &Ev{Q: q, T0: now()}
			if rand.N(4) == 0 {
				c = &Caller{name: "passer-by", client: w.cl.connect(w.cl.nodes)}
			}
			ctx, stop := context.WithTimeout(w.ctx, patience)
			got, err := c.client.Space(w.space).Claim(ctx, q.Pat.pattern(), sl.WithID(q.ID), sl.WithLease(q.Lease))
			if stop(); !c.roams && got == nil {
				time.AfterFunc(rand.N(time.Second), func() { _ = c.client.Close() })
			} else if !c.roams {
				defer c.client.Close()
			}
			e.Who, e.Tag, e.T1, claim = c.name, sl.ErrorCode(err), now(), got
			w.log(e)
		}
		select {
		case <-w.load.Done():
		case <-time.After(pick([]T{5 * time.Second, 5 * time.Second, 5 * time.Second, 22 * time.Second, 85 * time.Second})):
		}
		if claim != nil {
			w.log(&Ev{Q: Req{Op: "finish", Ref: q.ID}, T0: now(), A: failure(claim.Finish(w.ctx, sl.Effects{})), T1: now()})
		}
	})
	group.Wait()
}}
