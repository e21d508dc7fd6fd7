package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"sync"
	"time"
)

// timers: delays of up to 25 s, made in every way, outlast several faults. None ends early, and a blocked take is owed its tuple once it is due.
var timersWorkload = &Workload{name: "timers", drive: func(w *Work) {
	w.create(w.space, "t")
	var group sync.WaitGroup
	w.crowd(&group, 80, 100*time.Millisecond, func() {
		n := w.serial.Add(1)
		t := tup(pick([]any{"t", "t", "u", "v"}), n%9, n)
		q := Req{Op: pick([]string{"out", "out", "release", "fail", "finish"}), Space: w.space, Delay: T(500+rand.N(25000)) * time.Millisecond}
		if q.Op != "out" {
			w.sure(Req{Op: "out", Space: w.space, Tuples: []Tup{t}})
			q.Claim = append(w.sure(Req{Op: "claim", Space: w.space, Pat: t, Lease: longLease}).A.Claims, "")[0]
		}
		if q.Op == "out" || q.Op == "finish" {
			if q.Tuples, q.Priority = []Tup{t}, new(rand.N(2)); rand.N(3) == 0 {
				q.Then = tup("after", n)
			}
		}
		if w.ctx.Err() != nil {
			return
		}
		w.tagged(fmt.Sprint(n), w.sure(q))
		take := Req{Op: "in", Space: w.space, Pat: t}
		if q.Then != nil { // A member cannot be taken.
			take.Op, take.Lease = "claim", longLease
		}
		w.tagged(fmt.Sprint(n), w.dueAfter(q.Delay, func() *Ev { return w.brisk(take) }))
	})
	group.Wait()
}, check: func(record []*Ev) (v verdict) {
	for _, pair := range byTag(record) {
		if made, taken := pair[0], pair[1]; !made.ok() || !taken.ok() {
			v.add("no-failed-request", "\n%v\n%v", made, taken)
		} else if taken.T1 < made.T0+made.Q.Delay {
			v.add("delay-not-early", "by %v\n%v\n%v", made.T0+made.Q.Delay-taken.T1, made, taken)
		}
	}
	return v
}, forgery: []Forgery{{"delay-not-early", func(e *Ev) bool { e.Q.Delay += time.Minute; return e.Q.Op != "in" && e.Q.Op != "claim" }}}}

// figures is mix with so few bags that each shard reports them all. The nodes' metrics must then add up to the model's counts.
var figuresWorkload = &Workload{name: "figuremix", check: checkMix, drive: func(w *Work) {
	for w.load.Err() == nil {
		playMix(w, w.serial.Add(1), pick([]int{1, 8}))
	}
}}

var bagMetric = regexp.MustCompile(`(?m)^shardline_bag_(waiting|claimed|delayed|parked|done|usable_slots)\{bag="\(\\"(.)\\", \?int, \?int, \?int\)",space="(.*)"\} (\d+)$`)

func (w *Work) compareFigures(m *mixModel, space string) {
	want := map[string]int{}
	for _, it := range m.find(space, bagNamed(anyText), waiting, claimed, delayed, parked) {
		want[fmt.Sprint(it.t[0], " ", []string{"waiting", "claimed", "parked", "delayed"}[it.state])]++
		if it.state == claimed || it.state == waiting && !m.isPaused(it) {
			want[fmt.Sprint(it.t[0], " usable_slots")]++
		}
	}
	for name, n := range m.done[space] {
		want[fmt.Sprint(name, " done")] = n
	}
	var got map[string]int
	for wrong := 0; w.ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		e := &Ev{T0: now()}
		got = map[string]int{}
		for _, n := range w.cl.nodes {
			ctx, stop := context.WithTimeout(w.ctx, time.Second)
			_, text, _ := w.web(ctx, "GET", n.addr, "/metrics", nil)
			stop()
			for _, line := range bagMetric.FindAllStringSubmatch(string(text), -1) {
				if n, _ := strconv.Atoi(line[4]); n > 0 && line[3] == space {
					got[line[2]+" "+line[1]] += n
				}
			}
		}
		if e.T1 = now(); fmt.Sprint(got) == fmt.Sprint(want) {
			return
		} else if !w.clock.inFault(e) {
			if wrong++; wrong == 12 {
				w.violate("figures", "%s at %.2f:\nhave %v\nwant %v", space, now().Seconds(), got, want)
				return
			}
		}
	}
}
