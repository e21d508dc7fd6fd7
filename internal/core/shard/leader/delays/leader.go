// Package delays runs a shard's clock, and logs the readings at which delayed tuples fall due.
package delays

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// Host is the leaders of one node, which share a budget. Its zero value is ready.
type Host struct {
	// leaders are in the order in which their terms began.
	leaders []*Leader
}

// New begins a term. appliedAt is when this replica applied the clock's last reading, or else was opened.
func New(term *kernel.Term, host *Host, appliedAt time.Duration) Leader {
	l := Leader{Term: term, host: host}
	l.startShardClock(appliedAt)
	return l
}

// Start has the host promote this leader's tuples.
func (l *Leader) Start() { l.host.leaders = append(l.host.leaders, l) }

// Stop undoes Start.
func (l *Leader) Stop() {
	l.host.leaders = slices.DeleteFunc(l.host.leaders, func(other *Leader) bool { return other == l })
}

// Handlers serve the commands of this feature.
var Handlers = kernel.Handlers[*Leader]{
	command.KindPromote: {Applied: (*Leader).promoted},
}
