package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// A finish that is meant to be refused has refusedScore, which beats that of any other.
const refusedScore = 1 << 40

// aheadLoop is one call of Work. Each finish adds one to the loop's tally, and offers a score to its best.
type aheadLoop struct {
	*aheadCampaign
	worker      *client
	tally, best shardline.Pattern
	// results has a batch for each slot, which is reused from job to job, as a handler may.
	results []shardline.Batch
	// longest is the most that an ordinary job takes.
	longest time.Duration

	mu sync.Mutex
	// runs is in the order of their start, and byJob finds one by the memory of its tuple.
	runs  []*jobRun
	byJob map[*any]*jobRun
}

type jobRun struct {
	token, score int64
	finished     bool
	// released is set if the claim was ended behind the loop's back.
	released bool
	// seen is what the handler read, or nil.
	seen *totals
}

// totals are a loop's tally and best score.
type totals struct{ tally, best int64 }

func (b *aheadCampaign) runLoop() { b.runSlots(1, 0) }

// runMachine has jobs that may be long enough for its finishes to gather, and to linger at their node.
func (b *aheadCampaign) runMachine() {
	b.runSlots(pick([]int{8, 48}), pick([]time.Duration{0, 50 * time.Millisecond, 1500 * time.Millisecond}))
}

// runSlots works for a few seconds, and is then stopped with whatever it holds. Its running jobs may get a grace.
func (b *aheadCampaign) runSlots(slots int, longest time.Duration) {
	number := b.loops.Add(1)
	l := &aheadLoop{
		aheadCampaign: b, worker: pick(b.clients), byJob: map[*any]*jobRun{}, results: make([]shardline.Batch, slots), longest: longest,
		tally: shardline.Pattern{"tally", number, shardline.Int}, best: shardline.Pattern{fmt.Sprint("best-", number), shardline.Int},
	}
	ctx, stop := context.WithTimeout(b.working, time.Second+rand.N(4*time.Second))
	defer stop()
	err := l.worker.Work(ctx, anyBatchJob, l.handle, withSetting, shardline.WithGrace(pick([]time.Duration{0, 0, 30 * time.Millisecond, time.Second})),
		shardline.WithSlots(slots), shardline.WithLease(lease), shardline.WithTries(claimTries), shardline.WithObserver(l.observe))
	switch {
	case b.run.ctx.Err() != nil:
	case err == nil:
		l.checkTotals()
	case changedNothing(err) || unknown(err):
		b.Add("loops stopped while they could not end their claims", 1)
	default:
		b.Violate(verdict.NoFailure, "%s: a loop ended with: %v", b.name, err)
	}
}

func (l *aheadLoop) handle(ctx context.Context, job shardline.Tuple) (shardline.Effects, error) {
	l.checkRead(shardline.ClaimOf(ctx), 0)
	run := &jobRun{token: newToken(), score: 1 + rand.Int64N(refusedScore-1)}
	l.mu.Lock()
	l.runs, l.byJob[&job[0]] = append(l.runs, run), run
	l.mu.Unlock()
	count := shardline.Add(l.tally, 2, 1).OrCreate(shardline.Tuple{l.tally[0], l.tally[1], 0})
	switch choice := rand.IntN(1000); {
	case choice < 3:
		pause(ctx, rand.N(time.Second)) // the jobs behind it go back
	case choice < 8:
		l.tries.excuse(job)
		return shardline.Effects{}, errors.New("a failure on purpose")
	case choice < 11:
		l.tries.excuse(job)
		count, run.score = shardline.Add(l.tally, 2, 1), refusedScore // a gateway refuses it, in the middle of a batch
	case choice < 14:
		run.released = l.releaseBehindItsBack(ctx)
		if run.released {
			run.score = refusedScore // the shard refuses it, and must cut its effects out of the batch's
		}
	case choice < 50 && len(l.results) == 1: // other slots' finishes have no order
		run.seen = l.readTotals(ctx)
	case l.longest > 0:
		pause(ctx, rand.N(l.longest))
	}
	results := &l.results[shardline.SlotOf(ctx)]
	results.Reset()
	results.Text(resultTag).Int(job.Int(1)).Int(run.token).Bool(true).End()
	offer := shardline.KeepMax(l.best, 1, shardline.Tuple{l.best[0], run.score}).OrCreate(shardline.Tuple{l.best[0], 0})
	return shardline.Effects{Batch: results, Updates: []shardline.Update{count, offer}}, nil
}

func (l *aheadLoop) releaseBehindItsBack(ctx context.Context) (released bool) {
	claim, err := l.worker.ResumeClaim(shardline.ClaimOf(ctx).ID())
	return err == nil && claim.Release(ctx) == nil
}

// readTotals returns nil if the loop is stopped meanwhile.
func (l *aheadLoop) readTotals(ctx context.Context) *totals {
	best, _, bestErr := l.worker.Rdp(ctx, l.best)
	tally, _, tallyErr := l.worker.Rdp(ctx, l.tally)
	if bestErr != nil || tallyErr != nil {
		return nil
	}
	return &totals{lastInt(tally), lastInt(best)}
}

// lastInt is 0 for no tuple.
func lastInt(t shardline.Tuple) int64 {
	if t == nil {
		return 0
	}
	return t.Int(len(t) - 1)
}

func (l *aheadLoop) observe(report shardline.JobReport) {
	l.mu.Lock()
	defer l.mu.Unlock()
	run := l.byJob[&report.Job[0]]
	if report.Outcome == shardline.JobLost && (run == nil || !run.released) {
		l.tries.excuse(report.Job) // it may have been a suspect, which is not shared
	}
	if run == nil || report.Outcome == shardline.JobHeldUp {
		return
	}
	run.finished = report.Outcome == shardline.JobFinished
	if run.finished {
		l.Add("jobs done by loops that work ahead", 1)
	}
	if run.finished && run.score == refusedScore {
		l.Violate(verdict.OneResult, "%s: a loop reported %v as finished, but that had to be refused", l.name, report.Job)
	}
	l.ended(report.Job, report.Failures, run.token, run.finished)
}

// checkTotals follows a loop that ended well. Each handler saw every earlier finish, and all are stored by now.
func (l *aheadLoop) checkTotals() {
	var due totals
	for i, run := range l.runs {
		if run.seen != nil && *run.seen != due {
			l.Violate(verdict.Linearizable, "%s: run %d of the loop with %v read %+v, after finishes that made %+v", l.name, i, l.tally, *run.seen, due)
		}
		if run.finished {
			due = totals{due.tally + 1, max(due.best, run.score)}
		}
	}
	tally, _ := pick(l.clients).inp(l.tally)
	best, _ := pick(l.clients).inp(l.best)
	if stored := (totals{lastInt(tally), lastInt(best)}); stored != due {
		l.Violate(verdict.OneResult, "%s: the loop with %v reported finishes that make %+v and returned, but %+v is stored", l.name, l.tally, due, stored)
	}
}
