package loop

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A job starts with reads that are at most two seconds old. Their age counts from the request,
// since a reply may lie in the socket of a suspended worker for any time. The request's wait at a busy node is
// left out, or each job would add a read to that node's load.
const freshReads = oldestStart

// mostRereads is how often a job's reads are made again because making them took too long.
const mostRereads = 2

// missingReads returns those that must be made before a job starts at this time.
func (s *Slot) missingReads(c *claimed.Job, at time.Duration) claimed.ReadSet {
	missing := c.Unread
	for i, read := range c.Reads {
		if read == nil || at-c.Requested-c.Waited > freshReads || c.Requested < s.readsFrom {
			missing |= 1 << i
		}
	}
	return missing
}

// awaitReads gives a job that is about to start a fresh match for each of its reads.
func (s *Slot) awaitReads(ctx context.Context, c *claimed.Job, now time.Duration) error {
	all, readAt := claimed.ReadSet(1<<len(c.Reads)-1), c.Requested+c.Waited
	c.Unread = s.missingReads(c, now)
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
