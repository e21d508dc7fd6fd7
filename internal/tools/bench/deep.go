package bench

import (
	"context"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bench/screen"
)

// Deep fills a cluster with far more than its memory holds, and measures what
// that costs: the campaign, look-ups, an export, a restart, the rebuilding of a
// lost node, and a drain that checks every result.
type Deep struct {
	// Results and Jobs are how many to store before measuring.
	Results, Jobs int64
	// Names is how many named requests to make, and Signatures how many tuples to
	// write that each have a signature of their own.
	Names, Signatures int64
	// Cold keeps the nodes' tables out of the page cache, as on machines with no memory to spare.
	Cold bool
}

const (
	deepStreams = 8
	// deepWindow is how long the campaign runs between looks at whether the work
	// beside it has ended.
	deepWindow = time.Second
)

func (d Deep) check(config *Config) error {
	switch {
	case d.Results < screen.Poses || d.Results > screen.Poses*math.MaxInt32/2:
		return invalid("--results must be between %d and %d", screen.Poses, screen.Poses*math.MaxInt32/2)
	case d.Jobs < 0 || d.Jobs > math.MaxInt32/2 || d.Names < 0 || d.Signatures < 0:
		return invalid("--jobs, --names and --signatures cannot be negative, and --jobs is at most %d", math.MaxInt32/2)
	case config.Cluster == nil:
		return invalid("this benchmark restarts nodes and reads their folders, so leave out --addr")
	case d.Cold && !canUncache:
		return invalid("--cold needs Linux")
	case config.Fault.Kind != "":
		return invalid("this benchmark makes its own faults")
	}
	return nil
}

func (Deep) patterns() []shardline.Pattern { return Campaign{}.patterns() }

type deepRun struct {
	Deep
	*bench
	campaign *campaignRun
	workers  clients
	// The piled results belong to the jobs numbered from firstPiled.
	firstPiled, piled int64
	// emptyRate and fullRate are the campaign's jobs per second with nothing beside it.
	emptyRate, fullRate float64
	peakMemory          uint64
}

func (d Deep) run(ctx context.Context, b *bench) (err error) {
	r := &deepRun{Deep: d, bench: b, piled: d.Results / screen.Poses}
	r.campaign = &campaignRun{bench: b, Campaign: Campaign{Jobs: DefaultJobs, Separate: b.Rate > 0}}
	if err := r.campaign.prepare(ctx); err != nil {
		return err
	}
	if r.workers, err = b.connectMany(ctx, b.Workers); err != nil {
		return err
	}
	defer r.workers.close()
	if d.Cold {
		defer r.keepCold(ctx)()
	}
	for _, step := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"running the campaign on an empty cluster", r.runEmpty},
		{"storing results", r.pileResults},
		{"loading jobs", r.loadJobs},
		{"running the campaign on a full cluster", r.runFull},
		{"looking results up", r.lookUp},
		{"looking results up beside the campaign", r.lookUpBeside},
		{"exporting", r.export},
		{"making named requests", r.useNames},
		{"writing signatures", r.useSignatures},
		{"restarting every node", r.restart},
		{"rebuilding a lost node", r.rebuild},
		{"draining", r.drainAll},
		{"dropping the space", r.drop},
	} {
		b.logf("%s", step.name)
		if err := step.run(ctx); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
		r.notePeakMemory()
	}
	return nil
}

// inStreams splits [0, count) among a few calls of work that run at once.
func inStreams(ctx context.Context, streams, count int64, work func(ctx context.Context, first, end int64) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for i := range streams {
		group.Go(func() error { return work(ctx, count*i/streams, count*(i+1)/streams) })
	}
	return group.Wait()
}

func (r *deepRun) pileResults(ctx context.Context) error {
	c := r.campaign
	r.firstPiled = c.loaded
	start := time.Now()
	err := inStreams(ctx, deepStreams, r.piled, func(ctx context.Context, first, end int64) error {
		return c.audit.Pile(ctx, r.control, r.firstPiled+first, r.firstPiled+end)
	})
	if err != nil {
		return err
	}
	r.report.setRate("stored_results", r.piled*screen.Poses, time.Since(start))
	c.loaded += r.piled
	c.finished.Add(r.piled)
	// The figure also covers the jobs that wait, and misses results that are not yet saved.
	r.report.setFloat("disk_per_result_bytes", float64(r.tableBytes())/float64(r.replicas())/float64(r.resultCount()))
	return nil
}

func (r *deepRun) resultCount() int64 { return r.campaign.finished.Load() * screen.Poses }

func (r *deepRun) loadJobs(ctx context.Context) error {
	start := time.Now()
	err := r.campaign.load(ctx, r.Jobs)
	r.report.setRate("loaded_jobs", r.Jobs, time.Since(start))
	return err
}

func (r *deepRun) wait(ctx context.Context) error {
	pace.Sleep(ctx, r.Duration)
	return ctx.Err()
}

func (r *deepRun) runEmpty(ctx context.Context) (err error) {
	r.emptyRate, err = r.campaignBeside(ctx, "empty", r.wait)
	return err
}

func (r *deepRun) runFull(ctx context.Context) (err error) {
	r.fullRate, err = r.campaignBeside(ctx, "full", r.wait)
	r.report.setRatio("full_to_empty_rate", r.fullRate, r.emptyRate)
	return err
}

// campaignBeside runs the campaign, with no collector, for as long as work takes.
// It returns the jobs per second.
func (r *deepRun) campaignBeside(ctx context.Context, name string, work func(context.Context) error) (float64, error) {
	c := r.campaign
	c.finish = latency{}
	before, start := c.finished.Load(), time.Now()
	workDone, workersDone := make(chan struct{}), make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(workDone)
		return work(ctx)
	})
	group.Go(func() error { return c.keepStocked(ctx, workersDone) })
	group.Go(func() error {
		defer close(workersDone)
		for {
			if err := r.drive(ctx, &phase{duration: min(deepWindow, r.Duration), rate: r.Rate}, r.workers, c.work); err != nil {
				return err
			}
			select {
			case <-workDone:
				return nil
			default:
			}
		}
	})
	if err := group.Wait(); err != nil {
		return 0, err
	}
	r.report.setPercentiles(name+"_finish", &c.finish)
	return r.report.setRate(name+"_jobs", c.finished.Load()-before, time.Since(start)), nil
}

// setPercentiles is setLatency for a run with many phases, each with its own slowest request.
func (r Report) setPercentiles(name string, l *latency) {
	all := l.merged()
	for suffix, percent := range map[string]float64{"_p50": 50, "_p99": 99, "_max": 100} {
		r.setMillis(name+suffix, time.Duration(all.ValueAtPercentile(percent))*time.Microsecond)
	}
}

// export scans as many results as there are at its start, beside the campaign.
func (r *deepRun) export(ctx context.Context) error {
	wanted := r.resultCount()
	rate, err := r.campaignBeside(ctx, "exporting", func(ctx context.Context) error {
		seen, start := int64(0), time.Now()
		for batch, err := range r.control.ScanBatches(ctx, screen.ResultPattern) {
			if err != nil {
				return err
			}
			seen += int64(batch.Len())
			if seen >= wanted {
				r.report.setRate("exported_results", seen, time.Since(start))
				return nil
			}
		}
		return fmt.Errorf("a scan gave %d of %d results", seen, wanted)
	})
	r.report.setRatio("exporting_to_full_rate", rate, r.fullRate)
	return err
}

func (r *deepRun) checkCount(ctx context.Context, p shardline.Pattern, want int64) error {
	counts, err := r.control.Count(ctx, p)
	if err == nil && counts.Waiting != want {
		err = fmt.Errorf("%d tuples match %v, and not %d", counts.Waiting, p, want)
	}
	return err
}

// drainAll takes and checks every result beside the campaign, and then every job.
// Comparing the first results with the last shows whether earlier takes slow later ones.
func (r *deepRun) drainAll(ctx context.Context) error {
	// The restart and the rebuilding have moved leaders, which changes the rate too.
	before, err := r.campaignBeside(ctx, "before_drain", r.wait)
	if err != nil {
		return err
	}
	c, total := r.campaign, r.resultCount()
	workDone := make(chan struct{})
	group, draining := errgroup.WithContext(ctx)
	for range lateCollectors {
		group.Go(func() error { return c.audit.Collect(draining, r.control, workDone) })
	}
	var tenths []time.Time
	group.Go(func() error {
		defer close(workDone)
		rate, err := r.campaignBeside(draining, "draining", func(ctx context.Context) (err error) {
			tenths, err = r.timeTenths(ctx, total)
			return err
		})
		r.report.setRatio("draining_to_full_rate", rate, r.fullRate)
		r.report.setRatio("draining_to_before_rate", rate, before)
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if err := c.audit.TakeUnfinished(ctx, r.control); err != nil {
		return err
	}
	done, err := c.audit.Verify(ctx, r.control, c.loaded)
	if err != nil {
		return err
	}
	if done != c.finished.Load() {
		return fmt.Errorf("%d jobs have results, and not %d", done, c.finished.Load())
	}
	r.report["results"], r.report["claims_lost"] = r.resultCount(), c.lost.Load()
	r.report.setRate("drained_results", total, tenths[10].Sub(tenths[0]))
	r.report.setRatio("last_to_first_drain_rate", tenths[1].Sub(tenths[0]).Seconds(), tenths[10].Sub(tenths[9]).Seconds())
	return nil
}

// timeTenths returns when none, and then each tenth, of total results had been collected.
func (r *deepRun) timeTenths(ctx context.Context, total int64) (tenths []time.Time, err error) {
	for len(tenths) <= 10 {
		if int64(len(tenths))*total <= 10*r.campaign.audit.Results.Load() {
			tenths = append(tenths, time.Now())
		} else if !pace.Sleep(ctx, time.Millisecond) {
			return nil, ctx.Err()
		}
	}
	return tenths, nil
}
