package worker

import (
	"context"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/sys/pace"
)

// No system clock stands still while a scheduler has suspended a worker and its programs. So the worker reads
// its own every readEvery, and a gap between two readings counts as longestGap at most.
const readEvery, longestGap = 100 * time.Millisecond, 250 * time.Millisecond

// awakeClock measures the time in which this process was not suspended. It is safe for concurrent use.
type awakeClock struct {
	mu      sync.Mutex
	readAt  time.Time
	elapsed time.Duration
}

// run keeps the clock going until ctx ends.
func (c *awakeClock) run(ctx context.Context) {
	for pace.Sleep(ctx, readEvery) {
		c.now()
	}
}

func (c *awakeClock) now() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.elapsed, c.readAt = c.elapsed+min(now.Sub(c.readAt), longestGap), now
	return c.elapsed
}

// countdown is a limit on awake time. The zero value never runs out.
type countdown struct {
	clock        *awakeClock
	began, limit time.Duration
}

// countDown starts a countdown, unless the limit is 0.
func (c *awakeClock) countDown(limit time.Duration) countdown {
	if limit == 0 {
		return countdown{}
	}
	return countdown{c, c.now(), limit}
}

func (c countdown) left() time.Duration { return c.limit - (c.clock.now() - c.began) }

func (c countdown) isUp() bool { return c.clock != nil && c.left() <= 0 }

// deadline is the earliest time at which it may be up, or zero.
func (c countdown) deadline() (deadline time.Time) {
	if c.clock != nil {
		deadline = time.Now().Add(c.left())
	}
	return deadline
}

// await reports whether a countdown that has a limit was up before ctx ended.
func (c countdown) await(ctx context.Context) bool {
	for !c.isUp() {
		if !pace.Sleep(ctx, c.left()) {
			return false
		}
	}
	return true
}
