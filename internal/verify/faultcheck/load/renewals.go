package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

const (
	renewingMachines, renewingSlots = 2, 24
	// renewedJobLength is the longest job. The mean is long enough for the machines to renew their stocks.
	renewedJobLength = 6 * time.Second
	// renewedBacklog leaves more jobs free than claimed on each shard of a keyed bag.
	renewedBacklog = 1500
)

// renewedBag is worked on by machines that renew their unstarted jobs, while pauses and urgent jobs have those recalled.
// A job is (name, ID, key), and reads a setting that a renewal must not take from another job's key.
type renewedBag struct {
	*jobBook
	run   *Run
	owner *client
	tag   string
	tries tryBook
	// tokens has those of the runs that have yet to be reported, by the memory of their jobs.
	tokens sync.Map
}

func startRenewals(r *Run) (audit func()) {
	owner, drop := r.ownSpace("renewals", map[string]int{"keyed": 1})
	for key := range settings {
		owner.out(shardline.Tuple{settingTag, key, 0})
	}
	working, stop := context.WithCancel(r.ctx)
	var workers sync.WaitGroup
	var bags []*renewedBag
	for _, tag := range []string{"narrow", "keyed"} {
		b := &renewedBag{jobBook: &jobBook{Verdict: r.Verdict, name: "renewals " + tag, jobs: map[int64]*job{}}, run: r, owner: owner, tag: tag}
		b.tries.unexplained, bags = map[int64]int{}, append(bags, b)
		b.load(renewedBacklog, 0)
		for range renewingMachines {
			workers.Go(func() { b.work(working, pick(r.plain).in(owner.space)) })
		}
		r.repeat(1, b.disturb)
	}
	return func() {
		for _, b := range bags {
			b.awaitLastJob()
		}
		stop()
		workers.Wait()
		for _, b := range bags {
			owner.drain(shardline.Pattern{resultTag, b.tag, shardline.Int, shardline.Int}, func(t shardline.Tuple, _ span) { b.collected(t.Int(2), t.Int(3)) })
			b.audit()
			b.tries.audit(b.Verdict, b.name)
		}
		drop()
	}
}

func (b *renewedBag) anyJob() shardline.Pattern {
	return shardline.Pattern{b.tag, shardline.Int, shardline.Int}
}

func (b *renewedBag) load(count, priority int) {
	first, jobs := b.open(count), make([]shardline.Tuple, count)
	for i := range jobs {
		jobs[i] = shardline.Tuple{b.tag, first + int64(i), rand.IntN(settings)}
	}
	out := func(ctx context.Context) (any, error) {
		return nil, b.owner.OutMany(ctx, jobs, shardline.WithPriority(priority))
	}
	if _, err := b.owner.once("out many", jobs[0], out); err == nil {
		b.acknowledged(first, count)
	}
}

// disturb seldom gives cause for a recall, so that most stocks are renewed several times.
func (b *renewedBag) disturb() {
	switch c, bag := b.owner, b.anyJob(); rand.IntN(16) {
	case 0:
		b.load(1+rand.IntN(4), 1)
	case 1:
		c.insist("pause", bag, func(ctx context.Context) (any, error) { return c.Pause(ctx, bag) })
		pause(b.run.loading, rand.N(time.Second))
		c.insist("unpause", bag, func(ctx context.Context) (any, error) { return c.Unpause(ctx, bag) })
	case 2, 3:
		b.load(8*renewingSlots/3, 0)
	}
}

func (b *renewedBag) work(ctx context.Context, c *client) {
	err := c.Work(ctx, b.anyJob(), b.handle, withSetting, shardline.WithSlots(renewingSlots), shardline.WithLease(lease),
		shardline.WithTries(claimTries), shardline.WithObserver(b.observe))
	if ctx.Err() == nil {
		b.Violate(verdict.NoFailure, "%s: a loop ended with: %v", b.name, err)
	}
}

func (b *renewedBag) handle(ctx context.Context, job shardline.Tuple) (shardline.Effects, error) {
	if read := shardline.ClaimOf(ctx).Reads[0]; read == nil || read.Int(1) != job.Int(2) {
		b.Violate(verdict.Linearizable, "%s: %v started with the read %v", b.name, job, read)
	}
	token := newToken()
	b.tokens.Store(&job[0], token)
	pause(b.run.loading, rand.N(renewedJobLength)) // The last jobs take no time.
	return shardline.Effects{Outs: []shardline.Tuple{{resultTag, b.tag, job.Int(1), token}}}, nil
}

func (b *renewedBag) observe(report shardline.JobReport) {
	if report.Outcome == shardline.JobHeldUp {
		return
	}
	if report.Outcome == shardline.JobLost {
		b.tries.excuse(report.Job) // It may have been a suspect, which is not shared.
	}
	switch token, hasRun := b.tokens.LoadAndDelete(&report.Job[0]); {
	case !hasRun:
	case report.Outcome == shardline.JobFinished:
		b.Add("jobs done by machines that renew their stocks", 1)
		b.tries.finished(report.Job, report.Failures)
		b.finished(report.Job.Int(1), token.(int64))
	default:
		b.refused(report.Job.Int(1), token.(int64))
	}
}

// awaitLastJob fails if a machine keeps a job for good.
func (b *renewedBag) awaitLastJob() {
	c, bag := b.owner, b.anyJob()
	for before := c.count(bag); ; {
		if _, err := c.try(lastJobBound, "wait", bag, func(ctx context.Context) (any, error) { return nil, c.Wait(ctx, bag) }); err == nil {
			return
		}
		now := c.count(bag)
		if now.Waiting+now.Claimed >= before.Waiting+before.Claimed {
			b.Violate(verdict.Live, "%s: no job has ended for %v; they are %+v", b.name, lastJobBound, now)
			return
		}
		before = now
	}
}
