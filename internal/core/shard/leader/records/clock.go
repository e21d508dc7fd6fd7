package records

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// The cluster's clock follows any node's calendar forward, and clients stamp their requests with it. If it fell
// back at a restart of all nodes, their retries would seem to come from the future. So each entry has the
// clock, a new leader goes on from the last one, and an idle shard logs a clock that has left its calendar far behind.

func (l *Leader) keepClock() {
	f, now := &l.forgetting, l.Links.Clock.Now()
	if now > max(l.Machine.Clock(), f.keptClock, l.WallMillis())+uint64(limits.StampLead.Milliseconds())/2 {
		f.keptClock = now
		l.ProposeOwn(&command.Forget{}) // It forgets nothing.
	}
}
