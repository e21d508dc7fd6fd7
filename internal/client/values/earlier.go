package values

import (
	"context"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// find is call for a get or a delete. If the value is missing, an earlier job of the caller's slot may have yet to store it.
func (c Client) find(ctx context.Context, request wire.Request) (wire.Reply, error) {
	reply, err := c.call(ctx, request)
	if isMissing := errcode.Is(err, errcode.NoValue) || err == nil && request.Op == wire.OpDeleteValue && !reply.Changed; !isMissing {
		return reply, err
	}
	if err := c.awaitEarlierJobs(ctx); err != nil {
		return wire.Reply{}, err
	}
	return c.call(ctx, request)
}

func (c Client) awaitEarlierJobs(ctx context.Context) error {
	if err := c.Session.AwaitEarlierJobs(ctx); err != nil || c.AwaitLoops == nil {
		return err
	}
	return c.AwaitLoops(ctx)
}
