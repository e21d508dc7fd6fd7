package shardline

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// After names stages, in any order, whose jobs may still make matches of the pattern given to
// [Client.Wait], or to [Client.Work] with [UntilDone]. Those then wait until all are done together.
// The cluster remembers what Work names, so a later stage need only name its direct parents.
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

// AllowParked makes parked jobs no error for [Client.Wait], or for [Client.Work] with [UntilDone].
func AllowParked() Option {
	return func(o options) options { o.work.allowParked = true; return o }
}

// AllowEmpty makes it no error for [Client.Wait], or for [Client.Work] with [UntilDone], that a stage has never
// had a job, or that the cluster cannot tell. They then do not wait for a first job either.
func AllowEmpty() Option {
	return func(o options) options { o.work.allowEmpty = true; return o }
}

// Wait blocks until no match is waiting or claimed, and the effects of the finished ones are stored.
// It then returns [ErrParked] if a job of any stage is parked. It returns [ErrJobsLeft] if it finds jobs that differ
// from p only by int against float, and [ErrNoSpace] if the space is emptied meanwhile.
// A stage that has never had a job is [ErrNoJobs] while the space has other tuples that are waiting or claimed,
// and one of which the cluster cannot tell is [ErrPastUnknown]. Its options are [After], [AllowParked] and [AllowEmpty].
func (c *Client) Wait(ctx context.Context, p Pattern, opts ...Option) error {
	o := gather(opts)
	if o != (options{work: workOptions{after: o.work.after, allowParked: o.work.allowParked, allowEmpty: o.work.allowEmpty}}) {
		return errcode.New(errcode.Invalid, "Wait takes no options but After, AllowParked and AllowEmpty")
	}
	awaited, err := o.work.campaign(p)
	if err != nil {
		return err
	}
	_, err = c.space.Wait(ctx, 0, &awaited)
	return err
}

// campaign returns the campaign whose last stage is p.
func (o workOptions) campaign(p Pattern) (loop.Campaign, error) {
	c := loop.Campaign{Pattern: p, AllowParked: o.allowParked, AllowEmpty: o.allowEmpty}
	for _, stage := range append(slices.Clip(o.earlierStages()), p) {
		parsed, err := parsePattern(stage)
		if err != nil {
			return c, err
		}
		c.Stages = append(c.Stages, parsed)
	}
	return c, nil
}

// CheckNoneLeft returns [ErrJobsLeft] if a tuple is waiting or delayed that differs from p only by int
// against float, as when a script printed -11 among scores such as -7.5.
func (c *Client) CheckNoneLeft(ctx context.Context, p Pattern) error {
	wanted, err := parsePattern(p)
	if err != nil {
		return err
	}
	return c.space.CheckNoneLeft(ctx, wanted)
}
