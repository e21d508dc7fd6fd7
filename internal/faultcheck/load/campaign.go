package load

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/faultcheck/verdict"
	"github.com/shardline/shardline/internal/limits"
)

const (
	jobTag    = "job"
	resultTag = "result"
	// lease is short, so that the jobs of lost workers come back within a run.
	lease = 2 * time.Second
	// lastJobBound is how long the last job may take: its claim may have been left
	// with a node that was lost.
	lastJobBound = limits.LostGatewayLeases*lease + verdict.Bound
)

var (
	anyJob      = shardline.Pattern{jobTag, shardline.Int}
	anyResult   = shardline.Pattern{resultTag, shardline.Int, shardline.Int}
	donePattern = shardline.Pattern{"done", shardline.Int}
	bestPattern = shardline.Pattern{"best", shardline.Float}
	claimTerms  = []shardline.Option{shardline.WithLease(lease), shardline.WithTries(1000)}
)

func score(id int64) float64 { return float64(id * 7919 % 1_000_003) }

// effects are a job's result, one more in the count of jobs done, and its score.
func effects(id, token int64) shardline.Effects {
	return shardline.Effects{
		Outs: []shardline.Tuple{{resultTag, id, token}},
		Updates: []shardline.Update{
			shardline.Add(donePattern, 1, 1).OrCreate(shardline.Tuple{"done", 0}),
			shardline.KeepMax(bestPattern, 1, shardline.Tuple{"best", score(id)}).OrCreate(shardline.Tuple{"best", 0.0}),
		},
	}
}

func newToken() int64 { return 1 + rand.Int64N(math.MaxInt32) }

// campaign is the main job: a loader, workers that claim and finish, and a collector.
type campaign struct {
	*jobBook
	run     *Run
	clients []*client
	// working outlasts the load, until every job has its result.
	working context.Context
	workers sync.WaitGroup
}

func startCampaigns(r *Run) (audit func()) {
	var campaigns []*campaign
	for name, clients := range map[string][]*client{"campaign": r.plain, "keyed campaign": r.keyed} {
		c := &campaign{jobBook: &jobBook{Verdict: r.Verdict, name: name, jobs: map[int64]*job{}}, run: r, clients: clients}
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
	for range 8 + int(jobsPerSecond/8) {
		worker := pick(c.clients)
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

func (c *campaign) load(count int) {
	const maxBacklog = 100_000
	if c.backlog() > maxBacklog {
		return
	}
	first := c.open(count)
	jobs := make([]shardline.Tuple, count)
	for i := range jobs {
		jobs[i] = shardline.Tuple{jobTag, first + int64(i)}
	}
	loader := pick(c.clients)
	// A refused out over several shards may have stored some, so it is not repeated.
	if _, err := loader.once("out many", jobs, func(ctx context.Context) (any, error) { return nil, loader.OutMany(ctx, jobs) }); err == nil {
		c.acknowledged(first, count)
	}
}

// whileWorking is a request that is cancelled when the campaign is over.
func (c *campaign) whileWorking(by *client, op string, argument any, do request) {
	_, _ = by.try(0, op, argument, func(context.Context) (any, error) {
		answer, err := do(c.working)
		if c.working.Err() != nil && changedNothing(err) {
			return answer, nil
		}
		return answer, err
	})
}

func (c *campaign) claim(worker *client, terms ...shardline.Option) (claim *shardline.Claim) {
	c.whileWorking(worker, "claim", anyJob, func(ctx context.Context) (_ any, err error) {
		claim, err = worker.Claim(ctx, anyJob, terms...)
		return describeClaim(claim), err
	})
	return claim
}

func describeClaim(claim *shardline.Claim) any {
	if claim == nil {
		return nil
	}
	return []any{claim.Tuple, claim.Failures}
}

func (c *campaign) work(worker *client) {
	for claim := c.claim(worker, claimTerms...); claim != nil; {
		switch rand.IntN(100) {
		case 0:
			_, _ = worker.once("release", claim.Tuple, func(ctx context.Context) (any, error) { return nil, claim.Release(ctx) })
			return
		case 1:
			_, _ = worker.once("fail", claim.Tuple, func(ctx context.Context) (any, error) { return claim.Fail(ctx, "on purpose") })
			return
		default:
			claim = c.finish(worker, claim, oneIn(2))
		}
	}
}

func (c *campaign) finish(worker *client, claim *shardline.Claim, andClaim bool) (next *shardline.Claim) {
	id, token := claim.Tuple[1].(int64), newToken()
	for {
		var err error
		if andClaim {
			c.whileWorking(worker, "finish and claim", []int64{id, token}, func(ctx context.Context) (any, error) {
				next, err = claim.FinishAndClaim(ctx, effects(id, token))
				return describeClaim(next), err
			})
		} else {
			_, err = worker.once("finish", []int64{id, token}, func(ctx context.Context) (any, error) { return nil, claim.Finish(ctx, effects(id, token)) })
		}
		switch {
		case err == nil:
			c.finished(id, token)
		case errors.Is(err, shardline.ErrClaimLost):
			c.refused(id, token)
		case shed(err):
			continue
		}
		return next
	}
}

// finishLate is a worker that stalls until about when its claim runs out, or well past it.
func (c *campaign) finishLate() {
	worker := pick(c.clients)
	ending := pick([]shardline.Option{shardline.Detached(), shardline.WithMaxAge(limits.MinLease)})
	if claim := c.claim(worker, shardline.WithLease(limits.MinLease), shardline.WithTries(1000), ending); claim != nil {
		pause(c.run.ctx, limits.MinLease*9/10+rand.N(limits.MinLease))
		c.finish(worker, claim, false)
	}
}

func (c *campaign) collect() {
	collector := pick(c.clients)
	c.whileWorking(collector, "in", anyResult, func(ctx context.Context) (any, error) {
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
