package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	sl "github.com/shardline/shardline"
)

// tags: one job at a time meets required tags, and then workers with its save's tag and with another. Each step is taken through
// another client. An event's Tag is the promise, and its request's Ref is what the manual says must come of it.
var tagsWorkload = &Workload{name: "tags", drive: driveTags, check: checkTags, forgery: []Forgery{
	forgeOutcome("required-tag"), forgeOutcome("save-keeps-tag"), forgeOutcome("parked-for-tag"), forgeOutcome("requeue-decides"),
}}

func forgeOutcome(promise string) Forgery {
	return Forgery{promise, func(e *Ev) bool { e.A.Note += "?"; return e.Tag == promise }}
}

func checkTags(record []*Ev) (v verdict) {
	for _, e := range record {
		if e.A.Note != e.Q.Ref {
			v.add(e.Tag, "want Ref, and got Note: %v", e)
		}
	}
	return v
}

func driveTags(w *Work) {
	if w.keyed { // A bag with a key can require no tag.
		w.create(w.space)
	} else {
		w.create(w.space, "job")
	}
	var group sync.WaitGroup
	isBroken := false
	w.crowd(&group, 1, 20*time.Millisecond, func() { isBroken = isBroken || !w.tellOfTags() })
	group.Wait()
}

// tellOfTags stops at the first step that goes wrong.
func (w *Work) tellOfTags() bool {
	jobs, n, since := tup("job", anyInt), w.serial.Add(1), now()
	mine, other, state := fmt.Sprint("a", n), fmt.Sprint("b", n), Mark{n, n, 1}
	gives := func(promise, op string, got, want any) bool {
		e := w.tagged(promise, &Ev{T0: since, T1: now(), Q: Req{Op: op, Job: tup("job", n), Ref: fmt.Sprint(want)}, A: Resp{Note: fmt.Sprint(got)}})
		since = now()
		return e.A.Note == e.Q.Ref
	}
	works := func(op string, err error) bool { return gives("no-failed-request", op, err, nil) }
	space := func() *sl.Client { return w.roamer().client.Space(w.space) }
	require := func(tag string) bool {
		_, err := space().SetBag(w.ctx, jobs.pattern(), sl.BagSettings{RequireTag: &tag})
		return works("require", err)
	}
	claim := func(tag string) (*sl.Claim, error) {
		return space().Claim(w.ctx, jobs.pattern(), sl.WithTag(tag), sl.WithLease(time.Hour))
	}

	if !works("out", space().Out(w.ctx, sl.Tuple{"job", n})) || !require(mine) {
		return false
	}
	refused := w.plain(w.library(), Req{Op: "claim", Space: w.space, Pat: jobs, Version: pick([]string{"", other}), Lease: time.Second})
	if !gives("required-tag", "claim", refused.A.Code, "wrong_tag") {
		return false
	}
	first, err := claim(mine)
	if !gives("required-tag", "claim", err, nil) || !works("save", first.SaveAndWait(w.ctx, state.state())) || !works("release", first.Release(w.ctx)) || !require("") {
		return false
	}

	// A loop with another tag parks the job unrun. A single claim can neither read nor replace its state, and parks it by failing.
	if rand.N(2) == 0 {
		ctx, stop := context.WithCancel(w.ctx)
		defer stop()
		outcome := sl.JobFinished
		err = space().Work(ctx, jobs.pattern(), func(context.Context, sl.Tuple) (sl.Effects, error) { return sl.Effects{}, nil }, sl.WithTag(other),
			sl.WithObserver(func(report sl.JobReport) {
				if report.Outcome != sl.JobLost && report.Outcome != sl.JobReleased {
					outcome = report.Outcome
					stop()
				}
			}))
		if !works("work", err) || !gives("parked-for-tag", "work", outcome, sl.JobParked) {
			return false
		}
	} else {
		second, err := claim(other)
		if !works("claim", err) {
			return false
		}
		if rand.N(2) == 0 {
			_, err = second.Saved(w.ctx)
		} else {
			err = second.SaveAndWait(w.ctx, Mark{n, n, 2}.state())
		}
		if !gives("save-keeps-tag", "state", sl.ErrorCode(err), "invalid") {
			return false
		}
		if isParked, err := second.Fail(w.ctx, "no"); !works("fail", err) || !gives("parked-for-tag", "fail", isParked, true) {
			return false
		}
	}
	parked := w.sure(Req{Op: "parked", Space: w.space, Pat: jobs}).A
	if !gives("parked-for-tag", "parked", fmt.Sprint(parked.Code, len(parked.Jobs) == 1 && parked.Jobs[0].Failures == 0), true) {
		return false
	}

	isAfresh := rand.N(2) == 0
	if isAfresh {
		state = Mark{}
	}
	if !gives("requeue-decides", "requeue", w.brisk(Req{Op: "requeue", Space: w.space, Pat: jobs, Afresh: isAfresh}).A.N, 1) {
		return false
	}
	last, err := claim(other)
	if !works("claim", err) {
		return false
	}
	saved, err := last.Saved(w.ctx)
	return gives("requeue-decides", "saved", fmt.Sprint(markOf(saved), err), fmt.Sprint(state, nil)) && works("finish", last.Finish(w.ctx, sl.Effects{}))
}
