// Package requests keeps the outcomes of clients' requests, so that each runs once, and undoes takes from those records.
package requests

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Kernel is what this package needs of the machine's kernel.
type Kernel interface {
	Failed() bool
	InsertHaul(bag store.BagKey, haul *command.Outcome) (first uint64)
	Run(logged *command.Logged) command.Outcome
}

// Groups is what this package needs of package groups.
type Groups interface {
	FreeReportsOf(client uint64, slot uint32)
	FreeReportsOfTake(take *command.Request)
}

// Spans is what this package needs of package spans.
type Spans interface {
	Epoch(space uint64) uint64
	HasParts() bool
	IsClosed(bag store.BagKey) bool
	IsWide(space uint64, area wire.Area, pattern []byte) bool
}

// Tallies is what this package needs of package tallies.
type Tallies interface {
	UntallyRemoval(bag store.BagKey, count uint64)
}

type wiring struct {
	*base.Common
	kernel  Kernel
	groups  Groups
	spans   Spans
	tallies Tallies
}

// Wire connects the feature to its machine. It comes before any other call.
func (st *State) Wire(common *base.Common, kernel Kernel, groups Groups, spans Spans, tallies Tallies) {
	st.wiring = wiring{common, kernel, groups, spans, tallies}
}
