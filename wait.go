package shardline

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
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
	return c.space.Wait(ctx, stages)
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

// CheckNoneLeft returns [ErrJobsLeft] if a tuple is waiting that differs from p only by int
// against float, as when a script printed -11 among scores such as -7.5.
func (c *Client) CheckNoneLeft(ctx context.Context, p Pattern) error {
	wanted, err := parsePattern(p)
	if err != nil {
		return err
	}
	return c.space.CheckNoneLeft(ctx, p, wanted)
}
