package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	sl "github.com/shardline/shardline"
)

const (
	// readsLast is the greatest age of a job's reads when it starts.
	readsLast = 2 * time.Second
	// recallLasts is a second for the slowest recall, and two more for a worker that misses it.
	recallLasts = 3 * time.Second
	// lingerLasts is how long a result may wait in its worker.
	lingerLasts = 2 * time.Second
)

var stockedJobs, stockedResults, parameter = tup("job", anyInt), tup("res", anyInt, anyInt), tup("param", anyInt)

// stocks: Go loops with many slots and long jobs keep their unstarted jobs, while a parameter changes and the bag is paused or
// requires one tag or the other. A run is recorded as ("res", job, run), which is also its result.
var stocksWorkload = &Workload{name: "stocks", drive: driveStocks, check: checkStocks, forgery: []Forgery{
	{"fresh-reads", func(e *Ev) bool { e.A.N = 0; return e.Q.Op == "start" }},
	{"recalled", func(e *Ev) bool { e.T1 -= 2 * recallLasts; return e.Q.Op == "pause" }},
	{"recalled", func(e *Ev) bool { e.Q.Version = "v3"; return e.Q.Op == "require" && e.Q.Version != "" }},
	{"handed-back", func(e *Ev) bool {
		e.A.Tuples = append(slices.Clip(e.A.Tuples), tup("job", -1))
		return e.Tag == "paused"
	}},
	{"counts-once", func(e *Ev) bool { e.A.Tuples = head(e.A.Tuples); return e.Q.Op == "scan" }},
	{"true-report", func(e *Ev) bool { e.Q.Mark.Run++; return e.Q.Op == "finished" }},
}}

// jobPace lets the workload hold its jobs up, or make them short.
type jobPace struct {
	gate     sync.RWMutex
	isEnding atomic.Bool
}

func (p *jobPace) awaitGate() {
	p.gate.RLock()
	defer p.gate.RUnlock()
}

func driveStocks(w *Work) {
	w.create(w.space, "job", "res")
	ask := func(op string, p Tup) *Ev { return w.brisk(Req{Op: op, Space: w.space, Pat: p}) }
	value := 0
	set := func() {
		value++
		w.log(w.brisk(Req{Op: "update", Space: w.space, Max: value, Upd: []Upd{{Kind: "set", Pat: parameter, Tuple: tup("param", value)}}}))
	}
	w.log(w.brisk(Req{Op: "out", Space: w.space, Tuples: []Tup{tup("param", 0)}}))
	total := 0
	supply := func() {
		if ask("count", stockedJobs).A.Counts.Waiting < 1500 {
			var jobs []Tup
			for range 1500 {
				jobs, total = append(jobs, tup("job", total)), total+1
			}
			w.log(w.brisk(Req{Op: "out", Space: w.space, Tuples: jobs}))
		}
	}
	supply()

	working, dismiss := context.WithCancel(w.ctx)
	defer dismiss()
	var workers, group sync.WaitGroup
	var pace jobPace
	for i := range 8 {
		workers.Go(func() { w.keepStock(working, fmt.Sprint("loop", i), fmt.Sprint("v", 1+i%2), 3+3*(i/2), &pace) })
	}
	w.crowd(&group, 1, 100*time.Millisecond, set)
	w.crowd(&group, 1, time.Second, supply)
	w.crowd(&group, 1, time.Millisecond, func() {
		for range 8 {
			time.Sleep(time.Second)
			w.log(ask("held", stockedJobs))
		}
		steer := func(op, version string) { w.setting(Req{Op: op, Space: w.space, Pat: stockedJobs, Version: version}) }
		// No job ends until the recall is overdue, or a stock that was not recalled would be used up in time.
		pace.gate.Lock()
		if !w.keyed && rand.N(2) == 0 {
			steer("require", pick([]string{"v1", "v2"}))
			time.Sleep(recallLasts)
			pace.gate.Unlock()
			time.Sleep(recallLasts)
			steer("require", "")
			return
		}
		began := now()
		steer("pause", "")
		time.Sleep(recallLasts)
		// Jobs that a fault has kept from going back are no loop's stock.
		if held := ask("held", stockedJobs); !w.clock.inFault(&Ev{T0: began - 2*bound, T1: held.T1}) {
			w.tagged("paused", held)
		}
		pace.gate.Unlock()
		time.Sleep(recallLasts)
		steer("unpause", "")
	})
	group.Wait()
	pace.isEnding.Store(true)
	w.log(ask("wait", stockedJobs))
	dismiss()
	workers.Wait()
	w.log(ask("scan", stockedResults)).Q.Max = total
	say("  %s had %d jobs that were held for over 2 s before they started", w.space, renewedJobs(w.record))
}

// keepStock is one worker. Its results are owed to the cluster once they have lingered.
func (w *Work) keepStock(working context.Context, who, version string, slots int, pace *jobPace) {
	client := w.cl.connect(w.cl.nodes)
	defer client.Close()
	type result struct {
		mark  Mark
		known chan struct{}
	}
	var unsettled sync.Map
	idleSince := make([]T, slots)
	err := client.Space(w.space).Work(working, stockedJobs.pattern(), func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		at, mark := now(), Mark{Job: job.Int(1), Run: w.serial.Add(1)}
		// A fault can hold up the claim or the reads of a job that has its slot already. Its event then begins when that slot fell idle.
		from := at
		if idle := (&Ev{T0: idleSince[sl.SlotOf(ctx)], T1: at}); w.clock.inFault(idle) {
			from = idle.T0
		}
		defer func() { idleSince[sl.SlotOf(ctx)] = now() }()
		w.log(&Ev{Who: who, T0: from, T1: at, Q: Req{Op: "start", Version: version, Mark: mark}, A: Resp{N: int(sl.ClaimOf(ctx).Reads[0].Int(1))}})
		if !pace.isEnding.Load() {
			time.Sleep(pick([]T{1, 2, 2, 3, 6})*time.Second + rand.N(time.Second))
		}
		pace.awaitGate()
		r := result{mark, make(chan struct{})}
		if _, isRepeat := unsettled.LoadOrStore(mark.Job, r); !isRepeat {
			go w.dueAfter(lingerLasts, func() *Ev { <-r.known; return &Ev{Who: who, Q: Req{Op: "result", Space: w.space, Mark: mark}} })
		} else {
			unsettled.Store(-mark.Job-1, r) // Reports name only the job, so this run's cannot be told from the other's.
		}
		return sl.Effects{Outs: []sl.Tuple{{"res", mark.Job, mark.Run}}}, nil
	}, sl.WithSlots(slots), sl.WithTag(version), sl.WithReads(parameter.pattern()), sl.WithObserver(func(report sl.JobReport) {
		if r, has := unsettled.LoadAndDelete(report.Job.Int(1)); has {
			close(r.(result).known)
			if _, isRepeat := unsettled.Load(-report.Job.Int(1) - 1); !isRepeat && report.Outcome == sl.JobFinished {
				w.log(&Ev{Who: who, T0: now(), T1: now(), Q: Req{Op: "finished", Mark: r.(result).mark}})
			}
		}
	}))
	w.log(&Ev{Who: who, T1: now(), Q: Req{Op: "worker"}, A: failure(err)})
}

func firstStarts(record []*Ev) map[int64]T {
	starts := map[int64]T{}
	for _, e := range record {
		if _, has := starts[e.Q.Mark.Job]; e.Q.Op == "start" && !has {
			starts[e.Q.Mark.Job] = e.T1
		}
	}
	return starts
}

// renewedJobs counts the jobs that were listed as unstarted at an age which only a renewal allows.
func renewedJobs(record []*Ev) (n int) {
	starts := firstStarts(record)
	for _, e := range record {
		for i, job := range e.A.Jobs {
			if e.Q.Op == "held" && job.Age > readsLast && starts[e.A.Tuples[i].n(1)] > e.T1 {
				n++
			}
		}
	}
	return n
}

func checkStocks(record []*Ev) (v verdict) {
	replaced, results, starts := map[int]T{}, map[int64]int64{}, firstStarts(record)
	var steps []*Ev
	for _, e := range record {
		switch {
		case !e.ok():
			v.add("no-failed-request", "%v", e)
		case e.Q.Op == "update":
			replaced[e.Q.Max-1] = e.T1
		case e.Q.Op == "pause" || e.Q.Op == "unpause" || e.Q.Op == "require":
			steps = append(steps, e)
		case e.Q.Op == "scan":
			for _, t := range e.A.Tuples {
				results[t.n(1)] = t.n(2)
			}
			checkEachOnce(&v, e)
		case e.Tag == "paused":
			for _, job := range e.A.Tuples {
				if at, has := starts[job.n(1)]; !has || at > e.T1 {
					v.add("handed-back", "%v is unstarted and still held: %v", job, e)
				}
			}
		}
	}
	for _, e := range record {
		if e.Q.Op == "finished" && results[e.Q.Mark.Job] != e.Q.Mark.Run {
			v.add("true-report", "the result is of run %d: %v", results[e.Q.Mark.Job], e)
		}
		if e.Q.Op != "start" {
			continue
		}
		if at, was := replaced[e.A.N]; was && e.T1 > at+readsLast {
			v.add("fresh-reads", "the parameter was replaced %v earlier: %v", e.T1-at, e)
		}
		for i := 1; i < len(steps); i += 2 { // Each setting is followed by the one that ends it.
			if s := steps[i-1]; s.Q.Version != e.Q.Version && e.T0 > s.T1+recallLasts && e.T1 < steps[i].T0 {
				v.add("recalled", "%v began %v after %v", e, e.T0-s.T1, s)
			}
		}
	}
	return v
}
