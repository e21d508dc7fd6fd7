package loop

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/health"
	"github.com/shardline/shardline/internal/client/history"
	"github.com/shardline/shardline/internal/client/order"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

const (
	// censusWait bounds the count that helps to judge a failure.
	censusWait = 10 * time.Second
	// A failed job is delayed for firstBackOff before its next try, and twice as long after each further one.
	firstBackOff, longestBackOff = 200 * time.Millisecond, 2 * time.Second
	// brokenPoll is how often a worker that seems broken looks whether its other jobs have ended.
	brokenPoll = 20 * time.Millisecond
	// headlineBytes is how much of a long error's beginning is kept with its end.
	headlineBytes = 512
)

var hostName = sync.OnceValue(func() string {
	name, _ := os.Hostname() // it is only for people to read
	return name
})

// allocation names the Slurm job or the pod that the worker runs in, if there is one. Its logs go by that name.
var allocation = sync.OnceValue(func() string {
	if job := os.Getenv("SLURM_JOB_ID"); job != "" {
		return fmt.Sprintf("slurm/%.64s", job)
	}
	if os.Getenv("KUBERNETES_SERVICE_HOST") != "" {
		return "pod/" + hostName()
	}
	return ""
})

// describeFailure returns the first line of an error, where it happened, and as much of the rest as a cluster keeps.
func describeFailure(cause error) string {
	headline, rest, _ := strings.Cut(cause.Error(), "\n")
	if len(headline) > headlineBytes {
		headline, rest = headline[:headlineBytes], cause.Error()[headlineBytes:]
	}
	heading := headline + "\non host " + hostName()
	if allocation() != "" {
		heading += ", in " + allocation()
	}
	return strings.TrimSpace(heading + "\n" + string(history.Abridge([]byte(rest), limits.ErrorBytes-len(heading)-1)))
}

// withAdviceOnSize adds errcode.UsePut to an error's first line, unless the error has it.
func withAdviceOnSize(cause error) error {
	if strings.Contains(cause.Error(), errcode.UsePut) {
		return cause
	}
	headline, rest, _ := strings.Cut(cause.Error(), "\n")
	return errcode.New(errcode.TooLarge, "%s", strings.TrimSpace(headline+"; "+errcode.UsePut+"\n"+rest))
}

// wasTakenAway reports whether a failed job's claim has ended before its maximum age, as when a full disk takes it back. The job's
// own puts fail then, so its failure says nothing about this worker. The cluster takes no job back in its first second.
func (l *loop) wasTakenAway(claim *claimed.Job, run jobRun) bool {
	if maxAge := fromMillis(l.Lease.MaxAgeMillis); run.took < time.Second || maxAge > 0 && clock()-claim.Received >= maxAge {
		return false
	}
	ctx, cancel := context.WithTimeout(l.working, censusWait)
	defer cancel()
	_, err := claim.Call(ctx, &wire.Request{Op: wire.OpRenew})
	return errcode.Is(err, errcode.ClaimLost)
}

// passOver hands a failed job back at no cost.
func (l *loop) passOver(claim *claimed.Job, cause error, verdict health.Verdict) error {
	err := l.insist(l.ending, func() error {
		_, err := claim.Call(l.ending, &wire.Request{Op: wire.OpRelease, Streak: verdict.Streak, DelayMillis: delayMillis(l.delay(verdict.Delay))})
		return err
	})
	if errors.Is(cause, errTooOld) && claimIsGone(err) { // Its shard has counted a try.
		l.health.Charged(health.Try{Job: HashJob(claim.Tuple), Failures: claim.Failures + 1})
	}
	return l.ended(claim, JobReleased, cause, err)
}

// backOff returns how long a failed job is delayed, since it will then be the next to be served.
func (l *loop) backOff(claim *claimed.Job) time.Duration {
	if l.isLastTry(claim) {
		return 0
	}
	return min(firstBackOff<<min(claim.Failures, 8), longestBackOff)
}

// delay keeps the loop from being idle while a failed job is delayed, and returns that delay.
func (l *loop) delay(delay time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.backOffEnd = max(l.backOffEnd, clock()+delay)
	return delay
}

func delayMillis(delay time.Duration) uint64 {
	return uint64((delay + time.Millisecond - 1).Milliseconds())
}

func (l *loop) isLastTry(claim *claimed.Job) bool {
	return claim.Failures+1 >= int(cmp.Or(l.Lease.Tries, limits.DefaultTries))
}

// noteFailure keeps a failure's cause for the loop's error, and describes the failure for its record.
func (l *loop) noteFailure(claim *claimed.Job, run jobRun, cause error) health.Failure {
	l.lastFailure.Store(&cause)
	return health.Failure{
		Job:     HashJob(claim.Tuple),
		New:     claim.Failures == 0,
		LastTry: l.isLastTry(claim),
		Urgent:  claim.Priority > 0,
		Mark:    health.Mark{Streak: claim.Streak, At: clock() - l.markAge(claim)},
		Started: run.started,
		Took:    run.took,
	}
}

// markAge returns the time since the job was last passed over.
func (l *loop) markAge(claim *claimed.Job) time.Duration {
	return l.space.Session.ClusterClock() - time.Duration(claim.PassedOver)*time.Millisecond
}

// census counts the campaign's jobs, or returns nil.
func (l *loop) census() *health.Census { return l.censusWith(l.health.NeedsOldestRun) }

func (l *loop) censusWith(needsOldestRun func(*health.Census) bool) *health.Census {
	ctx, cancel := context.WithTimeout(l.working, censusWait)
	defer cancel()
	l.drain(ctx)
	own := l.hold(0)
	counts, err := l.space.Call(ctx, &wire.Request{Op: wire.OpCount, Pattern: l.jobs.Encoded})
	if err != nil {
		return nil
	}
	c := &health.Census{Waiting: int64(counts.Count), Claimed: int64(counts.Claimed), Parked: int64(counts.Parked), At: time.Now()}
	c.Own, c.Delayed = max(own, l.hold(0))+int64(counts.Delayed), int64(counts.Delayed)
	if needsOldestRun(c) {
		if c.OldestRun, err = l.oldestRun(ctx); err != nil {
			return nil
		}
	}
	c.OthersWait = c.Waiting == 0 && c.Claimed <= c.Own && l.otherWaiters(ctx) > 0
	l.health.ExcuseRemoved(c, func() *health.Removals { return l.removals(ctx) })
	return c
}

// oldestRun returns for how long a connected worker has held one of the loop's jobs, at most. A long run spares failed jobs
// their tries, so a worker that could be at a silent node counts as connected. Otherwise that node's trouble would cost them.
func (l *loop) oldestRun(ctx context.Context) (oldest time.Duration, _ error) {
	call := func(r *wire.Request) (wire.Reply, error) { return l.space.callAtOnce(ctx, r) }
	for claim, err := range order.LiveClaims(call, wire.Request{Pattern: l.jobs.Encoded}) {
		if err != nil {
			return 0, err
		}
		oldest = max(oldest, fromMillis(claim.AgeMillis))
	}
	return oldest, nil
}

// removals asks how many jobs have left the loop's bags without being finished, or returns nil.
func (l *loop) removals(ctx context.Context) *health.Removals {
	bags, space, err := l.space.listBags(ctx)
	if err != nil {
		return nil
	}
	removals := &health.Removals{Space: space}
	for _, bag := range bags.Bags {
		if bag.Space == space && tuple.Overlap(tuple.Fields(bag.Pattern, nil), l.jobs.Fields) {
			removals.Jobs += int64(bag.Removed + bag.Dropped)
		}
	}
	return removals
}

// otherWaiters counts the claims that are blocked on the loop's pattern, but for its own.
func (l *loop) otherWaiters(ctx context.Context) uint64 {
	own := l.blocked.Load()
	bags, space, _ := l.space.listBags(ctx) // without an answer, nobody is known to wait
	var waiters uint64
	for _, blocked := range bags.Blocked {
		if blocked.Space == space && bytes.Equal(blocked.Pattern, l.jobs.Encoded) {
			waiters += blocked.Waiters
		}
	}
	return waiters - min(waiters, uint64(max(own, l.blocked.Load())))
}

// obey slows a slot down, or returns the error that stops the loop. The slot holds no claim.
func (l *loop) obey(verdict health.Verdict) error {
	if !l.health.Broken() {
		pace.Sleep(l.claiming, verdict.Pause)
		return nil
	}
	// A job that is still running may yet show that the worker is healthy. Those of its other spaces cannot, and go on.
	for l.health.Broken() && (l.running.Load() > 0 || l.room.isInUse()) {
		if !pace.Sleep(l.working, brokenPoll) {
			return nil
		}
	}
	if l.drain(l.working); !l.health.Broken() || l.working.Err() != nil {
		return nil
	}
	err := l.brokenError()
	l.stopClaiming(err) // before the other slots can start a job
	return err
}

// checkRecord returns an error if others have finished the jobs that failed here.
func (l *loop) checkRecord() error {
	if l.health.Disproved(0, 0) {
		if c := l.census(); c != nil && l.health.Disproved(c.Waiting+c.Claimed, c.Parked) {
			return l.brokenError()
		}
	}
	return nil
}

func (l *loop) brokenError() error {
	// The cause is kept as text, because its code would say something false about the loop.
	return fmt.Errorf("%w: it failed %d jobs in a row, and has left them for other workers. The last failure: %s",
		ErrWorkerBroken, l.health.Streak(), (*l.lastFailure.Load()).Error())
}
