package loop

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
		if err := l.insist(ctx, func() error { return l.space.Wait(ctx, l.Stages) }); l.spaceWasEmptied(err) {
			continue
		} else if err != nil {
			return err
		}
		if unbegun == l.jobs && l.unclaimed.Err() != nil {
			continue
		}
		switch err := l.insist(ctx, func() error { return l.space.CheckNoneLeft(ctx, l.Pattern, l.jobs) }); {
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
		own = l.space.PastOf(ctx, l.jobs)
	}
	for _, stage := range l.Stages[:len(l.Stages)-1] {
		// Where the cluster cannot tell, the loop's own jobs speak for the stages that make them.
		if past := l.space.PastOf(ctx, stage); past != wire.PastSome && (past != wire.PastUnknown || own != wire.PastSome) {
			return stage, past
		}
	}
	if own != wire.PastSome {
		return l.jobs, own
	}
	return nil, wire.PastSome
}

// PastOf says whether a pattern has had a job, or returns wire.PastUntold if the cluster did not answer.
func (s *Space) PastOf(ctx context.Context, stage *tuple.Pattern) uint8 {
	ctx, cancel := context.WithTimeout(ctx, censusWait)
	defer cancel()
	switch counts, err := s.Call(ctx, &wire.Request{Op: wire.OpCount, Pattern: stage.Encoded}); {
	case err != nil:
		return wire.PastUntold
	case counts.Count+counts.Claimed+counts.Parked > 0:
		return wire.PastSome
	case counts.Past != wire.PastUntold:
		return counts.Past
	}
	// Before cluster version 3, only the list of bags tells.
	switch bags, space, err := s.listBags(ctx); {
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

// CheckNoneLeft returns [ErrJobsLeft] if a tuple is waiting that differs from a pattern only by int
// against float. It is given the pattern both as values and parsed.
func (s *Space) CheckNoneLeft(ctx context.Context, pattern []any, wanted *tuple.Pattern) error {
	for _, loose := range mismatch.NumberPatterns(pattern) {
		encoded, err := tuple.Append(nil, loose...)
		if err != nil {
			return err
		}
		for job, err := range s.scan(ctx, wire.Waiting, encoded) {
			if err != nil {
				return err
			}
			if mismatch.DiffersByNumberType(wanted, job) {
				return fmt.Errorf("%w, such as %.200s. A ? in that field of %s matches both", ErrJobsLeft, notation.Text(job), notation.Text(wanted.Encoded))
			}
		}
	}
	return nil
}

// Wait returns once there has been an instant at which no stage had work.
func (s *Space) Wait(ctx context.Context, stages []*tuple.Pattern) error {
	request := wire.Request{Op: wire.OpWait, Pattern: stages[len(stages)-1].Encoded}
	for _, earlier := range stages[:len(stages)-1] {
		request.After = append(request.After, earlier.Encoded)
	}
	_, err := s.Call(ctx, &request)
	return err
}
