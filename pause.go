package shardline

import (
	"context"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Pause stops new claims of the bags that p names, which has no value after its first field. Claims then wait until
// [Client.Unpause]. Jobs that are claimed already go on. It returns the text of the space's paused patterns.
func (c *Client) Pause(ctx context.Context, p Pattern) ([]string, error) {
	return c.changePause(ctx, admin.Pause, p)
}

// Unpause ends each pause whose bags p all names, and returns the patterns that are still paused.
func (c *Client) Unpause(ctx context.Context, p Pattern) ([]string, error) {
	return c.changePause(ctx, admin.Unpause, p)
}

func (c *Client) changePause(ctx context.Context, command string, p Pattern) ([]string, error) {
	var space SpaceInfo
	pattern, err := tuple.Append(nil, p...)
	if err == nil {
		err = c.setWithVersion(ctx, c.space.Name, func(version admin.Version) error {
			return c.Admin(ctx, command, admin.PauseChange{Name: c.space.Name, Pattern: pattern, Version: version}, &space)
		})
	}
	return space.Paused, err
}
