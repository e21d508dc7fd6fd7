package cluster

import (
	"cmp"
	"encoding/json"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// parseSpaceChange reads the body of admin.SetSpace into change.
func (c *Cluster) parseSpaceChange(body []byte, change *catalog.Change) *errcode.Error {
	var asked admin.SpaceChange
	switch err := json.Unmarshal(body, &asked); {
	case err != nil:
		return errcode.New(errcode.Invalid, "the body of %s is malformed: %v", admin.SetSpace, err)
	case asked.MaxBytes == nil && asked.Share == nil:
		return errcode.New(errcode.Invalid, "give the space's quota in bytes, its share, or both")
	case asked.MaxBytes != nil && (*asked.MaxBytes < 0 || *asked.MaxBytes > limits.QuotaBytes):
		return errcode.New(errcode.Invalid, "a quota is from 1 byte to %d GiB, or 0 for none, and not %d", limits.QuotaBytes>>30, *asked.MaxBytes)
	case asked.Share != nil && (*asked.Share < 1 || *asked.Share > limits.Share):
		return errcode.New(errcode.Invalid, "a share is a whole number from 1 to %d, and not %d", limits.Share, *asked.Share)
	}
	change.Space, change.MaxBytes, change.Share = &catalog.Space{Name: asked.Name}, asked.MaxBytes, asked.Share
	return change.Space.Check()
}

// parsePause reads the body of admin.Pause or admin.Unpause into change.
func (c *Cluster) parsePause(body []byte, change *catalog.Change) (refusal *errcode.Error) {
	var asked admin.PauseChange
	if err := json.Unmarshal(body, &asked); err != nil {
		return errcode.New(errcode.Invalid, "the body of a pause or unpause is malformed: %v", err)
	}
	switch {
	case asked.ForMillis == 0:
	case change.Kind != catalog.Pause || asked.ForMillis > uint64(limits.Delay.Milliseconds()):
		return errcode.New(errcode.Invalid, "only a pause has a length, and that is at most %v", limits.Delay)
	case c.version() < wire.Version6:
		return wire.ErrNeedsUpgrade
	default:
		change.ForMillis = int64(asked.ForMillis)
		change.Until = c.env.Wall().UnixMilli() + change.ForMillis
	}
	change.Space = &catalog.Space{Name: asked.Name}
	change.Pattern, refusal = catalog.PauseText(asked.Pattern)
	return cmp.Or(refusal, change.Space.Check())
}

// AllowsDrop reports whether this node's catalog lets a shard delete a space. If not, it asks for the latest one.
func (c *Cluster) AllowsDrop(space uint64) bool {
	allows := c.state.AllowsDrop(space)
	if !allows && len(c.asks.waiting) == 0 {
		c.Sync(func(error) {})
	}
	return allows
}
