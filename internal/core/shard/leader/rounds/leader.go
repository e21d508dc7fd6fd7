// Package rounds runs the pending updates of wide bags at their home. It finds each one's match among the parts, has
// it run there, and converts ints to floats where a sum needs that.
package rounds

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Leader is a term's work on pending updates.
type Leader struct {
	*kernel.Term
	needs Needs

	families map[store.BagKey]*family
	creations
	conversions conversions
}

// Needs is what this feature asks of the rest of the leader.
type Needs struct {
	// ProposeEffects logs a Resolve, once it has the search hints that it needs.
	ProposeEffects func(*kernel.Call)
	// StandingWatch returns the pattern of a watch that has had no match, or nil if it has ended.
	StandingWatch func(token uint64) *tuple.Pattern
	// AnswerRecheck and WakeExpecting go on with the probes that have waited for a round.
	AnswerRecheck func(*kernel.Call)
	WakeExpecting func()
	// FollowPending goes on with the calls whose updates may no longer be pending.
	FollowPending func()
	// Widened follows an entry that has widened a bag, and SendOrders one after which a part may drain.
	Widened    func(*kernel.Call, command.Outcome)
	SendOrders func(space uint64)
}

// New begins a term.
func New(term *kernel.Term, needs Needs) Leader {
	return Leader{Term: term, needs: needs, families: map[store.BagKey]*family{}}
}

// StopRounds withdraws the probes and the Tries.
func (l *Leader) StopRounds() {
	for _, f := range l.sortedFamilies() {
		l.stopFamily(f)
	}
}

// Handlers serve the commands of this feature.
var Handlers = kernel.Handlers[*Leader]{
	command.KindResolve: {Applied: (*Leader).resolveApplied},
	command.KindTried:   {Applied: (*Leader).triedApplied},
	command.KindConvert: {Serve: (*Leader).serveConvert},
}
