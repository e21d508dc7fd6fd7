package loop

import (
	"context"
	"errors"
	"fmt"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// A connection proves little, since its node may have lost the others, and a worker with long jobs makes no requests.
// So a loop with an UnreachableLimit asks for a match of its pattern a few times in each limit.
const questionsInLimit = 4

// ErrUnreachable ends a loop that has reached that limit. The loop's error also has the code "unavailable".
var ErrUnreachable = errors.New("the worker has left")

// runWhileReachable is run for a loop with such a limit. That stops the running jobs, and leaves their claims to run out.
func runWhileReachable(ctx context.Context, space *Space, config Config) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	unreachable := make(chan struct{})
	config.unreachable = unreachable
	go func() {
		for isAnswered(ctx, space, &config) {
			pace.Sleep(ctx, config.UnreachableLimit/questionsInLimit)
		}
		if ctx.Err() == nil {
			close(unreachable)
			stop()
		}
	}()
	err := run(ctx, space, config)
	select {
	case <-unreachable:
		return fmt.Errorf("%w: %w", ErrUnreachable, errcode.OfLaterStep(errcode.New(errcode.Unavailable, "the cluster has been out of reach for %v", config.UnreachableLimit)))
	default:
		return err
	}
}

// isAnswered reports whether the cluster answers within the limit. A refusal is an answer too.
func isAnswered(ctx context.Context, space *Space, c *Config) bool {
	ctx, cancel := context.WithTimeout(ctx, c.UnreachableLimit)
	defer cancel()
	if len(c.Spaces) > 0 {
		space = space.Other(c.Spaces[0])
	}
	for {
		_, err := space.callAtOnce(ctx, &wire.Request{Op: wire.OpRdp, Pattern: c.Stages[len(c.Stages)-1].Encoded})
		if !errcode.Is(err, errcode.Timeout) && !errcode.Is(err, errcode.Unavailable) && !errcode.Is(err, errcode.OutcomeUnknown) {
			return true
		}
		if !pace.Sleep(ctx, retryPause) {
			return false
		}
	}
}
