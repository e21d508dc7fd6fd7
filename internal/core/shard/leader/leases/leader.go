// Package leases decides when claims end. It times them, hears from the gateways which workers are connected, and
// logs the expiries. It may end a claim late, but never early.
package leases

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/store"
)

// Needs is what this feature asks of the rest of the leader.
type Needs struct {
	// LogStandstill is how long the log has had entries in flight without applying one.
	LogStandstill func() time.Duration
	// IsSearching reports whether a Settle still waits for a search.
	IsSearching func(*kernel.Call) bool
	// WaitingFinishes returns those that wait for other shards. The caller keeps the slice.
	WaitingFinishes func() []*kernel.Finish
	// MayBeWanted is false if no taker waits for any of so many spared jobs of a bag, and IsWanted tells of one job.
	// Each sweep of the spared jobs has a higher number.
	MayBeWanted func(bag store.BagKey, spared int, sweep uint64, budget *int) bool
	IsWanted    func(bag store.BagKey, job []byte, sweep uint64) bool
	// ClaimsAreFull reports whether claims fill their share of the node's memory.
	ClaimsAreFull func() bool
	// CountExpired adds to the node's statistics.
	CountExpired func(claims uint64)
}

// New begins a term.
func New(term *kernel.Term, needs Needs) Leader {
	return Leader{Term: term, needs: needs, timers: map[uint64]*timer{}, retrying: map[uint64]time.Duration{}}
}

// CheckIfDue looks at the leases if it is time to, and reports whether it was.
func (l *Leader) CheckIfDue() bool {
	isDue := l.Now() >= l.nextCheck
	if isDue {
		l.checkLeases()
	}
	return isDue
}

// Timers counts the claims that have one.
func (l *Leader) Timers() int { return len(l.timers) }

// Handlers serve the commands of this feature.
var Handlers = kernel.Handlers[*Leader]{
	command.KindRenew:     {Serve: kernel.Typed((*Leader).serveRenew), Confirmed: kernel.Typed((*Leader).answerRenew), Applied: (*Leader).answerWithAge},
	command.KindHeartbeat: {Serve: kernel.Typed((*Leader).serveHeartbeat)},
	command.KindReport:    {Serve: kernel.Typed((*Leader).serveReport), Confirmed: (*Leader).answerReport},
	command.KindAssign:    {Applied: (*Leader).assignApplied},
	command.KindExpire:    {Applied: (*Leader).leaseCommandApplied},
	command.KindElapse:    {Applied: (*Leader).leaseCommandApplied},
}
