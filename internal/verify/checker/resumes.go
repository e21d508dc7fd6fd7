package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"
)

// resumes: one job at a time goes through everything that can happen to a save, each request by another caller.
// An exact model gives the state and the failures of each claim.
var resumesWorkload = &Workload{name: "resumes", drive: driveResumes, check: checkResumes, forgery: []Forgery{
	{"save-follows-job", func(e *Ev) bool { e.A = Resp{Code: "no_value"}; return e.Q.Op == "saved" }},
	{"save-follows-job", func(e *Ev) bool { e.A.Mark.Step--; return e.Q.Op == "saved" && e.ok() }},
	{"save-follows-job", func(e *Ev) bool { is := e.Q.Afresh; e.Q.Afresh = false; return is }}, // a plain requeue dropped the save
	{"save-follows-job", func(e *Ev) bool { e.Q.Op = "count"; return e.Tag == "again" }},       // it went without an end
	{"tries", func(e *Ev) bool { e.A.Jobs = []Job{{Failures: resumeTries}}; return e.Q.Op == "claim" }},
	{"take-spares-save", func(e *Ev) bool { is := !e.ok(); e.A = Resp{Tuples: []Tup{e.Q.Job}}; return is && e.Q.Op == "inp" }},
	{"late-save-refused", func(e *Ev) bool { e.A.Code = ""; return e.Tag == "late" }},
	{"stale-save-refused", func(e *Ev) bool { e.A.Code = ""; return e.Tag == "stale" }},
	{"cancel-runs-once", func(e *Ev) bool { e.A.Counts.Waiting = 0; return e.Tag == "spared" }},
	{"cancel-needs-id", func(e *Ev) bool { e.A.Code = ""; return e.Tag == "nameless" }},
}}

const resumeTries = 4

// isSaving reports whether a request is one of the two that carry a state, which only HTTP callers send.
func (q *Req) isSaving() bool { return q.Op == "save" || q.Op == "saved" }

// viaHTTPState sends a `save`, whose serial is Max, or a `saved`.
func (r *Run) viaHTTPState(ctx context.Context, addr string, q Req) Resp {
	method, path, body := "GET", "/saved", []byte(nil)
	if q.Op == "save" {
		method, path, body = "POST", fmt.Sprint("/save?serial=", q.Max), q.Mark.state()
	}
	status, text, err := r.web(ctx, method, addr, "/v1/spaces/"+q.Space+path, bytes.NewReader(body), "Shardline-Claim", q.Claim)
	switch {
	case err != nil:
		return Resp{Code: "transport", Msg: err.Error()}
	case status == http.StatusOK && q.Op == "saved":
		return Resp{Mark: markOf(text)}
	}
	return parseReply(text)
}

// tale is the life of one job, whose space changes as it is moved.
type tale struct {
	*Work
	job  Tup
	home string
}

func (t *tale) ask(tag string, q Req) *Ev {
	q.Space, q.Job = t.home, t.job
	if q.isSaving() {
		return t.tagged(tag, t.insist(q))
	} else if q.Op == "claim" {
		return t.tagged(tag, t.named(q))
	}
	return t.tagged(tag, t.sure(q))
}

func driveResumes(w *Work) {
	w.create(w.space, "tale")
	var group sync.WaitGroup
	w.crowd(&group, 3, 50*time.Millisecond, func() {
		t := &tale{Work: w, job: tup("tale", w.serial.Add(1)), home: w.space}
		t.ask("", Req{Op: "out", Tuples: []Tup{t.job}})
		for i := 0; i < 25 && w.load.Err() == nil && t.runOnce(); i++ {
			t.meddle()
		}
		t.leave(w.space)
	})
	group.Wait()
}

// leave drops the job's space, unless other jobs use that.
func (t *tale) leave(next string) {
	if t.home != t.space {
		t.log(t.brisk(Req{Op: "drop", Space: t.home}))
	}
	t.home = next
}

// runOnce claims the job, and leaves it waiting again.
func (t *tale) runOnce() bool {
	end := Req{Op: pick([]string{"release", "release", "fail", "fail", "fail", "take_back", "lapse", "lapse", "finish"})}
	lease := longLease
	if end.Op == "lapse" {
		lease = time.Second
	}
	claim := t.ask("", Req{Op: "claim", Pat: t.job, Lease: lease, Tries: resumeTries})
	if !claim.ok() {
		return false
	}
	id, run, saves := claim.A.Claims[0], t.serial.Add(1), rand.N(3)
	t.ask("", Req{Op: "saved", Claim: id})
	save := func(tag string, serial, step int) {
		t.ask(tag, Req{Op: "save", Claim: id, Max: serial, Mark: Mark{t.job.n(1), run, int64(step)}})
	}
	for serial := 1; serial <= saves; serial++ {
		save("", serial, serial)
	}
	if saves > 0 && rand.N(3) == 0 {
		save("stale", 1, 50)
	}
	switch end.Op {
	case "lapse":
	case "take_back":
		t.ask("", Req{Op: end.Op, Pat: t.job})
	case "finish":
		t.ask("", Req{Op: end.Op, Claim: id})
		t.ask("again", Req{Op: "out", Tuples: []Tup{t.job}})
	default:
		t.ask("", Req{Op: end.Op, Claim: id, Delay: pick([]T{0, 0, 100 * time.Millisecond})})
	}
	count := Req{Op: "count", Space: t.home, Pat: t.job}
	for t.ctx.Err() == nil && t.brisk(count).A.Counts.Claimed > 0 {
		time.Sleep(100 * time.Millisecond)
	}
	if end.Op == "lapse" {
		t.log(&Ev{Q: Req{Op: "lapse", Job: t.job}, T0: now(), T1: now()})
	}
	save("late", 9, 60)
	if t.ask("parked?", count).A.Counts.Parked > 0 {
		t.ask("", Req{Op: "requeue", Pat: t.job, Afresh: rand.N(2) == 0})
	}
	return true
}

// meddle sometimes does something to the waiting job.
func (t *tale) meddle() {
	again := Req{Op: "out", Tuples: []Tup{t.job}}
	switch rand.N(16) {
	case 0:
		t.ask("", Req{Op: "move", Pat: t.job, Priority: new(rand.N(5))})
	case 1:
		next := fmt.Sprint(t.space, t.serial.Add(1))
		t.create(next, "tale")
		t.ask("", Req{Op: "move", Pat: t.job, To: next})
		t.leave(next)
	case 2:
		if t.ask("", Req{Op: "inp", Pat: t.job}).ok() {
			t.ask("again", again)
		}
	case 3:
		cancel := Req{Op: "cancel", Space: t.home, Pat: t.job, Job: t.job, ID: fmt.Sprint("cancel", t.serial.Add(1))}
		t.log(t.insist(cancel))
		t.ask("again", again)
		t.tagged("repeat", t.insist(cancel))
		cancel.ID = noID
		t.tagged("nameless", t.insist(cancel))
		t.ask("spared", Req{Op: "count", Pat: t.job})
	}
}

// noID makes an HTTP caller send a request without the ID that it needs.
const noID = "none"

// progress is one way in which a job may stand. There are several after a save whose answer leaves open whether it was stored.
type progress struct {
	state         Mark
	fails, deaths int
	hasSaved      bool // under the present claim
}

// after gives the ways in which the job may stand after an event. It gives none, and the broken promise, if the event does not fit.
func (p progress) after(e *Ev) (ways []progress, promise string) {
	switch op := e.Q.Op; {
	case op == "out", op == "requeue" && e.Q.Afresh:
		p = progress{}
	case op == "requeue", op == "move" && e.Q.To != "": // A job keeps its tries only within its space.
		p = progress{state: p.state}
	case op == "claim":
		if p.hasSaved = false; e.A.Jobs[0].Failures != p.fails+p.deaths {
			return nil, "tries"
		}
	case e.Tag == "parked?" && (e.A.Counts.Parked > 0) != (p.fails+p.deaths >= resumeTries):
		return nil, "tries"
	case op == "saved" && e.A.Code != "claim_lost" && e.A.Mark != p.state:
		return nil, "save-follows-job"
	case op == "inp" && (e.ok() != (p.state == Mark{}) || e.ok() != (len(e.A.Tuples) == 1)):
		return nil, "take-spares-save"
	case op == "save" && e.Tag == "":
		stored := progress{state: e.Q.Mark, fails: p.fails, hasSaved: true}
		if !e.ok() { // An earlier try may have been stored before the claim ran out.
			return []progress{p, stored}, ""
		}
		p = stored
	case op == "fail":
		p.fails++
	case op == "lapse" && !p.hasSaved:
		p.deaths++
	}
	return []progress{p}, ""
}

// expectedRefusals are answers that the model judges. A job without a save has no state, and one with a save cannot be taken.
var expectedRefusals = map[string]string{"saved": "no_value", "inp": "invalid"}

func checkResumes(record []*Ev) (v verdict) {
	jobs, isShort, cancels := map[int64][]progress{}, map[int64]bool{}, map[string]int{}
	for _, e := range record {
		var job int64
		if e.Q.Job != nil {
			job = e.Q.Job.n(1)
		}
		switch {
		case e.Tag == "late" && e.A.Code != "claim_lost":
			v.add("late-save-refused", "%v", e)
		case e.Tag == "nameless" && e.A.Code != "invalid":
			v.add("cancel-needs-id", "%v", e)
		case e.Tag == "spared" && e.A.Counts.Waiting != 1, e.Tag == "repeat" && e.A.N != cancels[e.Q.ID]:
			v.add("cancel-runs-once", "%v", e)
		case e.Tag == "stale" && e.A.Code != "conflict" && (e.A.Code != "claim_lost" || !isShort[job]):
			v.add("stale-save-refused", "%v", e)
		case e.Tag == "late", e.Tag == "nameless", e.Tag == "stale":
		case !e.ok() && e.A.Code != expectedRefusals[e.Q.Op] && (e.A.Code != "claim_lost" || !isShort[job]):
			v.add("no-failed-request", "%v", e)
		case e.Q.Op == "cancel":
			cancels[e.Q.ID] = e.A.N
		case e.Q.Op == "out" || jobs[job] != nil:
			if e.Q.Op == "claim" {
				isShort[job] = e.Q.Lease != longLease
			} else if e.Q.Op == "out" {
				jobs[job] = []progress{{}}
			}
			var ways []progress
			var broken string
			for _, p := range jobs[job] {
				next, promise := p.after(e)
				ways, broken = append(ways, slices.DeleteFunc(next, func(p progress) bool { return slices.Contains(ways, p) })...), promise
			}
			if ways == nil {
				v.add(broken, "the job stood at one of %+v: %v", jobs[job], e)
			}
			jobs[job] = ways
		}
	}
	return v
}
