package shardline

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// After names stages, in any order, whose jobs may still make matches of the pattern given to
// [Client.Wait], or to [Client.Work] with [UntilDone]. Those then wait until all are done together.
func After(stages ...Pattern) Option {
	return func(o options) options {
		o.work.after = new(slices.Concat(o.work.earlierStages(), stages))
		return o
	}
}

func (o workOptions) earlierStages() []Pattern {
	if o.after == nil {
		return nil
	}
	return *o.after
}

// Wait blocks until no match is waiting or claimed, and the effects of the finished
// ones are stored. Parked jobs do not hold it up. Its only option is [After].
func (c *Client) Wait(ctx context.Context, p Pattern, opts ...Option) error {
	o := gather(opts)
	if o != (options{work: workOptions{after: o.work.after}}) {
		return errcode.New(errcode.Invalid, "Wait takes no option but After")
	}
	stages, err := parseStages(o.work.earlierStages(), p)
	if err != nil {
		return err
	}
	return c.waitForStages(ctx, stages)
}

// parseStages returns the earlier stages, followed by the last.
func parseStages(earlier []Pattern, last Pattern) (stages []*tuple.Pattern, err error) {
	for _, p := range append(slices.Clip(earlier), last) {
		stage, err := parsePattern(p)
		if err != nil {
			return nil, err
		}
		stages = append(stages, stage)
	}
	return stages, nil
}

// waitForStages returns once there has been an instant at which no stage had work.
//
// A request waits for one stage only, and a job can move from one that is not yet checked to
// one that is. Unless stages feed each other in a circle, each pass leaves one more empty for
// good. A circle is noticed by the jobs that were finished while the passes ran.
func (c *Client) waitForStages(ctx context.Context, stages []*tuple.Pattern) error {
	if err := c.waitForEach(ctx, stages); err != nil || len(stages) == 1 {
		return err
	}
	for before := c.finishedJobs(ctx, stages); ; {
		if err := c.waitForEach(ctx, slices.Repeat(stages, len(stages))); err != nil {
			return err
		}
		after := c.finishedJobs(ctx, stages)
		if after == before {
			return nil
		}
		before = after
	}
}

func (c *Client) waitForEach(ctx context.Context, stages []*tuple.Pattern) error {
	for _, stage := range stages {
		if _, err := c.call(ctx, &wire.Request{Op: wire.OpWait, Pattern: stage.Encoded}); err != nil {
			return err
		}
	}
	return nil
}

// finishedJobs counts the finishes so far in the listed bags that belong wholly to a stage.
func (c *Client) finishedJobs(ctx context.Context, stages []*tuple.Pattern) (count uint64) {
	bags, space, _ := c.listBags(ctx) // the waits report what is wrong with the cluster
	for _, bag := range bags.Bags {
		matches, err := tuple.ParsePattern(bag.Pattern)
		covers := func(stage *tuple.Pattern) bool { return !stage.Selective() && overlap(stage.Fields, matches.Fields) }
		if err == nil && bag.Space == space && slices.ContainsFunc(stages, covers) {
			count += bag.Done
		}
	}
	return count
}
