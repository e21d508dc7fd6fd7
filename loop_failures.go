package shardline

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/client/health"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/sys/pace"
)

const (
	// censusWait bounds the count that helps to judge a failure.
	censusWait = 10 * time.Second
	// A failed job rests for firstRest before its next try, and twice as long after each further one.
	firstRest, longestRest = 200 * time.Millisecond, 2 * time.Second
	// mostResting is how many failed jobs may rest at once. The slots wait for more.
	mostResting = 1024
	// headlineBytes is how much of a long error's beginning is kept with its end.
	headlineBytes = 512
)

var hostName = sync.OnceValue(func() string {
	name, _ := os.Hostname() // it is only for people to read
	return name
})

// describeFailure returns the first line of an error, the host, and as much of the error's end as a cluster keeps.
func describeFailure(cause error) string {
	headline, rest, _ := strings.Cut(cause.Error(), "\n")
	if len(headline) > headlineBytes {
		headline, rest = headline[:headlineBytes], cause.Error()[headlineBytes:]
	}
	heading := headline + "\non host " + hostName() + "\n"
	return strings.TrimSpace(heading + rest[max(len(heading)+len(rest)-limits.ErrorBytes, 0):])
}

// charge ends the claim of a job that failed, at the cost that the worker's record calls for.
func (l *loop) charge(claim *Claim, took time.Duration, cause error) (health.Verdict, error) {
	if l.ahead != nil {
		l.ahead.update(func(time.Duration) { l.ahead.failing = true })
	}
	verdict := l.judge(claim, took, cause)
	switch {
	case !verdict.CostsTry:
		return verdict, l.release(claim, cause)
	case l.isLastTry(claim) || l.lease.Detached || l.lease.MaxAgeMillis > 0 && took+longestRest+oldestStart > l.maxAge():
		return verdict, l.fail(claim, cause) // there is no next try, or the claim might not last
	default:
		return verdict, l.failAfterRest(claim, cause)
	}
}

func (l *loop) maxAge() time.Duration { return time.Duration(l.lease.MaxAgeMillis) * time.Millisecond }

// failAfterRest keeps a failed job's claim for a while, because it will be the next job
// to be served. The slot goes on meanwhile.
func (l *loop) failAfterRest(claim *Claim, cause error) error {
	if !l.crew.room.TryAcquire(1) { // a job runs alone, or waits to
		return l.fail(claim, cause)
	}
	l.resting <- struct{}{}
	l.background.Go(func() {
		defer l.crew.room.Release(1)
		pace.Sleep(l.claiming, min(firstRest<<min(claim.Failures, 8), longestRest))
		<-l.resting
		l.stopOn(l.fail(claim, cause))
	})
	return nil
}

func (l *loop) isLastTry(claim *Claim) bool {
	return claim.Failures+1 >= int(cmp.Or(l.lease.Tries, limits.DefaultTries))
}

// judge says what a failure costs. The claim is still held.
func (l *loop) judge(claim *Claim, took time.Duration, cause error) health.Verdict {
	l.lastFailure.Store(&cause)
	return l.health.Failed(health.Failure{
		Job:     claim.jobHash(),
		New:     claim.Failures == 0,
		LastTry: l.isLastTry(claim),
		Took:    took,
	}, l.census)
}

// census counts the campaign's jobs, or returns nil.
func (l *loop) census() *health.Census {
	ctx, cancel := context.WithTimeout(l.working, censusWait)
	defer cancel()
	l.drain(ctx)
	own := l.hold(0)
	counts, err := l.client.Count(ctx, l.pattern)
	if err != nil {
		return nil
	}
	c := &health.Census{Waiting: counts.Waiting, Claimed: counts.Claimed, Parked: counts.Parked, Own: max(own, l.hold(0)), At: time.Now()}
	c.OthersWait = c.Waiting == 0 && c.Claimed <= c.Own && l.othersWait(ctx)
	return c
}

// othersWait reports whether more claims are blocked on the loop's pattern than its own.
func (l *loop) othersWait(ctx context.Context) bool {
	own := l.blocked.Load()
	bags, space, _ := l.client.listBags(ctx) // without an answer, nobody is known to wait
	var waiters uint64
	for _, blocked := range bags.Blocked {
		if blocked.Space == space && bytes.Equal(blocked.Pattern, l.jobs.Encoded) {
			waiters += blocked.Waiters
		}
	}
	return waiters > uint64(max(own, l.blocked.Load()))
}

// obey slows a slot down, or returns the error that stops the loop. The slot holds no claim.
func (l *loop) obey(verdict health.Verdict) error {
	if !verdict.Broken {
		pace.Sleep(l.claiming, verdict.Pause)
		return nil
	}
	// A job that is still running may yet show that the worker is healthy.
	seat := seat{crew: l.crew}
	if !seat.take(l.working, wholeCrew) {
		return nil
	}
	defer seat.leave()
	if !l.health.Broken() {
		return nil
	}
	err := l.brokenError()
	l.stopClaiming(err) // before the other slots can start a job
	return err
}

// checkRecord returns an error if the campaign is over because others did the jobs that failed here.
func (l *loop) checkRecord() error {
	if !l.health.Disproved(0) {
		return nil
	}
	if c := l.census(); c == nil || !l.health.Disproved(c.Waiting+c.Claimed+c.Parked) {
		return nil
	}
	return l.brokenError()
}

func (l *loop) brokenError() error {
	// The cause is kept as text, because its code would say something false about the loop.
	return fmt.Errorf("%w: it failed %d jobs in a row, and has left them for other workers. The last failure: %s",
		ErrWorkerBroken, l.health.Streak(), (*l.lastFailure.Load()).Error())
}
