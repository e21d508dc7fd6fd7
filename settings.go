package shardline

import (
	"context"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// setWithVersion reads the version of a space's settings for set, and does both again while other settings of the same thing come between.
func (c *Client) setWithVersion(ctx context.Context, space string, set func(admin.Version) error) error {
	for {
		var found []admin.Space
		if err := c.Admin(ctx, admin.ListSpaces, admin.SpaceQuery{Name: space}, &found); err != nil {
			return err
		}
		var version admin.Version // A token that may not see the space is refused by set.
		if len(found) > 0 {
			version = found[0].Version
		}
		if err := set(version); !errcode.Is(err, errcode.Conflict) {
			return err
		}
	}
}
