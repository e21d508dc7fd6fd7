package shardline

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"time"

	"github.com/shardline/shardline/internal/client/health"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/sys/pace"
)

// censusWait bounds the count that helps to judge a failure.
const censusWait = 10 * time.Second

var jobSeed = maphash.MakeSeed()

// judge says what a failure costs. The claim is still held.
func (l *loop) judge(claim *Claim, took time.Duration, cause error) health.Verdict {
	l.lastFailure.Store(&cause)
	encoded, _ := tuple.Append(nil, claim.Tuple...) // it came from the cluster
	return l.health.Failed(health.Failure{
		Job:     maphash.Bytes(jobSeed, encoded),
		New:     claim.Failures == 0,
		LastTry: claim.Failures+1 >= int(cmp.Or(l.lease.Tries, limits.DefaultTries)),
		Took:    took,
	}, l.census)
}

// census counts the campaign's jobs, or returns nil.
func (l *loop) census() *health.Census {
	ctx, cancel := context.WithTimeout(l.working, censusWait)
	defer cancel()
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
	bags, space, _ := l.listBags(ctx) // without an answer, nobody is known to wait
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
	leave, ok := l.crew.enter(l.working, wholeCrew)
	if !ok {
		return nil
	}
	defer leave()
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
