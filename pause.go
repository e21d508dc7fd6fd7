package shardline

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Pause stops new claims of the bags that p names, which has no value after its first field. Claims then wait until
// [Client.Unpause]. Jobs that are claimed already go on. It returns the text of the space's paused patterns.
func (c *Client) Pause(ctx context.Context, p Pattern) ([]string, error) {
	return c.changePause(ctx, admin.Pause, p, 0)
}

// PauseFor is [Client.Pause] for a pause that ends by itself. It never shortens a pause that p has already.
func (c *Client) PauseFor(ctx context.Context, p Pattern, length time.Duration) ([]string, error) {
	if length <= 0 {
		return nil, errcode.New(errcode.Invalid, "a pause must last for some time, and not %v", length)
	}
	return c.changePause(ctx, admin.Pause, p, uint64(max(length.Milliseconds(), 1)))
}

// Unpause ends each pause whose bags p all names, and returns the patterns that are still paused.
func (c *Client) Unpause(ctx context.Context, p Pattern) ([]string, error) {
	return c.changePause(ctx, admin.Unpause, p, 0)
}

func (c *Client) changePause(ctx context.Context, command string, p Pattern, forMillis uint64) ([]string, error) {
	var space SpaceInfo
	pattern, err := tuple.Append(nil, p...)
	if err == nil {
		err = c.setWithVersion(ctx, c.space.Name, func(version admin.Version) error {
			if version == 0 && forMillis > 0 { // Release 0.5 would pause the bag for good.
				return wire.ErrNeedsUpgrade
			}
			return c.Admin(ctx, command, admin.PauseChange{Name: c.space.Name, Pattern: pattern, ForMillis: forMillis, Version: version}, &space)
		})
	}
	return space.Paused, err
}
