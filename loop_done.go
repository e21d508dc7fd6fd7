package shardline

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/protocol/mismatch"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/sys/pace"
)

const (
	// firstJobWait is how long a loop waits for a bag's first job, which a load may be about to write.
	firstJobWait = 30 * time.Second
	// firstJobPoll is how often it looks whether other workers have had one meanwhile.
	firstJobPoll = time.Second
	// firstClaimWait is how long a loop gives its own claims before it asks for the list of bags.
	firstClaimWait = 100 * time.Millisecond
)

var errDone = errors.New("the campaign is over")

// awaitDone returns nil once the campaign has begun and ended.
func (l *loop) awaitDone(ctx context.Context) error {
	deadline := time.Now().Add(firstJobWait)
	for {
		// Only a wait that starts after the campaign has begun can tell its end from its beginning.
		begun, sure := l.hasBegun(ctx)
		expired := time.Now().After(deadline)
		if err := l.client.Wait(ctx, l.pattern); l.spaceWasEmptied(err) {
			continue
		} else if err != nil {
			return err
		}
		if !begun && l.unclaimed.Err() != nil {
			continue
		}
		switch err := l.client.CheckNoneLeft(ctx, l.pattern); {
		case err != nil || begun || expired && !sure:
			return err
		case expired:
			return fmt.Errorf("%w: none matched %s in %v", ErrNoJobs, notation.Text(l.jobs.Encoded), firstJobWait)
		}
		pace.Sleep(l.unclaimed, firstJobPoll)
	}
}

// hasBegun reports whether the pattern has ever had a job. A no is not sure if part of the cluster's list of bags is missing.
func (l *loop) hasBegun(ctx context.Context) (begun, sure bool) {
	// Most loops get a job at once, and need not trouble every shard for its bags.
	if !pace.Sleep(l.unclaimed, firstClaimWait) {
		return true, true
	}
	ctx, cancel := context.WithTimeout(ctx, censusWait)
	defer cancel()
	bags, space, err := l.listBags(ctx)
	return mismatch.Served(bags, space, l.jobs), err == nil && !bags.Cut && len(bags.Missing) == 0
}

// listBags returns the bags of all spaces, and the ID of the loop's space.
func (l *loop) listBags(ctx context.Context) (bags Bags, space uint64, err error) {
	if space, err = l.client.session.SpaceID(ctx, l.client.space); err == nil {
		bags, err = l.client.Bags(ctx)
	}
	return bags, space, err
}

// CheckNoneLeft returns [ErrJobsLeft] if a tuple is waiting that differs from p only by int
// against float, as when a script printed -11 among scores such as -7.5.
func (c *Client) CheckNoneLeft(ctx context.Context, p Pattern) error {
	wanted, err := parsePattern(p)
	if err != nil {
		return err
	}
	for _, loose := range mismatch.NumberPatterns(p) {
		for found, err := range c.Scan(ctx, loose) {
			if err != nil {
				return err
			}
			job, _ := tuple.Append(nil, found...) // it came from the cluster
			if mismatch.DiffersByNumberType(wanted, job) {
				return fmt.Errorf("%w, such as %.200s. A ? in that field of %s matches both", ErrJobsLeft, notation.Text(job), notation.Text(wanted.Encoded))
			}
		}
	}
	return nil
}
