package load

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// A job of this workload names one of a few settings, and the version that it had when the job was written.
var (
	anyBatchJob    = shardline.Pattern{jobTag, shardline.Int, shardline.Int, shardline.Int}
	anyBatchResult = shardline.Pattern{resultTag, shardline.Int, shardline.Int, shardline.Bool}
	jobsSetting    = shardline.Pattern{settingTag, shardline.Field(2), shardline.Int}
	withSetting    = shardline.WithReads(jobsSetting)
)

const (
	settingTag = "setting"
	settings   = 3
	// burstJobs is enough for a loop to get some ahead, also on one shard of a keyed space.
	burstJobs = 300
	// mostWaiting keeps the final audit short, since these workers stall and fail on purpose.
	mostWaiting = 30 * burstJobs
)

// aheadCampaign is a campaign whose finishes travel together: those of loops that work ahead (loops.go), of
// callers of FinishMany, and of chains (chains.go). Their claims bring settings that keep changing.
type aheadCampaign struct {
	*jobBook
	run     *Run
	clients []*client
	// working outlasts the load, until every job has its result.
	working  context.Context
	workers  sync.WaitGroup
	versions [settings]atomic.Int64 // as acknowledged
	loops    atomic.Int64
	tries    tryBook
}

func startAhead(r *Run) (audit func()) {
	var all []*aheadCampaign
	for name, clients := range map[string][]*client{"working ahead": r.plain, "working ahead with keys": r.keyed} {
		b := &aheadCampaign{jobBook: &jobBook{Verdict: r.Verdict, name: name, jobs: map[int64]*job{}}, run: r, clients: clients}
		b.tries.unexplained = map[int64]int{}
		b.start()
		all = append(all, b)
	}
	return func() {
		for _, b := range all {
			b.clients[0].drain(anyBatchResult, func(t shardline.Tuple, _ span) { b.collected(t.Int(1), t.Int(2)) })
			b.audit()
			b.tries.audit(b.Verdict, b.name)
			if b.results == 0 {
				b.Violate(verdict.Checked, "%s: no job was done", b.name)
			}
		}
	}
}

func (b *aheadCampaign) start() {
	r := b.run
	var stopWorking func()
	b.working, stopWorking = context.WithCancel(r.ctx)
	for key := range settings {
		b.clients[0].out(shardline.Tuple{settingTag, key, 0})
	}
	r.repeat(20, func() { b.changeSetting(rand.IntN(settings)) })
	steps := []func(){b.runLoop, b.runLoop, b.runLoop, b.runMachine, b.finishMany, b.collect}
	for number := range chains {
		steps = append(steps, b.newChain(number).work)
	}
	for _, step := range steps {
		b.workers.Go(func() { paced(b.working, 50, step) })
	}
	r.running.Go(func() {
		defer b.workers.Wait()
		defer stopWorking()
		b.loadBurst()
		paced(r.loading, r.JobsPerSecond/4/burstJobs, b.loadBurst)
		b.awaitLastJob()
	})
}

func (b *aheadCampaign) changeSetting(key int) {
	now, _, _ := pick(b.clients).update(update{kind: add, pattern: shardline.Pattern{settingTag, key, shardline.Int}, field: 2, delta: 1})
	for known := &b.versions[key]; ; {
		if old := known.Load(); old >= now.Int(2) || known.CompareAndSwap(old, now.Int(2)) {
			return
		}
	}
}

func (b *aheadCampaign) knownVersions() (least [settings]int64) {
	for key := range least {
		least[key] = b.versions[key].Load()
	}
	return least
}

func (b *aheadCampaign) loadBurst() {
	if b.backlog() > mostWaiting {
		return
	}
	b.changeSetting(rand.IntN(settings))
	first, jobs := b.open(burstJobs), make([]shardline.Tuple, burstJobs)
	for i := range jobs {
		key := rand.IntN(settings)
		jobs[i] = shardline.Tuple{jobTag, first + int64(i), key, b.versions[key].Load()}
	}
	loader := pick(b.clients)
	if _, err := loader.once("out many", jobs[0], func(ctx context.Context) (any, error) { return nil, loader.OutMany(ctx, jobs) }); err == nil {
		b.acknowledged(first, burstJobs)
	}
}

// checkRead judges the setting that came with a claim. It had at least this version before the claim.
func (b *aheadCampaign) checkRead(claim *shardline.Claim, least int64) {
	job, read := claim.Tuple, claim.Reads[0]
	b.Add("reads that came with claims", 1)
	if read == nil || read.Int(1) != job.Int(2) || read.Int(2) < max(least, job.Int(3)) {
		b.Violate(verdict.Linearizable, "%s: %v came with the read %v, but the version was at least %d", b.name, job, read, max(least, job.Int(3)))
	}
}

func batchResult(job shardline.Tuple, token int64) shardline.Tuple {
	return shardline.Tuple{resultTag, job.Int(1), token, true}
}

// finishMany claims several jobs and finishes them together. It may first release one, which must stop the rest.
func (b *aheadCampaign) finishMany() {
	worker := pick(b.clients)
	var claims []*shardline.Claim
	least := b.knownVersions()
	worker.until(b.working, "claim many", anyBatchJob, func(ctx context.Context) (_ any, err error) {
		claims, err = worker.ClaimMany(ctx, anyBatchJob, 2+rand.IntN(8), withSetting, shardline.WithLease(lease), shardline.WithTries(claimTries))
		return len(claims), err
	})
	for _, claim := range claims {
		b.checkRead(claim, least[claim.Tuple.Int(2)])
	}
	if len(claims) > 1 && oneIn(3) {
		rand.Shuffle(len(claims), func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })
		b.release(worker, claims[1])
		if b.finishTogether(worker, claims) {
			b.Violate(verdict.OneResult, "%s: claims were finished together, although %v had been released", b.name, claims[1].Tuple)
		}
		claims = append(claims[:1], claims[2:]...)
	}
	if len(claims) > 0 && !b.finishTogether(worker, claims) {
		for _, claim := range claims {
			b.release(worker, claim)
		}
	}
}

func (b *aheadCampaign) release(worker *client, claim *shardline.Claim) {
	if _, accepted := worker.settle("release", fromLibrary(claim), effects{}); !accepted {
		b.tries.excuse(claim.Tuple)
	}
}

func (b *aheadCampaign) finishTogether(worker *client, claims []*shardline.Claim) (accepted bool) {
	token, results := newToken(), shardline.Effects{}
	for _, claim := range claims {
		results.Outs = append(results.Outs, batchResult(claim.Tuple, token))
	}
	for {
		_, err := worker.once("finish many", results.Outs, func(ctx context.Context) (any, error) { return nil, worker.FinishMany(ctx, claims, results) })
		if err != nil && !errors.Is(err, shardline.ErrClaimLost) {
			continue
		}
		for _, claim := range claims {
			b.ended(claim.Tuple, claim.Failures, token, err == nil)
		}
		b.Add("finishes of many claims", 1)
		return err == nil
	}
}

func (b *aheadCampaign) ended(job shardline.Tuple, failures int, token int64, accepted bool) {
	if accepted {
		b.tries.finished(job, failures)
		b.finished(job.Int(1), token)
	} else {
		b.refused(job.Int(1), token)
	}
}

func (b *aheadCampaign) collect() {
	collector := pick(b.clients)
	collector.until(b.working, "in", anyBatchResult, func(ctx context.Context) (any, error) {
		results, err := collector.InMany(ctx, anyBatchResult, 1000)
		for _, t := range results {
			b.collected(t.Int(1), t.Int(2))
		}
		return len(results), err
	})
}

// awaitLastJob fails if a loop keeps a claim for good, as it could since its connection lives on.
func (b *aheadCampaign) awaitLastJob() {
	waiter := b.clients[0]
	for before := math.MaxInt; ; before = b.backlog() {
		if _, err := waiter.try(lastJobBound, "wait", anyBatchJob, func(ctx context.Context) (any, error) { return nil, waiter.Wait(ctx, anyBatchJob) }); err == nil {
			return
		}
		if b.backlog() >= before {
			b.Violate(verdict.Live, "%s: %d jobs have had no result for %v; they are %+v", b.name, before, lastJobBound, waiter.count(anyBatchJob))
			return
		}
	}
}
