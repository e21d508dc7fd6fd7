package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// copiedBag is worked on in rounds by loops with second copies. A round is a group of jobs, (name, round, number), of which one
// hangs in its first run, and nobody takes that back. Its first copy may fail, hang or be slow. Every run saves, and puts a value.
type copiedBag struct {
	*Run
	name  string
	owner *client

	mu    sync.Mutex
	round int64
	jobs  []*copiedJob
}

type copiedJob struct {
	// firstClaim is the ID of its first run's, and values are the references that all its runs have put.
	firstClaim string
	values     []string
	runs       int
	// excuses counts the failures that may have been a holder's.
	excuses   int
	confirmed int
}

const (
	copiedJobs, copyingWorkers = 6, 3
	// copyGrace is how long a round may last. A fault makes some jobs seem long, and so delays the copies of later ones.
	copyGrace = 2 * time.Minute
)

func startSecondCopies(r *Run) (audit func()) {
	owner, drop := r.ownSpace("copies", map[string]int{"keyed": 2})
	owner.insist("set bag", "wide", func(ctx context.Context) (any, error) {
		return owner.SetBag(ctx, shardline.Pattern{"wide", shardline.Int, shardline.Int}, shardline.BagSettings{Width: shardline.Wide})
	})
	working, stop := context.WithCancel(r.ctx)
	var workers sync.WaitGroup
	for _, name := range []string{"narrow", "wide", "keyed"} {
		b := &copiedBag{Run: r, name: name, owner: owner}
		for _, i := range rand.Perm(len(r.plain))[:min(copyingWorkers, len(r.plain))] {
			workers.Go(func() { b.work(working, r.plain[i].in(owner.space)) })
		}
		r.repeat(1, b.playRound)
	}
	return func() {
		stop()
		workers.Wait()
		drop()
	}
}

func (b *copiedBag) anyJob() shardline.Pattern {
	return shardline.Pattern{b.name, shardline.Int, shardline.Int}
}

func (b *copiedBag) work(ctx context.Context, c *client) {
	handle := func(ctx context.Context, job shardline.Tuple) (shardline.Effects, error) {
		return b.handle(ctx, c, job)
	}
	err := c.Work(ctx, b.anyJob(), handle, shardline.WithSecondCopies(), shardline.WithSlots(3), shardline.WithLease(lease), shardline.WithTries(claimTries),
		shardline.WithObserver(func(report shardline.JobReport) { b.observe(c, report) }))
	if ctx.Err() == nil {
		b.Violate(verdict.NoFailure, "second copies %s: a loop ended with: %v", b.name, err)
	}
}

// withJob calls f with the lock, and reports false if the job's round is over.
func (b *copiedBag) withJob(job shardline.Tuple, f func(*copiedJob)) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if job.Int(1) == b.round {
		f(b.jobs[job.Int(2)])
	}
	return job.Int(1) == b.round
}

var errOnPurpose = errors.New("a copy fails on purpose")

func (b *copiedBag) handle(ctx context.Context, c *client, job shardline.Tuple) (none shardline.Effects, _ error) {
	claim, run := shardline.ClaimOf(ctx), 0
	b.withJob(job, func(j *copiedJob) {
		if j.runs++; j.runs == 1 {
			j.firstClaim = claim.ID()
		}
		run = j.runs
	})
	state, err := claim.Saved(ctx)
	var ref string
	if err == nil {
		ref, err = claim.Put(ctx, strings.NewReader("pose"))
	}
	if err != nil {
		b.withJob(job, func(j *copiedJob) { j.excuses++ })
		return none, err
	}
	b.withJob(job, func(j *copiedJob) { j.values = append(j.values, ref) })
	progress, _ := strconv.Atoi(string(state)) // A job without a save is at 0.
	advance := func(steps int, each time.Duration) {
		for ; steps > 0 && ctx.Err() == nil; steps-- {
			pause(ctx, each)
			progress++
			b.save(ctx, job, progress)
		}
	}
	switch isSick := job.Int(2) == 0 && job.Int(1) > 1; { // The first round shows how long jobs take.
	case isSick && run == 1 && oneIn(2):
		advance(1000, 200*time.Millisecond)
	case isSick && (run == 1 || run == 2 && oneIn(4)):
		advance(rand.IntN(3), 0)
		<-ctx.Done()
	case isSick && run == 2 && oneIn(2):
		advance(rand.IntN(2)*10, 0)
		b.withJob(job, func(j *copiedJob) { j.excuses++ })
		return none, errOnPurpose
	case isSick:
		advance(2, 0)
	}
	if counts, err := c.Count(ctx, shardline.Pattern(job)); err == nil && counts.Waiting+counts.Claimed+counts.Parked > 1 && b.name != "wide" {
		b.Violate(verdict.Linearizable, "second copies %s: %v was counted as %+v", b.name, job, counts)
	}
	return shardline.Effects{Outs: []shardline.Tuple{{"result", b.name, job[1], job[2], claim.Failures, ref}}}, ctx.Err()
}

// save checks that a confirmed save is not behind one that was confirmed before it began.
func (b *copiedBag) save(ctx context.Context, job shardline.Tuple, progress int) {
	var before int
	b.withJob(job, func(j *copiedJob) { before = j.confirmed })
	if shardline.ClaimOf(ctx).SaveAndWait(ctx, []byte(strconv.Itoa(progress))) != nil {
		return
	}
	if b.withJob(job, func(j *copiedJob) { j.confirmed = max(j.confirmed, progress) }) && progress < before {
		b.Violate(verdict.Durable, "second copies %s: the save of %v went back from %d to %d", b.name, job, before, progress)
	}
}

// observe takes back the excuse of a failure that the job's first run has outlasted, since that was a copy's.
func (b *copiedBag) observe(c *client, report shardline.JobReport) {
	var first string
	switch {
	case report.Outcome == shardline.JobFinished && report.IsSecondCopy:
		b.Add("jobs finished by a second copy", 1)
	case report.Outcome == shardline.JobFailed && errors.Is(report.Err, errOnPurpose) && b.withJob(report.Job, func(j *copiedJob) { first = j.firstClaim }):
		if holder, err := c.ResumeClaim(first); err == nil && holder.Renew(b.ctx) == nil {
			b.withJob(report.Job, func(j *copiedJob) { j.excuses-- })
			b.Add("second copies failed beside their holders", 1)
		}
	}
}

func (b *copiedBag) playRound() {
	b.mu.Lock()
	b.round, b.jobs = b.round+1, nil
	round, c := b.round, b.owner
	group := shardline.Group{Then: shardline.Tuple{"last", b.name, round}}
	for number := range copiedJobs {
		b.jobs, group.Members = append(b.jobs, new(copiedJob)), append(group.Members, shardline.Tuple{b.name, round, number})
	}
	b.mu.Unlock()
	c.insist("out group", group.Then, func(ctx context.Context) (any, error) { return nil, c.OutGroup(ctx, group) })
	c.insistAfter(copyGrace, "in", group.Then, func(ctx context.Context) (any, error) { return c.In(ctx, shardline.Pattern(group.Then)) })

	var finished []int64
	c.drain(shardline.Pattern{"result", b.name, shardline.Int, shardline.Int, shardline.Int, shardline.String}, func(result shardline.Tuple, _ span) {
		var job copiedJob
		if !b.withJob(result[1:], func(j *copiedJob) { job = *j }) {
			b.Violate(verdict.OneResult, "second copies %s: %v came after its round", b.name, result)
			return
		}
		if finished = append(finished, result.Int(3)); int(result.Int(4)) > job.excuses {
			b.Violate(verdict.FairTries, "second copies %s: %v was charged %d tries, and its holders can have failed %d", b.name, result, result.Int(4), job.excuses)
		}
		b.checkValues(result, job.values)
	})
	if slices.Sort(finished); len(finished) != copiedJobs || len(slices.Compact(finished)) != copiedJobs {
		b.Violate(verdict.OneResult, "second copies %s: round %d ended with results for the jobs %v", b.name, round, finished)
	}
	b.Add("rounds with second copies", 1)
}

// checkValues deletes a job's values. The winner's must be stored, and those of runs that never saved must be gone.
func (b *copiedBag) checkValues(result shardline.Tuple, refs []string) {
	c := b.owner
	for _, ref := range refs {
		var existed bool
		c.insist("delete value", ref, func(ctx context.Context) (_ any, err error) {
			existed, err = c.DeleteValue(ctx, ref)
			return existed, err
		})
		if ref == result.Text(5) && !existed {
			b.Violate(verdict.Durable, "second copies %s: the value of %v is gone", b.name, result)
		} else if ref != result.Text(5) && existed && result.Int(3) != 0 {
			b.Violate(verdict.NoLeftovers, "second copies %s: a run that lost to %v has left its value", b.name, result)
		}
	}
}
