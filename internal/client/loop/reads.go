package loop

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A job starts with reads that are at most two seconds old. Their age counts from the request,
// since a reply may lie in the socket of a suspended worker for any time.
const freshReads = oldestStart

// mostRereads is how often a job's reads are made again because making them took too long.
const mostRereads = 2

// awaitReads gives a job that is about to start a fresh match for each of its reads.
func awaitReads(ctx context.Context, c *claimed.Job, now time.Duration) error {
	all, readAt := claimed.ReadSet(1<<len(c.Reads)-1), c.Requested
	for i, read := range c.Reads {
		if read == nil || now-readAt > freshReads {
			c.Unread |= 1 << i
		}
	}
	for round := 0; c.Unread != 0; round++ {
		asked := c.Unread
		if asked == all {
			readAt = clock()
		}
		if err := c.Terms.CompleteReads(ctx, wire.OpRd, []claimed.Job{*c}); err != nil {
			return err
		}
		// While one read waited for a match, the others may have grown old. On a slow link they always will.
		c.Unread = 0
		if len(c.Reads) > 1 && round < mostRereads && clock()-readAt > freshReads {
			c.Unread = all
		}
	}
	return nil
}
