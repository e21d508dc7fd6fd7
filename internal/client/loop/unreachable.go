package loop

import (
	"context"
	"errors"
	"fmt"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/sys/pace"
)

// ErrUnreachable ends a loop that has reached its UnreachableLimit. The loop's error also has the code "unavailable".
var ErrUnreachable = errors.New("the worker has left")

// runWhileReachable is run for a loop with such a limit. That stops the running jobs, and leaves their claims to run out.
func runWhileReachable(ctx context.Context, space *Space, config Config) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	watching, stopWatching := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWatching()
	unreachable := make(chan struct{})
	config.unreachable = unreachable
	go func() {
		for outage := space.Session.Outage(); outage < config.UnreachableLimit; outage = space.Session.Outage() {
			if !pace.Sleep(watching, config.UnreachableLimit-outage) {
				return
			}
		}
		close(unreachable)
		stop()
	}()
	err := run(ctx, space, config)
	select {
	case <-unreachable:
		return fmt.Errorf("%w: %w", ErrUnreachable, errcode.OfLaterStep(errcode.New(errcode.Unavailable, "the cluster has been out of reach for %v", config.UnreachableLimit)))
	default:
		return err
	}
}
