package server

import (
	"sync/atomic"
	"time"
)

// A loop that has not ticked for stuckAfter counts as dead. Its peers wait as long.
const stuckAfter = 2500 * time.Millisecond

// progress tells other goroutines whether the loop is stuck.
type progress struct {
	// backTickedAt and frontTickedAt are times since the start. The front ticks only after the back.
	backTickedAt, frontTickedAt atomic.Int64
}

func (l *loop) isStuck() bool {
	return time.Since(l.started)-time.Duration(l.front.progress.frontTickedAt.Load()) > stuckAfter
}
