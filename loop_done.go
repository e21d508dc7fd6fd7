package shardline

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/protocol/mismatch"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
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
		unbegun, past := l.stageNotBegun(ctx)
		begun := unbegun == nil
		expired := time.Now().After(deadline)
		if err := l.insist(ctx, func() error { return l.client.waitForStages(ctx, l.stages) }); l.spaceWasEmptied(err) {
			continue
		} else if err != nil {
			return err
		}
		if unbegun == l.jobs && l.unclaimed.Err() != nil {
			continue
		}
		switch err := l.insist(ctx, func() error { return l.client.CheckNoneLeft(ctx, l.pattern) }); {
		case err != nil || begun:
			return err
		case expired && past == wire.PastUnknown:
			return fmt.Errorf("%w, or the cluster no longer knows of one: none matched %s in %v", ErrNoJobs, notation.Text(unbegun.Encoded), firstJobWait)
		case expired && past == wire.PastNone:
			return fmt.Errorf("%w: none matched %s in %v", ErrNoJobs, notation.Text(unbegun.Encoded), firstJobWait)
		}
		if unbegun == l.jobs {
			pace.Sleep(l.unclaimed, firstJobPoll)
		} else {
			pace.Sleep(ctx, firstJobPoll)
		}
	}
}

// stageNotBegun returns a stage that is not known to have had a job, or nil. It also returns what is
// known of that stage, which is wire.PastUntold if the cluster did not answer.
func (l *loop) stageNotBegun(ctx context.Context) (*tuple.Pattern, uint8) {
	// Most loops get a job at once, and need not ask.
	own := wire.PastSome
	if pace.Sleep(l.unclaimed, firstClaimWait) {
		own = l.client.pastOf(ctx, l.jobs)
	}
	for _, stage := range l.stages[:len(l.stages)-1] {
		// Where the cluster cannot tell, the loop's own jobs speak for the stages that make them.
		if past := l.client.pastOf(ctx, stage); past != wire.PastSome && (past != wire.PastUnknown || own != wire.PastSome) {
			return stage, past
		}
	}
	if own != wire.PastSome {
		return l.jobs, own
	}
	return nil, wire.PastSome
}

// pastOf says whether a pattern has had a job, or returns wire.PastUntold if the cluster did not answer.
func (c *Client) pastOf(ctx context.Context, stage *tuple.Pattern) uint8 {
	ctx, cancel := context.WithTimeout(ctx, censusWait)
	defer cancel()
	switch counts, err := c.call(ctx, &wire.Request{Op: wire.OpCount, Pattern: stage.Encoded}); {
	case err != nil:
		return wire.PastUntold
	case counts.Count+counts.Claimed+counts.Parked > 0:
		return wire.PastSome
	case counts.Past != wire.PastUntold:
		return counts.Past
	}
	// Before cluster version 3, only the list of bags tells.
	switch bags, space, err := c.listBags(ctx); {
	case err != nil:
		return wire.PastUntold
	case mismatch.Served(bags, space, stage):
		return wire.PastSome
	case bags.Cut || len(bags.Missing) > 0:
		return wire.PastUnknown
	default:
		return wire.PastNone
	}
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
