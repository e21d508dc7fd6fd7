package link

import (
	"time"

	"github.com/shardline/shardline/internal/core/env"
)

// Clock counts milliseconds. It starts at the calendar time, runs on monotonic time,
// and jumps forward to the latest reading of any node that it hears from. Requests
// are stamped with it so that old records can be dropped; no answer depends on its
// being right.
type Clock struct {
	env    env.Env
	offset uint64
}

func newClock(e env.Env) *Clock {
	c := &Clock{env: e}
	c.Observe(uint64(max(e.Wall().UnixMilli(), 1)))
	return c
}

// Now never goes back.
func (c *Clock) Now() uint64 { return c.offset + uint64(c.env.Now()/time.Millisecond) }

// Offset changes only when the clock jumps.
func (c *Clock) Offset() uint64 { return c.offset }

// Observe moves the clock forward to stamp. Small differences are left alone, or
// rounding would make two nodes push each other ahead.
func (c *Clock) Observe(stamp uint64) {
	if now := c.Now(); stamp > now+1000 {
		c.offset += stamp - now
	}
}
