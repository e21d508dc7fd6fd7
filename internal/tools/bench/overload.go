package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/localcluster"
)

// Overload measures a cluster's capacity, asks for a multiple of that, and lets the load fall back.
// Light users in the same space and in another time their requests throughout.
type Overload struct {
	// Form is one of overloadForms.
	Form string
	// Factor multiplies the capacity, or for work, python and http the number of workers at which that was measured.
	Factor float64
	// Python is the interpreter of the form "python".
	Python string
	// Program runs the light users. By default it is this one.
	Program string
}

var overloadForms = []string{"calls", "timeouts", "plain", "work", "python", "http", "large", "shares"}

const (
	// The capacity is measured with busyJobs open at once, or busyCallers over HTTP.
	busyJobs, busyCallers = 4000, 400
	// mostOpenJobs bounds the memory of the load. Further jobs are not offered.
	mostOpenJobs = 300_000
	// calmFactor is the load before and after the overload.
	calmFactor = 0.3
	offerEvery = 2 * time.Millisecond
	// One collector alone would fall behind at an overload's delays. Part of each job would then stay undone, and the results' bag would widen.
	overloadCollectors = 4
	// recoveryTime passes between the backlog's end and the last measurement of the light users.
	recoveryTime = 2 * time.Second
)

func (o Overload) check(c *Config) error {
	switch {
	case !slices.Contains(overloadForms, o.Form):
		return invalid("--form is one of %v, not %q", overloadForms, o.Form)
	case !(o.Factor > 0 && o.Factor <= 100):
		return invalid("--factor must be above 0 and at most 100")
	case o.Form == "http" && c.Fault.Kind != "":
		return invalid("the callers of --form http do not retry, so it cannot go with a fault")
	case c.Cluster == nil || c.Rate > 0:
		return invalid("this benchmark overloads only a cluster that it started, and sets its own rate, so leave out --addr and --rate")
	}
	return nil
}

func (Overload) patterns() []shardline.Pattern { return nil } // the cluster is its own

// overloadRun is one run of an Overload.
type overloadRun struct {
	Overload
	*bench
	jobs    overloadJobs
	workers clients
	// running has the open jobs. Each ends as done, or as shed if it timed out before it had changed anything.
	running           *errgroup.Group
	begun, done, shed atomic.Int64
	callers           int
	lightStages       []lightStage
}

func (o Overload) run(ctx context.Context, b *bench) error {
	switch o.Form {
	case "large":
		return o.besideLargeWriters(ctx, b)
	case "shares":
		return o.betweenShares(ctx, b)
	}
	const helpers = 2 // a loader and a collector
	all, err := b.connectMany(ctx, b.Workers+helpers)
	if err != nil {
		return err
	}
	defer all.close()
	r := &overloadRun{Overload: o, bench: b, workers: all[helpers:]}
	_, err = b.control.CreateSpace(ctx, lightSpace, nil)
	if err := errors.Join(err, r.jobs.prepare(ctx, all[0])); err != nil {
		return err
	}
	stopLightUsers, err := r.startLightUsers(ctx)
	if err != nil {
		return err
	}

	var running context.Context
	r.running, running = errgroup.WithContext(ctx)
	var over atomic.Bool
	repeat := func(pause time.Duration, step func() error) {
		r.running.Go(func() (err error) {
			for err == nil && !over.Load() && pace.Sleep(running, pause) {
				err = step()
			}
			return err
		})
	}
	repeat(stockInterval, func() error { return r.jobs.topUp(running, all[0], r.done.Load()) })
	for range overloadCollectors {
		repeat(stockInterval, func() error { return r.jobs.collect(running, all[1]) })
	}
	r.measure(running)
	over.Store(true)
	if err := errors.Join(stopLightUsers(), r.running.Wait(), ctx.Err()); err != nil {
		return err
	}
	r.workers.close() // They may have late claims to release.
	return r.jobs.verify(ctx, b, r.done.Load())
}

func (r *overloadRun) measure(ctx context.Context) {
	stage := min(r.Duration, 5*time.Second)
	r.saturate(ctx, stage/5, 1)
	capacity := r.saturate(ctx, stage, 1)
	r.report["capacity_jobs_per_s"] = int64(capacity)
	r.awaitBacklog(ctx, 0)
	r.timeLightUsers("before", func() { r.offer(ctx, stage, calmFactor*capacity, busyJobs) })

	p := &phase{duration: r.Duration, main: true, start: time.Now(), elapsed: r.Duration}
	if r.Fault.Kind != "" {
		r.running.Go(func() error { return r.strike(ctx, p) })
	}
	before, begun, shed := r.measureUsage(ctx), r.begun.Load(), r.shed.Load()
	r.timeLightUsers("during", func() {
		var rate float64
		if r.Form == "work" || r.Form == "python" || r.Form == "http" {
			rate = r.saturate(ctx, r.Duration, r.Factor)
		} else {
			rate = r.offer(ctx, r.Duration, r.Factor*capacity, mostOpenJobs)
		}
		r.report["jobs_per_s"] = int64(rate)
		r.report.setRatio("of_capacity_percent", 100*rate, capacity)
	})
	r.report.setRate("offered_jobs", r.begun.Load()-begun, r.Duration)
	r.report.setRate("shed_jobs", r.shed.Load()-shed, r.Duration)
	r.report["uncollected_results"] = r.done.Load()*overloadPoses - r.jobs.collected.Load()
	r.reportUsage(p, before, r.measureUsage(ctx))

	r.report.setMillis("backlog", r.awaitBacklog(ctx, calmFactor*capacity))
	r.offer(ctx, min(stage, recoveryTime), calmFactor*capacity, busyJobs)
	r.timeLightUsers("after", func() { r.offer(ctx, stage, calmFactor*capacity, busyJobs) })
	if elections, err := localcluster.UnplannedElections(r.Addrs); err == nil { // A node may have been killed.
		r.report["unplanned_elections"] = elections
	}
	r.report["capacity_after_jobs_per_s"] = int64(r.saturate(ctx, stage, 1))
	r.awaitBacklog(ctx, 0)
}

func (r *overloadRun) open() int64 { return r.begun.Load() - r.done.Load() - r.shed.Load() }

// saturate keeps factor times the usual number of workers busy, and returns their jobs a second.
func (r *overloadRun) saturate(ctx context.Context, d time.Duration, factor float64) float64 {
	switch r.Form {
	case "work":
		stop := r.startLoops(ctx, max(int(factor*busyJobs)/len(r.workers), 1))
		defer stop()
		return r.offer(ctx, d, 0, 0)
	case "python":
		before, stop := r.done.Load(), r.startPython(ctx, int(factor*busyJobs))
		defer stop()
		for end := time.Now().Add(r.MaxWait); r.done.Load() == before && time.Now().Before(end) && ctx.Err() == nil; {
			pace.Sleep(ctx, offerEvery)
		}
		return r.offer(ctx, d, 0, 0)
	case "http":
		return r.offer(ctx, d, math.Inf(1), int64(factor*busyCallers))
	default:
		return r.offer(ctx, d, math.Inf(1), int64(factor*busyJobs))
	}
}

// offer begins jobs at a rate while fewer than most are open, and returns how many a second were done.
// A caller that ends a job begins the next that is due. In a busy process, this goroutine alone
// would get a turn only every few seconds, and the load would come in bursts.
func (r *overloadRun) offer(ctx context.Context, d time.Duration, rate float64, most int64) float64 {
	start, first := time.Now(), r.done.Load()
	var offered atomic.Int64
	due := func() float64 { return rate*time.Since(start).Seconds() - float64(offered.Load()) }
	begin := func() bool {
		isDue := due() >= 1 && r.open() < most && time.Since(start) < d
		if isDue {
			offered.Add(1)
			r.begun.Add(1)
		}
		return isDue
	}
	logged, loggedAt := first, start
	for time.Since(start) < d && pace.Sleep(ctx, offerEvery) {
		for ; begin(); r.callers++ {
			client := r.workers[r.callers%len(r.workers)]
			r.running.Go(func() error {
				err := r.doJob(ctx, client)
				for err == nil && begin() {
					err = r.doJob(ctx, client)
				}
				return err
			})
		}
		now := time.Now()
		if done, elapsed := r.done.Load(), now.Sub(loggedAt); elapsed >= 2*time.Second {
			r.logf("%.0f jobs/s, %d open", float64(done-logged)/elapsed.Seconds(), r.open())
			logged, loggedAt = done, now
		}
	}
	return float64(r.done.Load()-first) / time.Since(start).Seconds()
}

// awaitBacklog goes on at a rate until no more jobs are open than begin in a tenth of a second.
func (r *overloadRun) awaitBacklog(ctx context.Context, rate float64) time.Duration {
	start := time.Now()
	for float64(r.open()) > rate/10 && ctx.Err() == nil {
		if time.Since(start) > r.MaxWait {
			r.running.Go(func() error { return fmt.Errorf("%d jobs are still open after %v", r.open(), r.MaxWait) })
		}
		r.offer(ctx, 50*time.Millisecond, rate, mostOpenJobs)
	}
	return time.Since(start)
}
