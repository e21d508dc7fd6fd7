package shardline

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// WithPriority gives tuples a priority from 0, the default, to 9. Each shard serves the highest first, and
// among equals the oldest. A job keeps its priority through all its tries. The option applies to
// an out, to the Outs and Batch of a finish or of every job of [Client.Work], and to [Client.Move].
// Like delays, priorities give [ErrVersion] until the cluster has version 2.
func WithPriority(priority int) Option {
	return func(o options) options { o.priority = &priority; return o }
}

// WithDelay makes tuples appear only after a delay of up to 366 days. Until then only [Client.Wait] and
// [Client.Count] know of them. The option applies to an out and a finish as [WithPriority] does, and
// to the job of a [Claim.Release] or [Claim.Fail].
func WithDelay(delay time.Duration) Option {
	return func(o options) options { o.delay = delay; return o }
}

// ToSpace makes [Client.Move] put its matches in another space.
func ToSpace(name string) Option {
	return func(o options) options { o.toSpace = name; return o }
}

// Scheduled is a result with its own priority and delay.
type Scheduled struct {
	Tuple    Tuple
	Priority int
	Delay    time.Duration
}

func (o options) schedule() (wire.Schedule, error) {
	if o.priority == nil {
		return wire.NewSchedule(0, o.delay)
	}
	return wire.NewSchedule(*o.priority, o.delay)
}

// encodeEffectsWith is encodeEffects with the schedule of a call's options.
func (e *encoder) encodeEffectsWith(effects *Effects, opts []Option) (encodedEffects, error) {
	usual, err := gather(opts).schedule()
	if err != nil {
		return encodedEffects{}, err
	}
	return e.encodeEffects(effects, usual)
}

// applySchedule puts the options' priority and delay in a request.
func (o options) applySchedule(request *wire.Request) error {
	schedule, err := o.schedule()
	switch op := request.Op; {
	case err != nil:
		return err
	case o.toSpace != "" && op != wire.OpMove:
		return errcode.New(errcode.Invalid, "ToSpace applies only to Move")
	case op == wire.OpMove && o.delay == 0:
		if o.priority != nil {
			request.ToPriority = new(schedule.Priority)
		}
	case schedule == wire.Schedule{}:
	case op == wire.OpFinish || op == wire.OpSettle: // encodeEffects has seen to it
	case op == wire.OpOut:
		request.Tuples = schedule.Before(request.Tuples)
	case (op == wire.OpRelease || op == wire.OpFail) && schedule.Priority == 0:
		request.DelayMillis = schedule.DelayMillis
	default:
		return errcode.New(errcode.Invalid, "WithPriority or WithDelay does not apply to this call")
	}
	return nil
}

// requireSchedules refuses a request that has a schedule, unless the cluster follows it.
func requireSchedules(ctx context.Context, s *session.Session, request *wire.Request) error {
	if wire.StartsWithSchedule(request.Tuples) || request.DelayMillis > 0 {
		return s.Require(ctx, wire.Version2)
	}
	return nil
}

// encodeScheduled returns plain, which may lie in the encoder, followed by the scheduled tuples. The
// result starts with a schedule, which is how requireSchedules knows of them.
func (e *encoder) encodeScheduled(plain []byte, usual wire.Schedule, scheduled []Scheduled) []byte {
	start := len(e.buf)
	e.buf = append(wire.Append(e.buf, &usual), plain...)
	for _, s := range scheduled {
		schedule, err := wire.NewSchedule(s.Priority, s.Delay)
		if e.err == nil {
			e.err = err
		}
		if schedule != usual {
			e.buf, usual = wire.Append(e.buf, &schedule), schedule
		}
		e.encode(s.Tuple)
	}
	return e.buf[start:]
}

// Move gives every waiting match the priority of [WithPriority], or puts it in the space of [ToSpace], or
// both, and returns how many it changed. It ends when none is left to change. Each tuple moves exactly
// once, so a call that was cut short can be repeated. If it fails after moving some, the error is [ErrOutcomeUnknown].
func (c *Client) Move(ctx context.Context, p Pattern, opts ...Option) (int, error) {
	o := gather(opts)
	if o.name != "" {
		return 0, errcode.New(errcode.Invalid, "Move is safe to repeat, and takes no ID")
	}
	pattern, err := parsePattern(p)
	if err != nil {
		return 0, err
	}
	request := wire.Request{Op: wire.OpMove, Pattern: pattern.Encoded}
	if err := o.apply(&request); err != nil {
		return 0, err
	}
	if err := c.awaitLoops(ctx, &request); err != nil {
		return 0, err
	}
	if request.Space, err = c.session.SpaceID(ctx, c.space); err != nil {
		return 0, err
	}
	if o.toSpace != "" {
		if request.ToSpace, err = c.session.LookUpSpace(ctx, o.toSpace); err != nil {
			return 0, err
		}
	}
	return c.session.Move(ctx, request, func() {})
}
