// Package moves stores taken tuples again, at another priority or in another space.
package moves

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Kernel is what this package needs of the machine's kernel.
type Kernel interface {
	BoundLuggage(c *command.Take, pick *command.Pick)
	PackLuggage(space uint64, saved *wire.Saved) []byte
	HasNumberedBatches(space uint64) bool
	InsertHaul(bag store.BagKey, haul *command.Outcome) (first uint64)
	StandIn(bag store.BagKey, pattern []byte, pick *command.Pick) (seq uint64, found bool)
	StoreOrPost(space uint64, parcel *command.Parcel, receipts []command.Receipt) []command.Receipt
	Take(c *command.Take, pick *command.Pick) command.Outcome
}

// Groups is what this package needs of package groups.
type Groups interface {
	NoteDeparture(bag store.BagKey, note *wire.Note, count int)
}

// Outbox is what this package needs of package outbox.
type Outbox interface {
	Delivery(shard uint32, after uint64, maxBytes int) *command.Deliver
	Destinations() []uint32
	PositionOf(shard uint32, number uint64) uint64
	Positions(shard uint32) (delivered uint64, posted uint64)
	Post(message command.Message) command.Receipt
	PostUnawaited(posted base.Posted) command.Receipt
	Posted(receipt command.Receipt) *base.Posted
	Queued(shard uint32) []base.Posted
	Received(from uint32) uint64
}

// Spans is what this package needs of package spans.
type Spans interface {
	IsOpen(space uint64, signature []byte) bool
}

// Tallies is what this package needs of package tallies.
type Tallies interface {
	TallyMove(from store.BagKey, count uint64)
}

type wiring struct {
	*base.Common
	kernel  Kernel
	groups  Groups
	outbox  Outbox
	spans   Spans
	tallies Tallies
}

// Wire connects the feature to its machine. It comes before any other call.
func (st *State) Wire(common *base.Common, kernel Kernel, groups Groups, outbox Outbox, spans Spans, tallies Tallies) {
	st.wiring = wiring{common, kernel, groups, outbox, spans, tallies}
}
