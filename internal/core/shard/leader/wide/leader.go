// Package wide is a leader's share in wide bags. As a bag's home, it decides when the bag gains and loses parts, and
// gives those their orders. As a part, it obeys them.
package wide

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Leader is a term's work on wide bags.
type Leader struct {
	*kernel.Term
	needs Needs
	rules widthRules

	spans      spans
	parts      parts
	widths     widths
	widening   widening
	respanning respanning
}

// Needs is what this feature asks of the rest of the leader.
type Needs struct {
	// TurnAwayDirected ends the waits that began while a bag of the space was narrow.
	TurnAwayDirected func(space uint64)
	// TrimNext follows an order, which may have brought a new cap.
	TrimNext func()
	// FollowClusterVersion brings the log up to the catalog's version.
	FollowClusterVersion func()
	// ListBag has the catalog list a bag that has become wide.
	ListBag func(space uint64, signature tuple.Signature, done func(error))
}

// New begins a term.
func New(term *kernel.Term, needs Needs) Leader {
	return Leader{
		Term: term, needs: needs, rules: newWidthRules(), widening: newWidening(),
		spans: spans{orders: map[partID]sentOrder{}, listAt: map[store.BagKey]time.Duration{}},
	}
}

// Tick runs the timers.
func (l *Leader) Tick() {
	l.tickWidening()
	l.tickSpans()
	l.tickParts()
}

// Handlers serve the commands of this feature.
var Handlers = kernel.Handlers[*Leader]{
	command.KindWiden:      {Serve: (*Leader).Propose, Applied: (*Leader).Widened},
	command.KindEnlist:     {Serve: (*Leader).serveEnlist, Applied: (*Leader).spansChanged},
	command.KindUnlist:     {Applied: (*Leader).spansChanged},
	command.KindSpans:      {Serve: kernel.Typed((*Leader).acceptSpans), Confirmed: (*Leader).serveSpans},
	command.KindObey:       {Serve: kernel.Typed((*Leader).serveObey), Applied: (*Leader).obeyed},
	command.KindClosePart:  {Applied: (*Leader).answerOrders},
	command.KindRespan:     {Applied: (*Leader).respanned},
	command.KindPartReport: {Serve: kernel.Typed((*Leader).servePartReport)},
	command.KindUndo:       {Serve: (*Leader).Propose, Applied: (*Leader).undoApplied},
	command.KindConverted:  {Applied: (*Leader).Widened},
}
