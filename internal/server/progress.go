package server

import (
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/env"
)

const (
	// lateAfter is more than the gap between the ticks of an idle node.
	lateAfter = (cluster.QuietTicks + 2) * env.TickInterval
	// A node is busy from busyPercent. Its sockets, log and store then use as much again.
	busyPercent = 25
	// A loop that has not ticked for stuckAfter counts as dead. Its peers wait as long.
	stuckAfter = 2500 * time.Millisecond
)

// progress tells other goroutines whether the loop keeps up, is busy, or is stuck.
type progress struct {
	// backTickedAt and frontTickedAt are times since the start. The front ticks only after the back.
	backTickedAt, frontTickedAt atomic.Int64
	// percent is how much of a core turns have lately filled.
	percent atomic.Int64
}

func (l *loop) since(at *atomic.Int64) time.Duration {
	return time.Since(l.started) - time.Duration(at.Load())
}

func (l *loop) isStuck() bool { return l.since(&l.front.progress.frontTickedAt) > stuckAfter }

// isBusy reports whether other work competes with a client's.
func (l *loop) isBusy() bool {
	p := &l.front.progress
	return p.percent.Load() >= busyPercent || l.peers.IsBehind() || l.since(&p.frontTickedAt) > lateAfter
}
