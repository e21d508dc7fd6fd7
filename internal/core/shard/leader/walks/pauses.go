package walks

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A caller with a short time-out, as over HTTP, asks again and again, each time through another gateway. If each try
// began anew, a walk that is longer than a try would never end. So one whose call is withdrawn pauses, and goes on for
// the next equal call. Nothing shows that this is a retry, so the answer must be as new as any: a paused walk
// still observes, and is given up once it cannot make up for a change.

// mostPaused bounds those of a shard.
const mostPaused = 8

type pausedWalk struct {
	*run
	// asked is the command that it answers.
	asked string
	until time.Duration
}

func askedBy(c *kernel.Call) string { return string(wire.Append([]byte{byte(c.Kind)}, c.Command)) }

// pause ends the walks that are of no further use, and keeps the others.
func (l *Leader) pause(c *kernel.Call, r *run) {
	if !r.isObserving || !r.isCurrent() || r.pager.lastReader().Waiting() {
		l.endWalk(r)
		return
	}
	if len(l.paused) == mostPaused {
		l.endWalk(l.paused[0].run)
		l.paused = slices.Delete(l.paused, 0, 1)
	}
	r.wasPaused, l.paused = true, append(l.paused, pausedWalk{r, askedBy(c), l.Now() + kernel.RetriedWithin})
}

// resume returns the oldest paused walk that can answer a call, or nil.
func (l *Leader) resume(c *kernel.Call) *run {
	if len(l.paused) == 0 {
		return nil
	}
	asked := askedBy(c)
	at := slices.IndexFunc(l.paused, func(p pausedWalk) bool { return p.asked == asked && p.isCurrent() })
	if at < 0 {
		return nil
	}
	r := l.paused[at].run
	l.paused = slices.Delete(l.paused, at, at+1)
	return r
}

func (l *Leader) tickPauses() {
	l.paused = slices.DeleteFunc(l.paused, func(p pausedWalk) bool {
		isOver := l.Now() >= p.until || !p.isCurrent()
		if isOver {
			l.endWalk(p.run)
		}
		return isOver
	})
}
