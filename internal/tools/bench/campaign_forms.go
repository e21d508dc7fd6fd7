package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/bench/screen"
)

// Form is the way in which a campaign's workers are written.
type Form string

// The forms of a campaign.
const (
	// Calls makes two requests a job: a read, and a finish that claims the next job.
	Calls Form = "calls"
	// Reads makes one request a job, because the claim brings the parameter.
	Reads Form = "reads"
	// Work leaves the claims and finishes to the library's loop.
	Work Form = "work"
)

// jobLengthSigma is the spread of the log-normal job lengths.
const jobLengthSigma = 0.6

// campaignWorker is one worker of a campaign, and its account of its own time.
type campaignWorker struct {
	*worker
	run    *campaignRun
	docker screen.Worker
	// restingSince is when the last job ended, from the phase's start. It is 0 before the first.
	restingSince   time.Duration
	busy, idle     time.Duration
	jobs, requests int64
	jobsBySecond   []int64
}

// work runs the workers of one connection until the phase is over. They hold no job afterwards.
func (r *campaignRun) work(ctx context.Context, connection *worker) (err error) {
	var workers []*campaignWorker
	for index := connection.index * r.perConnection(); index < r.Workers && len(workers) < r.perConnection(); index++ {
		base := &worker{Client: connection.Client, index: index, phase: connection.phase}
		workers = append(workers, &campaignWorker{worker: base, run: r, jobsBySecond: make([]int64, r.Duration/time.Second)})
	}
	if r.Form == Work {
		r.fallOutOfStep()
		err = r.useLibraryLoop(ctx, workers)
	} else {
		err = r.useCalls(ctx, workers)
	}
	if err != nil {
		return err
	}
	for _, w := range workers {
		r.finished.Add(w.jobs)
		r.timeline.add(w.jobsBySecond)
		r.tupleOps.Add(w.jobs * tupleOpsPerJob)
		r.requests.Add(w.requests)
		r.busy.Add(int64(w.busy))
		r.idle.Add(int64(w.idle))
	}
	return ctx.Err()
}

// fallOutOfStep delays a start, since real workers are not in step.
func (r *campaignRun) fallOutOfStep() { time.Sleep(rand.N(r.JobLength + 1)) }

// useCalls gives each worker a goroutine. A lone one keeps its connection's, since thousands more would delay the start.
func (r *campaignRun) useCalls(ctx context.Context, workers []*campaignWorker) error {
	if len(workers) == 1 {
		r.fallOutOfStep()
		return workers[0].claimAndFinish(ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, w := range workers {
		group.Go(func() error {
			ctx, cancel := context.WithCancel(ctx) // Workers that shared a context would all lock its channel on every call.
			defer cancel()
			r.fallOutOfStep()
			return w.claimAndFinish(ctx)
		})
	}
	return group.Wait()
}

// compute spends a job's length on it, and records how long the worker had waited for it.
func (w *campaignWorker) compute(job, param shardline.Tuple) shardline.Effects {
	began := time.Since(w.phase.start)
	if w.restingSince > 0 && w.phase.rate == 0 {
		w.run.wait.record(w.index, began-w.restingSince)
		w.idle += began - w.restingSince
	}
	if mean := float64(w.run.JobLength); mean > 0 {
		time.Sleep(time.Duration(mean * math.Exp(jobLengthSigma*(rand.NormFloat64()-jobLengthSigma/2))))
	}
	effects := w.docker.Dock(job, param)
	w.restingSince = time.Since(w.phase.start)
	w.since = w.restingSince
	w.busy += w.restingSince - began
	if second := int(w.since / time.Second); second < len(w.jobsBySecond) {
		w.jobsBySecond[second]++
	}
	return effects
}

// param returns the parameter of a job.
func (w *campaignWorker) param(ctx context.Context, claim *shardline.Claim) (shardline.Tuple, error) {
	if w.run.claimsBringReads() {
		if claim.Reads[0] == nil {
			return nil, fmt.Errorf("job %v came without its parameter", claim.Tuple)
		}
		return claim.Reads[0], nil
	}
	w.since = time.Since(w.phase.start)
	param, err := screen.ReadParam(ctx, w.Client, claim.Tuple)
	w.lap(&w.run.read)
	w.requests++
	return param, err
}

// claimAndFinish holds one job at a time.
func (w *campaignWorker) claimAndFinish(ctx context.Context) (err error) {
	r := w.run
	var options []shardline.Option
	if r.claimsBringReads() {
		options = append(options, screen.WithParam)
	}
	var claim *shardline.Claim
	for claim != nil || w.next(ctx) {
		if claim == nil {
			if claim, err = w.Claim(ctx, screen.JobPattern, options...); err != nil {
				return fmt.Errorf("claim: %w", err)
			}
			w.lap(&r.take)
			w.requests++
		}
		job := claim.Tuple
		param, err := w.param(ctx, claim)
		if err != nil {
			return err
		}
		w.requests++

		effects := w.compute(job, param)
		if r.Separate || w.since >= w.phase.duration {
			claim, err = nil, claim.Finish(ctx, effects)
		} else {
			claim, err = claim.FinishAndClaim(ctx, effects)
		}
		if took := w.lap(&r.finish); claim != nil {
			r.take.record(w.index, took)
		}
		switch {
		case errors.Is(err, shardline.ErrClaimLost):
			r.lost.Add(1)
			continue
		case err == nil:
			err = r.audit.Finished(job)
		}
		if err != nil {
			return fmt.Errorf("finish: %w", err)
		}
		w.jobs++
	}
	return nil
}

// useLibraryLoop gives each worker a slot of one loop. It counts the jobs that they ran, because the loop does not report single finishes.
func (r *campaignRun) useLibraryLoop(ctx context.Context, workers []*campaignWorker) error {
	running, stop := context.WithCancel(ctx)
	defer stop()
	options := []shardline.Option{shardline.WithSlots(len(workers))}
	if r.claimsBringReads() {
		options = append(options, screen.WithParam)
	}
	if r.Ahead != nil {
		options = append(options, shardline.WithAhead(*r.Ahead))
	}
	problems := make([]error, len(workers))
	err := workers[0].Work(running, screen.JobPattern, func(handling context.Context, job shardline.Tuple) (shardline.Effects, error) {
		slot := shardline.SlotOf(handling)
		w := workers[slot]
		param, err := w.param(ctx, shardline.ClaimOf(handling))
		if err != nil {
			problems[slot] = err
			stop()
			return shardline.Effects{}, err
		}
		effects := w.compute(job, param)
		if w.since >= w.phase.duration {
			stop()
		}
		w.jobs++
		return effects, nil
	}, options...)
	return errors.Join(cmp.Or(problems...), err)
}
