package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	sl "github.com/shardline/shardline"
)

// leaving: campaigns of ("job", number, steps) with a long tail and one delayed job, on far more Go loops than the tail needs.
// No worker is ever replaced. Some must leave early, but none before the delay is over, and the rest must end the campaign.
var leavingWorkload = &Workload{name: "leaving", drive: driveLeaving, check: checkLeaving, forgery: []Forgery{
	{"leaves-no-job", func(e *Ev) bool { e.T1 = e.T0; return e.Tag == "left" }},
	{"done-is-true", func(e *Ev) bool { e.A.Counts.Waiting--; return e.Q.Op == "count" }},
	{"someone-stays", func(e *Ev) bool { e.A.N = 0; return e.Q.Op == "stayed" }},
	{"counts-once", func(e *Ev) bool { e.A.Tuples = head(e.A.Tuples); return e.Q.Op == "scan" }},
}}

func driveLeaving(w *Work) {
	var group sync.WaitGroup
	w.crowd(&group, 1, 100*time.Millisecond, func() {
		space, loops := fmt.Sprint(w.space, w.serial.Add(1)), 14*len(w.cl.nodes)
		w.create(space, "job", "res")
		var jobs []Tup
		for i := range 10 * loops {
			jobs = append(jobs, tup("job", i, 1+rand.N(2)))
		}
		for range 5 {
			jobs = append(jobs, tup("job", len(jobs), 40+rand.N(20)))
		}
		total := len(jobs) + 1
		w.log(w.brisk(Req{Op: "out", Space: space, Tuples: jobs}))
		w.log(w.brisk(Req{Op: "out", Space: space, Tuples: []Tup{tup("job", len(jobs), 1)}, Delay: 5*time.Second + rand.N(10*time.Second)}))
		var workers sync.WaitGroup
		ends := make([]*Ev, loops)
		for i := range loops {
			workers.Go(func() {
				if ends[i] = w.log(w.workUntilDone(space)); ends[i].Tag == "done" {
					w.log(w.brisk(Req{Op: "count", Space: space, Pat: savedResults})).Q.Max = total
				}
			})
		}
		workers.Wait()
		stayed := len(slices.DeleteFunc(ends, func(e *Ev) bool { return e.Tag != "done" }))
		say("  %d of the %d workers of %s stayed to the end", stayed, loops, space)
		w.log(&Ev{T1: now(), Q: Req{Op: "stayed", Space: space, Max: loops}, A: Resp{N: stayed}})
		w.log(w.brisk(Req{Op: "scan", Space: space, Pat: savedResults})).Q.Max = total
	})
	group.Wait()
}

func (w *Work) workUntilDone(space string) *Ev {
	client := w.cl.connect(w.cl.nodes)
	defer client.Close()
	e := &Ev{Tag: "done", Q: Req{Op: "worker", Space: space}, T0: now()}
	err := client.Space(space).Work(w.ctx, savingJobs.pattern(), func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		claim, run := sl.ClaimOf(ctx), w.serial.Add(1)
		state, err := claim.Saved(ctx)
		for step := markOf(state).Step + 1; err == nil && step <= job.Int(2); step++ {
			select {
			case <-ctx.Done():
				err = ctx.Err()
			case <-time.After(400 * time.Millisecond):
				err = claim.Save(ctx, Mark{job.Int(1), run, step}.state())
			}
		}
		return sl.Effects{Outs: []sl.Tuple{{"res", job.Int(1), run}}}, err
	}, sl.WithSlots(2), sl.UntilDone(), sl.WithSecondCopies())
	if e.T1 = now(); errors.Is(err, sl.ErrNotNeeded) {
		e.Tag = "left"
	} else if err != nil {
		e.Tag, e.A = "", failure(err)
	}
	return e
}

func checkLeaving(record []*Ev) (v verdict) {
	due := map[string]T{}
	for _, e := range record {
		switch {
		case !e.ok():
			v.add("no-failed-request", "%v", e)
		case e.Q.Delay > 0:
			due[e.Q.Space] = e.T0 + e.Q.Delay
		case e.Tag == "left" && e.T1 < due[e.Q.Space]:
			v.add("leaves-no-job", "a job is delayed until %.2f: %v", due[e.Q.Space].Seconds(), e)
		case e.Q.Op == "count" && e.A.Counts.Waiting != int64(e.Q.Max):
			v.add("done-is-true", "want Max: %v", e)
		case e.Q.Op == "stayed" && e.A.N == 0:
			v.add("someone-stays", "%v", e)
		case e.Q.Op == "scan":
			checkEachOnce(&v, e)
		}
	}
	return v
}
