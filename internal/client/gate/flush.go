package gate

import (
	"context"

	"github.com/shardline/shardline/internal/protocol/workmsg"
)

// Flush returns once the cluster has answered the saves that a job has made so far, or the worker is gone.
// It precedes a put, since a save keeps all the values that are sealed when it arrives.
func (c *Client) Flush(ctx context.Context, claim string) error {
	return c.ask(ctx, new(workmsg.Writer).Begin("flush").Text("key", c.key).Text("claim", claim).End())
}
