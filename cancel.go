package shardline

import (
	"context"
	"errors"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Cancel removes every waiting or delayed match, and returns how many. Claimed jobs run on,
// and parked ones stay. It is safe to repeat.
func (c *Client) Cancel(ctx context.Context, p Pattern) (removed int, err error) {
	// Delayed matches go first, so that none escapes by falling due.
	areas := []wire.Area{wire.Delayed, wire.Waiting}
	if err := c.session.Require(ctx, wire.Version2); errors.Is(err, ErrVersion) {
		areas = areas[1:]
	} else if err != nil {
		return 0, err
	}
	for space := uint64(0); len(areas) > 0 && err == nil; {
		var reply wire.Reply
		request := wire.Request{Op: wire.OpInp, Space: space, Area: areas[0], Max: limits.BatchTuples, Discard: true}
		reply, err = c.match(ctx, &request, p, nil)
		space = request.Space
		if reply.Count == 0 {
			areas = areas[1:]
		}
		removed += int(reply.Count)
	}
	if err != nil && removed > 0 {
		// The error's own code could promise that nothing changed.
		err = errors.Join(errcode.New(errcode.OutcomeUnknown, "stopped after removing %d tuples: %v", removed, errcode.OfLaterStep(err)), ctx.Err())
	}
	return removed, err
}
