package link

import "github.com/shardline/shardline/internal/core/shard/command"

// IsShipping reports whether the call waits for a batch to move to another space.
func (c *Call) IsShipping() bool { return c.Waiting() && c.command.Kind() == command.KindShip }

// AwaitsSilentShard reports whether a call is stalled by a shard that does not answer this node either.
// A stall alone may only mean that the shard is slow, or that this node must carry the messages there.
func (l *Links) AwaitsSilentShard(c *Call) bool {
	return c.Waiting() && c.Stalled() && l.IsStuck(c.stall.To)
}
