// Package inspect describes a shard for people: its largest bags, their failures, and who holds their jobs.
package inspect

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// Leader is what a term keeps for display.
type Leader struct {
	*kernel.Term
	needs Needs

	// nextInspection has not begun, so more callers may share it. It may be nil.
	nextInspection *inspection
	listings       listings
	written        map[store.BagKey]uint64
	failures       map[store.BagKey]failures
	laters         map[store.BagKey]laters
	laterCounts    map[store.BagKey]uint64
}

// Needs is what this feature asks of the rest of the leader.
type Needs struct {
	// DescribeWaiters returns a report with only the blocked patterns, in any order, and the counters of matching.
	DescribeWaiters func(mostPatterns, mostBytes int) admin.Bags
	IsPaused        func(store.BagKey) bool
	// RefusesClaims reports whether a space is too far over its quota to start jobs.
	RefusesClaims func(space uint64) bool
}

// New begins a term.
func New(term *kernel.Term, needs Needs) Leader {
	return Leader{
		Term: term, needs: needs, written: map[store.BagKey]uint64{}, failures: map[store.BagKey]failures{},
		laters: map[store.BagKey]laters{}, laterCounts: map[store.BagKey]uint64{},
	}
}

// Handlers serve the commands of this feature.
var Handlers = kernel.Handlers[*Leader]{
	command.KindHeld:     {Serve: (*Leader).Confirm, Confirmed: (*Leader).queueHeld},
	command.KindInspect:  {Serve: (*Leader).Confirm, Confirmed: (*Leader).serveInspect},
	command.KindListBags: {Serve: (*Leader).Confirm, Confirmed: (*Leader).serveInspect},
}
