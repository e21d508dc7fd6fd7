// Package groups counts the members of groups of jobs, and releases a group's last job once they have all ended.
package groups

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Kernel is what this package needs of the machine's kernel.
type Kernel interface {
	Discard(bag store.BagKey, seq uint64)
	EachClaimedNote(visit func(space uint64, note *wire.Note, count int))
	EachStoredNote(space uint64, visit func(key string, note *wire.Note, count int))
	Insert(bag store.BagKey, count int, batch []byte) (first uint64)
	IsOfDrain(c *command.Request) bool
	PutRunNote(bag store.BagKey, span command.Span, note wire.Note)
	StoreOrPost(space uint64, parcel *command.Parcel, receipts []command.Receipt) []command.Receipt
	WalkNotes(next *base.RecordCursor, most int, visit func(space uint64, note *wire.Note, count int)) (ended bool)
}

// Delays is what this package needs of package delays.
type Delays interface {
	Insert(bag store.BagKey, count int, batch []byte, millis uint64, comebacks uint8) (store.BagKey, uint64)
	InsertHeld(bag store.BagKey, job []byte) (seq uint64)
	ReleaseHeld(bag store.BagKey, seq uint64)
}

// Outbox is what this package needs of package outbox.
type Outbox interface {
	Destinations() []uint32
	Hold(message base.MessageID)
	IsUnderWay(r command.Receipt) bool
	PostUnawaited(posted base.Posted) command.Receipt
	Queued(shard uint32) []base.Posted
	Release(message base.MessageID)
}

type wiring struct {
	*base.Common
	kernel Kernel
	delays Delays
	outbox Outbox
}

// Wire connects the feature to its machine. It comes before any other call.
func (st *State) Wire(common *base.Common, kernel Kernel, delays Delays, outbox Outbox) {
	st.wiring = wiring{common, kernel, delays, outbox}
}
