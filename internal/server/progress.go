package server

import (
	"sync/atomic"
	"time"
)

// A loop that has not ticked for stuckAfter counts as dead. Its peers wait as long.
const stuckAfter = 2500 * time.Millisecond

// One that has not ticked for behindAfter may be too late with a pong. That leaves a sweep time to get in first.
const behindAfter = 150 * time.Millisecond

// progress tells other goroutines whether the loop is stuck.
type progress struct {
	// backTickedAt and frontTickedAt are times since the start. The front ticks only after the back.
	backTickedAt, frontTickedAt atomic.Int64
}

func (l *loop) sinceTick() time.Duration {
	return time.Since(l.started) - time.Duration(l.front.progress.frontTickedAt.Load())
}

func (l *loop) isStuck() bool { return l.sinceTick() > stuckAfter }

func (l *loop) isBehind() bool { return l.sinceTick() > behindAfter }
