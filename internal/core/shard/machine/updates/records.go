package updates

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/protocol/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// These records and keys are part of the stored format.

//msgp:tuple PendingRecord Pending Conversion tryRecord

// PendingRecord is the queue of one family.
type PendingRecord struct {
	Bag     string
	Updates []Pending
}

// Pending is an update of a wide bag that has found no match at its home.
type Pending struct {
	Number uint64
	Update wire.Update
	// Request is nil for the update of a finish, which has come in Message.
	Request *command.Request
	Message base.MessageID
	// Try, unless it is zero, is the number under which the update has been sent to the part on Shard.
	Try   uint64
	Shard uint32
	// Sought follows from Update.
	Sought command.Sought `msg:"-"`
}

// Conversion gives floats, in the fields of Floats, to the family of an update that has come in Message.
type Conversion struct {
	Number, Space uint64
	Update        wire.Update
	Floats        uint64
	Message       base.MessageID
}

// tryRecord is a part's answer to its latest Try.
type tryRecord struct {
	Number   uint64
	Outcomes []command.Outcome
}

// These begin the keys of a tryRecord, of a family's fields that have become floats, and of a space's bits of updated bags.
const tryPrefix, convertedPrefix, updatedPrefix = "T", "F", "Bu"
