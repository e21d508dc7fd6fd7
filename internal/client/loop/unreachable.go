package loop

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// A connection proves little, since its node may have lost the others, and a worker with long jobs makes no requests.
// So a loop with an UnreachableLimit asks the cluster a few times in each limit.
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

// isAnswered reports whether any part of the cluster answers within the limit. The first question needs every shard of
// the loop's bag. If its answer is late, the catalog is asked too, which needs no shard, and then a shard of the loop's claims.
func isAnswered(ctx context.Context, space *Space, c *Config) bool {
	limited, cancel := context.WithTimeout(ctx, c.UnreachableLimit)
	defer cancel()
	asking, hear := context.WithCancel(limited)
	defer hear()
	if len(c.Spaces) > 0 {
		space = space.Other(c.Spaces[0])
	}
	ask := func(after time.Duration, question func() *wire.Request) {
		for ; pace.Sleep(asking, after); after = retryPause {
			if request := question(); request != nil && isServed(asking, space, request) {
				hear()
			}
		}
	}
	late := c.UnreachableLimit / questionsInLimit
	go ask(0, func() *wire.Request { return &wire.Request{Op: wire.OpRdp, Pattern: c.Stages[len(c.Stages)-1].Encoded} })
	go ask(late, func() *wire.Request { return &wire.Request{Op: wire.OpSpace, Name: space.Name} })
	go ask(2*late, space.Session.RenewalOfAnyClaim) // This comes last, since it cannot be called off.
	<-asking.Done()
	return limited.Err() == nil
}

// isServed counts a refusal as an answer too.
func isServed(ctx context.Context, space *Space, request *wire.Request) bool {
	call := space.callAtOnce
	if request.Op == wire.OpSpace {
		call = space.Session.Call
	}
	_, err := call(ctx, request)
	return err == nil || errcode.From(err).Code.Refusal()
}
