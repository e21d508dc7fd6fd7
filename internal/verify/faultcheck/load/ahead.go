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
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// A job of this workload names one of a few settings, and the version that it had when the job was written.
var (
	anyBatchJob    = shardline.Pattern{jobTag, shardline.Int, shardline.Int, shardline.Int}
	anyBatchResult = shardline.Pattern{resultTag, shardline.Int, shardline.Int, shardline.Bool}
	withSetting    = shardline.WithReads(shardline.Pattern{settingTag, shardline.Field(2), shardline.Int})
)

const (
	settingTag = "setting"
	settings   = 3
	// burstJobs is enough for a loop to get some ahead, also on one shard of a keyed space.
	burstJobs = 300
)

// aheadCampaign is a campaign whose workers hold many claims at once: loops that work ahead, and
// callers of FinishMany. Their claims bring settings that keep changing.
type aheadCampaign struct {
	*jobBook
	run     *Run
	clients []*client
	// working outlasts the load, until every job has its result.
	working  context.Context
	workers  sync.WaitGroup
	versions [settings]atomic.Int64 // as acknowledged
	loops    atomic.Int64
}

func startAhead(r *Run) (audit func()) {
	var all []*aheadCampaign
	for name, clients := range map[string][]*client{"working ahead": r.plain, "working ahead with keys": r.keyed} {
		b := &aheadCampaign{jobBook: &jobBook{Verdict: r.Verdict, name: name, jobs: map[int64]*job{}}, run: r, clients: clients}
		b.start()
		all = append(all, b)
	}
	return func() {
		for _, b := range all {
			b.clients[0].drain(anyBatchResult, func(t shardline.Tuple, _ span) { b.collected(t.Int(1), t.Int(2)) })
			b.audit()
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
	for _, step := range []func(){b.runLoop, b.runLoop, b.runLoop, b.finishMany, b.collect} {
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

func (b *aheadCampaign) loadBurst() {
	if b.backlog() > maxBacklog {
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
	if b.Add("reads that came with claims", 1); read == nil || read.Int(1) != job.Int(2) || read.Int(2) < max(least, job.Int(3)) {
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
	var least [settings]int64
	for key := range least {
		least[key] = b.versions[key].Load()
	}
	worker.until(b.working, "claim many", anyBatchJob, func(ctx context.Context) (_ any, err error) {
		claims, err = worker.ClaimMany(ctx, anyBatchJob, 2+rand.IntN(8), withSetting, shardline.WithLease(lease), shardline.WithTries(claimTries))
		return len(claims), err
	})
	for _, claim := range claims {
		b.checkRead(claim, least[claim.Tuple.Int(2)])
	}
	if len(claims) > 1 && oneIn(3) {
		rand.Shuffle(len(claims), func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })
		worker.settle("release", fromLibrary(claims[1]), effects{})
		if b.finishTogether(worker, claims) {
			b.Violate(verdict.OneResult, "%s: claims were finished together, although %v had been released", b.name, claims[1].Tuple)
		}
		claims = append(claims[:1], claims[2:]...)
	}
	if len(claims) > 0 && !b.finishTogether(worker, claims) {
		for _, claim := range claims {
			worker.settle("release", fromLibrary(claim), effects{})
		}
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
			b.ended(claim.Tuple, token, err == nil)
		}
		b.Add("finishes of many claims", 1)
		return err == nil
	}
}

func (b *aheadCampaign) ended(job shardline.Tuple, token int64, accepted bool) {
	if accepted {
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

// aheadLoop is one call of Work, with one slot. Each finish adds one to the loop's tally.
type aheadLoop struct {
	*aheadCampaign
	worker *client
	tally  shardline.Pattern
	// results is reused from job to job, as a handler may.
	results shardline.Batch

	mu sync.Mutex
	// runs is in the order of their start, and byJob finds one by the memory of its tuple.
	runs  []*jobRun
	byJob map[*any]*jobRun
}

type jobRun struct {
	token    int64
	finished bool
	// tally is what the handler read, or -1.
	tally int64
}

// runLoop works for a few seconds, and is then stopped with whatever it holds.
func (b *aheadCampaign) runLoop() {
	l := &aheadLoop{aheadCampaign: b, worker: pick(b.clients), tally: shardline.Pattern{"tally", b.loops.Add(1), shardline.Int}, byJob: map[*any]*jobRun{}}
	ctx, stop := context.WithTimeout(b.working, time.Second+rand.N(4*time.Second))
	defer stop()
	err := l.worker.Work(ctx, anyBatchJob, l.handle, withSetting, shardline.WithLease(lease), shardline.WithTries(claimTries), shardline.WithObserver(l.observe))
	switch {
	case b.run.ctx.Err() != nil:
	case err == nil:
		l.checkTally()
	case changedNothing(err) || unknown(err):
		b.Add("loops stopped while they could not end their claims", 1)
	default:
		b.Violate(verdict.NoFailure, "%s: a loop ended with: %v", b.name, err)
	}
}

func (l *aheadLoop) handle(ctx context.Context, job shardline.Tuple) (shardline.Effects, error) {
	l.checkRead(shardline.ClaimOf(ctx), 0)
	run := &jobRun{token: newToken(), tally: -1}
	l.mu.Lock()
	l.runs, l.byJob[&job[0]] = append(l.runs, run), run
	l.mu.Unlock()
	count := shardline.Add(l.tally, 2, 1).OrCreate(shardline.Tuple{l.tally[0], l.tally[1], 0})
	switch choice := rand.IntN(1000); {
	case choice < 3:
		pause(ctx, rand.N(time.Second)) // the jobs behind it go back
	case choice < 8:
		return shardline.Effects{}, errors.New("a failure on purpose")
	case choice < 13:
		count = shardline.Add(l.tally, 2, 1) // a node refuses it, in the middle of a batch
	case choice < 50:
		if seen, found, err := l.worker.Rdp(ctx, l.tally); found {
			run.tally = seen.Int(2)
		} else if err == nil {
			run.tally = 0
		}
	}
	l.results.Reset()
	l.results.Text(resultTag).Int(job.Int(1)).Int(run.token).Bool(true).End()
	return shardline.Effects{Batch: &l.results, Updates: []shardline.Update{count}}, nil
}

func (l *aheadLoop) observe(report shardline.JobReport) {
	l.mu.Lock()
	defer l.mu.Unlock()
	run := l.byJob[&report.Job[0]]
	if run == nil || report.Outcome == shardline.JobHeldUp {
		return
	}
	if run.finished = report.Outcome == shardline.JobFinished; run.finished {
		l.Add("jobs done by loops that work ahead", 1)
	}
	l.ended(report.Job, run.token, run.finished)
}

// checkTally follows a loop that ended well. Each handler saw every earlier finish, and all are stored by now.
func (l *aheadLoop) checkTally() {
	var finished, stored int64
	for i, run := range l.runs {
		if run.tally >= 0 && run.tally != finished {
			l.Violate(verdict.Linearizable, "%s: run %d of a loop read %v as %d, after %d finishes", l.name, i, l.tally, run.tally, finished)
		}
		if run.finished {
			finished++
		}
	}
	if tally, _ := pick(l.clients).inp(l.tally); tally != nil {
		stored = tally.Int(2)
	}
	if stored != finished {
		l.Violate(verdict.OneResult, "%s: a loop reported %d finishes and returned, but %v is %d", l.name, finished, l.tally, stored)
	}
}
