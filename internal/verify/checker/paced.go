package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	sl "github.com/shardline/shardline"
)

const (
	pacedRate, pacedLoops, pacedSlots = 30, 3, 3
	// mostIn10s is what the rate allows in ten seconds, plus 3.5% and one job.
	mostIn10s = pacedRate*10*1035/1000 + 1
)

// paced: Go loops work on a bag with a rate, and a third of their runs say "later". A start's Delay is what its run then asks for,
// and it is tagged if a fault was near.
var pacedWorkload = &Workload{name: "paced", drive: drivePaced, check: checkPaced, forgery: []Forgery{
	{"later-not-early", func(e *Ev) bool { e.Q.Delay *= 1000; return e.Q.Delay > 0 }},
	{"later-is-free", func(e *Ev) bool { e.A.N, e.Tag = 1, ""; return e.Q.Op == "start" }},
	{"within-rate", func(e *Ev) bool { e.Q.Max = mostIn10s + pacedLoops*pacedSlots; return e.Q.Op == "start" }},
	{"counts-once", func(e *Ev) bool { e.A.Tuples = head(e.A.Tuples); return e.Q.Op == "scan" }},
}}

func drivePaced(w *Work) {
	if w.keyed { // A bag with a key can have no rate.
		w.create(w.space, "res")
	} else {
		w.create(w.space, "job", "res")
	}
	w.setting(Req{Op: "rate", Space: w.space, Pat: stockedJobs, Size: pacedRate})
	working, dismiss := context.WithCancel(w.ctx)
	defer dismiss()
	var workers, group sync.WaitGroup
	for range pacedLoops {
		workers.Go(func() {
			client := w.cl.connect(w.cl.nodes)
			defer client.Close()
			err := client.Space(w.space).Work(working, stockedJobs.pattern(), func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
				at := now()
				e := &Ev{T0: at, T1: at, Q: Req{Op: "start", Max: 1, Mark: Mark{Job: job.Int(1)}}, A: Resp{N: sl.ClaimOf(ctx).Failures}}
				if w.clock.inFault(&Ev{T0: at - 2*bound, T1: at}) {
					e.Tag = "fault"
				}
				defer w.log(e)
				if rand.N(3) == 0 {
					e.Q.Delay = 100*time.Millisecond + rand.N(2*time.Second)
					return sl.Effects{}, sl.Later(e.Q.Delay)
				}
				return sl.Effects{Outs: []sl.Tuple{{"res", job.Int(1), w.serial.Add(1)}}}, nil
			}, sl.WithSlots(pacedSlots))
			w.log(&Ev{T1: now(), Q: Req{Op: "worker"}, A: failure(err)})
		})
	}
	var total atomic.Int64
	w.crowd(&group, 1, 200*time.Millisecond, func() {
		if w.brisk(Req{Op: "count", Space: w.space, Pat: stockedJobs}).A.Counts.Waiting < 100 {
			var jobs []Tup
			for range 50 {
				jobs = append(jobs, tup("job", total.Add(1)))
			}
			w.log(w.brisk(Req{Op: "out", Space: w.space, Tuples: jobs}))
		}
	})
	group.Wait()
	w.log(w.brisk(Req{Op: "wait", Space: w.space, Pat: stockedJobs}))
	dismiss()
	workers.Wait()
	w.log(w.brisk(Req{Op: "scan", Space: w.space, Pat: stockedResults})).Q.Max = int(total.Load())
}

func checkPaced(record []*Ev) (v verdict) {
	var starts []*Ev
	for _, e := range record {
		switch {
		case !e.ok():
			v.add("no-failed-request", "%v", e)
		case e.Q.Op == "start":
			starts = append(starts, e)
		case e.Q.Op == "scan":
			checkEachOnce(&v, e)
		}
	}
	slices.SortFunc(starts, func(a, b *Ev) int { return int(a.T0 - b.T0) })
	due, first, count := map[int64]T{}, 0, 0
	for _, e := range starts {
		if e.T0 < due[e.Q.Mark.Job] {
			v.add("later-not-early", "it was due at %.4f: %v", due[e.Q.Mark.Job].Seconds(), e)
		}
		if due[e.Q.Mark.Job] = e.T0 + e.Q.Delay.Truncate(time.Millisecond); e.A.N > 0 && e.Tag == "" {
			v.add("later-is-free", "%v", e)
		}
		for count += e.Q.Max; starts[first].T0 <= e.T0-10*time.Second; first++ {
			count -= starts[first].Q.Max
		}
		// A worker that was cut off starts together what it was granted meanwhile.
		most := mostIn10s
		if e.Tag != "" || starts[first].Tag != "" {
			most += pacedLoops * pacedSlots
		}
		if count > most {
			v.add("within-rate", "%d starts in the 10 s up to %v", count, e)
		}
	}
	return v
}

// checkEachOnce judges a scan of results, which must have one for each of Max jobs.
func checkEachOnce(v *verdict, scan *Ev) {
	jobs := map[int64]bool{}
	for _, t := range scan.A.Tuples {
		jobs[t.n(1)] = true
	}
	if len(jobs) != scan.Q.Max || len(scan.A.Tuples) != scan.Q.Max {
		v.add("counts-once", "%d results of %d jobs, and want Max: %v", len(scan.A.Tuples), len(jobs), scan)
	}
}
