package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// overseeing is the part of a door that lists claims and takes them back.
type overseeing interface {
	// held calls step whenever it has had an answer.
	held(ctx context.Context, p shardline.Pattern, step func()) ([]listedJob, error)
	takeBack(ctx context.Context, job listedJob) (taken bool, err error)
}

// listedJob can be taken back through the kind of door that listed it.
type listedJob struct {
	shardline.HeldJob
	claimID string
}

func (d libraryDoor) held(ctx context.Context, p shardline.Pattern, step func()) (jobs []listedJob, _ error) {
	for job, err := range d.Held(ctx, p) {
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, listedJob{HeldJob: job})
		step()
	}
	return jobs, nil
}

func (d libraryDoor) takeBack(ctx context.Context, job listedJob) (bool, error) {
	taken, err := d.TakeBack(ctx, job.HeldJob)
	return taken > 0, err
}

// held asks for small pages, so that leaders change between them.
func (d httpDoor) held(ctx context.Context, p shardline.Pattern, step func()) (jobs []listedJob, _ error) {
	for body := (object{"pattern": fields(p), "max": 2}); ; step() {
		reply, err := d.call(ctx, "held", "", body)
		for _, job := range reply.Jobs {
			jobs = append(jobs, listedJob{shardline.HeldJob{Tuple: shardline.Tuple(job.Tuple), Tries: job.Tries}, job.Claim})
		}
		if reply.Cursor == nil {
			return jobs, err
		}
		body["cursor"] = *reply.Cursor
	}
}

func (d httpDoor) takeBack(ctx context.Context, job listedJob) (bool, error) {
	_, err := d.call(ctx, "take_back", "", object{"claim": job.claimID})
	if errors.Is(err, shardline.ErrClaimLost) {
		return false, nil
	}
	return err == nil, err
}

// holding is one round of claimed jobs, (first, key, round, true, number), which an operator lists and takes back
// while their workers finish them.
type holding struct {
	layout
	run      *Run
	round    int64
	operator *client
}

const heldJobs, heldNumber = 8, 4

func startHoldings(r *Run) (audit func()) {
	for _, l := range r.layouts("holding") {
		var round int64
		r.repeat(r.OpsPerSecond/4000, func() {
			round++
			(&holding{l, r, round, pick(l.clients)}).play()
			r.Add("rounds of jobs listed and taken back", 1)
		})
	}
	return func() {}
}

func (h *holding) job(number int64) shardline.Tuple {
	key := number % 3
	return shardline.Tuple{h.first(key), key, h.round, true, number}
}

func (h *holding) result(number any) []any { return []any{"held result", h.kind, h.round, number} }

func (h *holding) anyJob() shardline.Pattern {
	return shardline.Pattern{h.anyFirst, shardline.Int, h.round, true, shardline.Int}
}

func (h *holding) play() {
	var jobs []shardline.Tuple
	for number := range int64(heldJobs) {
		jobs = append(jobs, h.job(number))
	}
	pick(h.clients).outScheduled(jobs, schedule{priority: rand.IntN(2)})
	claims := make([]*claim, heldJobs)
	for i, job := range jobs {
		claims[i], _ = pick(h.clients).claimStored(shardline.Pattern(job))
	}
	h.finish(claims[0])
	var listed []listedJob
	atOnce(func() { listed = h.list() }, func() { h.finish(claims[1]) })
	if h.run.ctx.Err() != nil {
		return
	}
	var races []func()
	for number, held := range claims {
		own := slices.DeleteFunc(slices.Clone(listed), func(job listedJob) bool { return job.Tuple.Int(heldNumber) != int64(number) })
		switch {
		case number == 0 && len(own) > 0, number > 1 && len(own) == 0, len(own) > 1:
			h.run.Violate(verdict.Linearizable, "holdings %s: %v was listed %d times; only job 0 had ended before, and job 1 meanwhile", h.kind, held.tuple, len(own))
		case number > 1:
			races = append(races, func() { h.race(held, own[0]) })
		}
	}
	atOnce(races...)
	var results []int64
	pick(h.clients).drain(h.result(shardline.Int), func(t shardline.Tuple, _ span) { results = append(results, t.Int(3)) })
	slices.Sort(results)
	if len(results) != heldJobs || len(slices.Compact(results)) != heldJobs {
		h.run.Violate(verdict.OneResult, "holdings %s: round %d has results for the jobs %v", h.kind, h.round, results)
	}
}

func (h *holding) list() (listed []listedJob) {
	c := h.operator
	_, _ = c.try(0, "held", h.anyJob(), c.inSteps("held", h.anyJob(), func(ctx context.Context, step func()) (_ any, err error) {
		listed, err = c.door.held(ctx, h.anyJob(), step)
		return len(listed), err
	}))
	return listed
}

func (h *holding) effects(held *claim) effects {
	return effects{outs: []shardline.Tuple{h.result(held.tuple[heldNumber])}}
}

func (h *holding) finish(held *claim) {
	pick(h.clients).end("finish", held.handedOver(), h.effects(held))
}

func (h *holding) takeBack(job listedJob) (taken bool) {
	h.operator.insist("take back", job.Tuple, func(ctx context.Context) (_ any, err error) {
		taken, err = h.operator.door.takeBack(ctx, job)
		return taken, err
	})
	return taken
}

// race lets just one of a finish and a take-back win. A job that comes back is done again, under a claim that a repeat cannot end.
func (h *holding) race(held *claim, job listedJob) {
	var finished, taken bool
	atOnce(func() { taken = h.takeBack(job) }, func() {
		pause(h.run.ctx, rand.N(2*time.Millisecond))
		_, finished = pick(h.clients).settle("finish", held.handedOver(), h.effects(held))
	})
	if finished == taken && h.run.ctx.Err() == nil {
		h.run.Violate(verdict.OneResult, "holdings %s: %v was finished: %t, and taken back: %t", h.kind, held.tuple, finished, taken)
	}
	if finished || !taken {
		return
	}
	again, _ := pick(h.clients).claimStored(shardline.Pattern(held.tuple))
	if job.Tries != 1 || again.failures != 0 {
		h.run.Violate(verdict.FairTries, "holdings %s: %v was listed in try %d, and came back with %d failures", h.kind, held.tuple, job.Tries, again.failures)
	}
	if h.takeBack(job) {
		h.run.Violate(verdict.FullLease, "holdings %s: a repeated take-back of %v ended a later claim", h.kind, held.tuple)
	}
	h.finish(again)
}
