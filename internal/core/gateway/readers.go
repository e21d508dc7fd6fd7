package gateway

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// A leader cannot tell a scan that has paused from one whose program has ended, and a move waits only for the
// first kind. So a gateway names the views of its connected clients until their pages have been served.

// readersEvery is well under the time after which a leader takes a view for abandoned.
const readersEvery = 500 * time.Millisecond

// noteView comes when the client is given a shard's cursor.
func (c *Client) noteView(shard uint32, cursor []byte) {
	at, _ := command.ReadCursor(cursor)
	views := c.views[shard]
	place, isKnown := slices.BinarySearch(views, at.View)
	if at.View == 0 || isKnown {
		return
	}
	if c.views == nil {
		c.views = map[uint32][]uint64{}
	}
	if c.views[shard] = slices.Insert(views, place, at.View); len(views) == 0 {
		c.reportViewsSoon(shard)
	}
}

func (c *Client) reportViewsSoon(shard uint32) {
	c.gateway.after(readersEvery, func() {
		if !c.isOpen() {
			return
		}
		c.gateway.call(shard, &command.Readers{Views: slices.Clone(c.views[shard])}, func(a *command.Answer) {
			c.views[shard] = slices.DeleteFunc(c.views[shard], func(view uint64) bool {
				_, hasEnded := slices.BinarySearch(a.Claims, view)
				return hasEnded
			})
			if len(c.views[shard]) > 0 {
				c.reportViewsSoon(shard)
			} else {
				delete(c.views, shard)
			}
		})
	})
}
