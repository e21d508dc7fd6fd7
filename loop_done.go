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
		unbegun, sure := l.stageNotBegun(ctx)
		begun := unbegun == nil
		expired := time.Now().After(deadline)
		if err := l.client.waitForStages(ctx, l.stages); l.spaceWasEmptied(err) {
			continue
		} else if err != nil {
			return err
		}
		if unbegun == l.jobs && l.unclaimed.Err() != nil {
			continue
		}
		switch err := l.client.CheckNoneLeft(ctx, l.pattern); {
		case err != nil || begun || expired && !sure:
			return err
		case expired:
			return fmt.Errorf("%w: none matched %s in %v", ErrNoJobs, notation.Text(unbegun.Encoded), firstJobWait)
		}
		if unbegun == l.jobs {
			pace.Sleep(l.unclaimed, firstJobPoll)
		} else {
			pace.Sleep(ctx, firstJobPoll)
		}
	}
}

// stageNotBegun returns a stage that has never had a job, or nil. A stage is not sure if part of the cluster's list of bags is missing.
func (l *loop) stageNotBegun(ctx context.Context) (stage *tuple.Pattern, sure bool) {
	// Most loops get a job at once, and need not trouble every shard for its bags.
	unknown := l.stages
	if !pace.Sleep(l.unclaimed, firstClaimWait) {
		unknown = unknown[:len(unknown)-1]
	}
	if len(unknown) == 0 {
		return nil, true
	}
	ctx, cancel := context.WithTimeout(ctx, censusWait)
	defer cancel()
	bags, space, err := l.client.listBags(ctx)
	for _, stage := range unknown {
		if !mismatch.Served(bags, space, stage) {
			return stage, err == nil && !bags.Cut && len(bags.Missing) == 0
		}
	}
	return nil, true
}

// listBags returns the bags of all spaces, and the ID of c's space.
func (c *Client) listBags(ctx context.Context) (bags Bags, space uint64, err error) {
	if space, err = c.session.SpaceID(ctx, c.space); err == nil {
		bags, err = c.Bags(ctx)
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
