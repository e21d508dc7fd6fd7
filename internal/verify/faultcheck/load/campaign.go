package load

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

const (
	jobTag    = "job"
	resultTag = "result"
	// lease is short, so that the jobs of lost workers come back within a run.
	lease = 2 * time.Second
	// lastJobBound is how long the last job may take: its claim may have been left
	// with a node that was lost.
	lastJobBound = limits.LostGatewayLeases*lease + verdict.Bound
	maxBacklog   = 100_000
)

var (
	anyJob      = shardline.Pattern{jobTag, shardline.Int}
	anyResult   = shardline.Pattern{resultTag, shardline.Int, shardline.Int}
	donePattern = shardline.Pattern{"done", shardline.Int}
	bestPattern = shardline.Pattern{"best", shardline.Float}
)

func score(id int64) float64 { return float64(id * 7919 % 1_000_003) }

// jobEffects are a job's result, one more in the count of jobs done, and its score.
func jobEffects(id, token int64) effects {
	return effects{
		outs: []shardline.Tuple{{resultTag, id, token}},
		updates: []update{
			{kind: add, pattern: donePattern, field: 1, delta: 1, initial: shardline.Tuple{"done", 0}},
			{kind: keepMax, pattern: bestPattern, field: 1, tuple: shardline.Tuple{"best", score(id)}, initial: shardline.Tuple{"best", 0.0}},
		},
	}
}

func newToken() int64 { return 1 + rand.Int64N(math.MaxInt32) }

// campaign is the main job: a loader, workers that claim and finish, and a collector.
type campaign struct {
	*jobBook
	run *Run
	// Collectors use only the library: a take over HTTP that is given up may lose results.
	library, clients []*client
	// working outlasts the load, until every job has its result.
	working context.Context
	workers sync.WaitGroup
	// glut is the latest time of plenty, or nil.
	glut atomic.Pointer[glut]
}

func startCampaigns(r *Run) (audit func()) {
	var campaigns []*campaign
	for name, clients := range map[string][]*client{"campaign": r.plain, "keyed campaign": r.keyed} {
		c := &campaign{jobBook: &jobBook{Verdict: r.Verdict, name: name, jobs: map[int64]*job{}}, run: r, library: clients, clients: withHTTP(clients)}
		c.start(r.JobsPerSecond / 2)
		campaigns = append(campaigns, c)
	}
	return func() {
		for _, c := range campaigns {
			c.auditTotals()
		}
	}
}

func (c *campaign) start(jobsPerSecond float64) {
	r := c.run
	var stopWorking func()
	c.working, stopWorking = context.WithCancel(r.ctx)
	keepDoing := func(step func()) {
		c.workers.Go(func() {
			for c.working.Err() == nil {
				step()
			}
		})
	}
	workers := 8 + int(jobsPerSecond/8)
	for i := range workers {
		worker := c.clients[i%len(c.clients)]
		keepDoing(func() { c.work(worker) })
	}
	for range 4 {
		keepDoing(c.collect)
		c.workers.Go(func() { paced(r.loading, 1, c.finishLate) })
	}
	for language := range r.Workers {
		c.workers.Go(func() { paced(r.loading, 2, func() { c.abuseWorker(language) }) })
	}
	const loaders = 4
	batch := 1 + int(jobsPerSecond/100)
	var loading sync.WaitGroup
	loading.Go(func() { c.raiseGluts(time.Duration(float64(workers) / jobsPerSecond * float64(time.Second))) })
	for range loaders {
		loading.Go(func() { paced(r.loading, jobsPerSecond/float64(batch)/loaders, func() { c.load(batch) }) })
	}
	r.running.Go(func() {
		defer c.workers.Wait()
		defer stopWorking()
		loading.Wait()
		c.awaitLastJob()
	})
}

func (c *campaign) load(count int) (stored bool) {
	if c.backlog() > maxBacklog {
		return false
	}
	first := c.open(count)
	jobs := make([]shardline.Tuple, count)
	for i := range jobs {
		jobs[i] = shardline.Tuple{jobTag, first + int64(i)}
	}
	loader := pick(c.clients)
	// A refused out over several shards may have stored some, so it is not repeated.
	_, err := loader.once("out many", jobs, func(ctx context.Context) (any, error) { return nil, loader.door.out(ctx, jobs, "") })
	if err == nil {
		c.acknowledged(first, count)
	}
	return err == nil
}

// leased is a claim that cannot run out before safeUntil.
type leased struct {
	*claim
	safeUntil time.Duration
}

func (c *campaign) claim(worker *client, t terms) (job leased) {
	defer c.oweInGlut(worker, "claim")()
	s := worker.until(c.working, "claim", anyJob, func(ctx context.Context) (_ any, err error) {
		job.claim, err = worker.door.claim(ctx, anyJob, t)
		return job.describe(), err
	})
	job.safeUntil = s.call + t.lease
	return job
}

func (c *campaign) work(worker *client) {
	for job := c.claim(worker, terms{lease: lease}); job.claim != nil; {
		c.dawdleInGlut()
		switch choice := rand.IntN(100); {
		case choice < 2:
			c.settle(worker, pick([]string{"release", "fail"}), job, effects{})
			return
		case choice < 50 && job.library != nil:
			job = c.finishAndClaim(worker, job)
		default:
			c.finish(worker, job)
			return
		}
	}
}

func (c *campaign) settle(worker *client, op string, job leased, e effects) (_ span, accepted bool) {
	s, accepted := worker.settle(op, job.claim, e)
	if !accepted {
		c.lost(job, s)
	}
	return s, accepted
}

func (c *campaign) lost(job leased, s span) {
	if s.end < job.safeUntil {
		c.Violate(verdict.FullLease, "%s: the claim on %v was lost by %v, but its lease ran until %.6f", c.name, job.tuple, s, job.safeUntil.Seconds())
	}
}

func (c *campaign) finish(worker *client, job leased) {
	id, token := job.tuple[1].(int64), newToken()
	_, accepted := c.settle(worker, "finish", job, jobEffects(id, token))
	c.ended(id, token, accepted)
}

func (c *campaign) finishAndClaim(worker *client, job leased) (next leased) {
	id, token := job.tuple[1].(int64), newToken()
	for {
		var err error
		paid := c.oweInGlut(worker, "finish and claim")
		s := worker.until(c.working, "finish and claim", []int64{id, token}, func(ctx context.Context) (any, error) {
			var claimed *shardline.Claim
			claimed, err = job.library.FinishAndClaim(ctx, jobEffects(id, token).forLibrary())
			next.claim = fromLibrary(claimed)
			return next.describe(), err
		})
		paid()
		next.safeUntil = s.call + lease
		switch {
		case err == nil:
			c.ended(id, token, true)
		case errors.Is(err, shardline.ErrClaimLost):
			c.lost(job, s)
			c.ended(id, token, false)
		case shed(err):
			continue
		}
		return next
	}
}

// ended notes the answer to a finish, and now and then looks for its updates at once.
func (c *campaign) ended(id, token int64, accepted bool) {
	if !accepted {
		c.refused(id, token)
		return
	}
	if done, best := c.finished(id, token); oneIn(32) {
		c.workers.Go(func() { expectAtLeast(c, donePattern, done) })
		c.workers.Go(func() { expectAtLeast(c, bestPattern, best) })
	}
}

func expectAtLeast[T int64 | float64](c *campaign, p shardline.Pattern, least T) {
	reader := c.run.anyGateway(c.clients)
	var f found
	s, answered := reader.read("rdp", p, func(ctx context.Context) (any, error) { return f.matched(reader.door.match(ctx, "rdp", p, 0, "")) })
	if answered && (f.Tuple == nil || f.Tuple[1].(T) < least) {
		c.Violate(verdict.Linearizable, "%s: acknowledged finishes had made %v at least %v, but client %d read %v during %v", c.name, p, least, reader.number, f.Tuple, s)
	}
}

// finishLate is a worker that stalls until about when its claim runs out, or well past
// it. It may have renewed the claim for a few leases before.
func (c *campaign) finishLate() {
	const lease = limits.MinLease
	worker, t := pick(c.clients), pick([]terms{{lease: lease, detached: true}, {lease: lease, maxAge: lease}})
	job := c.claim(worker, t)
	if job.claim == nil {
		return
	}
	for t.detached && oneIn(2) && c.run.loading.Err() == nil {
		pause(c.run.ctx, lease/2+rand.N(lease/2))
		if s, renewed := c.settle(worker, "renew", job, effects{}); renewed {
			job.safeUntil = s.call + lease
			c.Add("claims renewed", 1)
		}
	}
	pause(c.run.ctx, lease*8/10+rand.N(lease))
	c.finish(worker, job)
}

func (c *campaign) collect() {
	collector := pick(c.library)
	collector.until(c.working, "in", anyResult, func(ctx context.Context) (any, error) {
		results, err := collector.InMany(ctx, anyResult, 1000)
		for _, t := range results {
			c.collected(t[1].(int64), t[2].(int64))
		}
		return results, err
	})
}

// awaitLastJob also checks wait: when it returns, every job's result is stored.
func (c *campaign) awaitLastJob() {
	waiter := c.clients[0]
	for before := math.MaxInt; ; {
		_, err := waiter.try(lastJobBound, "wait", anyJob, func(ctx context.Context) (any, error) { return nil, waiter.Wait(ctx, anyJob) })
		if err == nil {
			return
		}
		if c.backlog() >= before {
			c.Violate(verdict.Live, "%s: wait has not returned, and %d jobs have had no result for %v; they are %+v", c.name, before, lastJobBound, waiter.count(anyJob))
			return
		}
		before = c.backlog()
	}
}

func (c *campaign) auditTotals() {
	auditor := c.clients[0]
	auditor.drain(anyResult, func(t shardline.Tuple, _ span) { c.collected(t[1].(int64), t[2].(int64)) })
	c.audit()
	if left := auditor.count(anyJob); left != (shardline.Counts{}) {
		c.Violate(verdict.OneResult, "%s: after wait returned, jobs are %+v", c.name, left)
	}
	for language := range c.run.Workers {
		if c.Count("jobs done by "+language+" processes") == 0 {
			c.Violate(verdict.Checked, "no %s worker finished a job", language)
		}
	}
	if c.results == 0 {
		c.Violate(verdict.Checked, "%s: no job was done", c.name)
		return
	}
	if done, _ := auditor.rdp(donePattern); done == nil || done[1] != c.results {
		c.Violate(verdict.OneResult, "%s: there were %d results, but the finishes counted %v", c.name, c.results, done)
	}
	if best, _ := auditor.rdp(bestPattern); best == nil || best[1] != c.bestScore {
		c.Violate(verdict.OneResult, "%s: the best score is %v, but the finishes kept %v", c.name, c.bestScore, best)
	}
}
