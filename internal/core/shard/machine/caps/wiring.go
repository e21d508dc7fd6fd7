// Package caps keeps only the best tuples of a capped bag, and sees to it that no bag is both capped and claimed from.
package caps

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
)

// Kernel is what this package needs of the machine's kernel.
type Kernel interface {
	Insert(bag store.BagKey, count int, batch []byte) (first uint64)
	IsEmpty(bag store.BagKey) bool
	KeptOut(bag store.BagKey, count int)
	Remove(bag store.BagKey, span command.Span, haul *command.Outcome)
	ShowsJobs(bag store.BagKey) bool
}

// Spans is what this package needs of package spans.
type Spans interface {
	HasHadPart(bag store.BagKey) bool
	IsOfWideBag(bag store.BagKey) bool
	RenewOrders(bag command.Bag)
}

// Tallies is what this package needs of package tallies.
type Tallies interface {
	TallyRemoval(bag store.BagKey, count uint64)
}

type wiring struct {
	*base.Common
	kernel  Kernel
	spans   Spans
	tallies Tallies
}

// Wire connects the feature to its machine. It comes before any other call.
func (st *State) Wire(common *base.Common, kernel Kernel, spans Spans, tallies Tallies) {
	st.wiring = wiring{common, kernel, spans, tallies}
}
