// Package updates runs adds, sets, swaps and keep-bests, also when their match is on another shard or mixes ints and floats.
package updates

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Kernel is what this package needs of the machine's kernel.
type Kernel interface {
	CopyMatch(bag store.BagKey, seq uint64, match []byte, page *command.Outcome)
	Decided(c *command.Request) command.Outcome
	Insert(bag store.BagKey, count int, batch []byte) (first uint64)
	PutNote(bag store.BagKey, seq uint64, note wire.Note)
	RecordUpdate(c *command.Request, outcome command.Outcome)
	Remove(bag store.BagKey, span command.Span, haul *command.Outcome)
	RemoveReplaced(bag store.BagKey, seq uint64, pattern []byte, scratch []byte) []wire.Note
}

// Caps is what this package needs of package caps.
type Caps interface {
	InheritCap(bag store.BagKey)
}

// Moves is what this package needs of package moves.
type Moves interface {
	ExpectsAny() bool
	MayBringMatch(space uint64, pattern *tuple.Pattern) bool
}

// Outbox is what this package needs of package outbox.
type Outbox interface {
	Hold(message base.MessageID)
	LastLoss() uint64
	NextNumber(shard uint32, after uint64) (number uint64, gapless uint64)
	Post(message command.Message) command.Receipt
	Release(message base.MessageID)
}

// Spans is what this package needs of package spans.
type Spans interface {
	Enlist(c *command.Enlist)
	Epoch(space uint64) uint64
	IsWide(space uint64, area wire.Area, pattern []byte) bool
	LacksPart(bag store.BagKey) bool
	Obey(c *command.Obey)
	Order(bag command.Bag, part command.Listed) *command.Obey
	Span(space uint64, signature []byte) *command.WideBag
	WideBags(space uint64) []command.WideBag
	Widen(c *command.Widen, _ *command.Decision) command.Outcome
}

type wiring struct {
	*base.Common
	kernel Kernel
	caps   Caps
	moves  Moves
	outbox Outbox
	spans  Spans
}

// Wire connects the feature to its machine. It comes before any other call.
func (st *State) Wire(common *base.Common, kernel Kernel, caps Caps, moves Moves, outbox Outbox, spans Spans) {
	st.wiring = wiring{common, kernel, caps, moves, outbox, spans}
}
