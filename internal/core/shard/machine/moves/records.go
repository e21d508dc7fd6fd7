package moves

import "github.com/shardline/shardline/internal/core/shard/command"

//go:generate go tool msgp -io=false -tests=false -unexported

// These records and keys are part of the stored format.

//msgp:tuple relocationRecord Relocation AnnouncedRecord ExpectedRecord

// relocationRecord is one batch that has got another priority.
type relocationRecord struct{ Bags []Relocation }

// Relocation says that tuples have gone from one priority to another, where they are numbered from First.
type Relocation struct {
	Signature []byte
	From, To  uint8
	First     uint64
	// Steps has two numbers for each run of them: how far after the last one it began, and its length.
	Steps []int64
}

// AnnouncedRecord is the message that has announced a shipment, which has not ended, to one shard of Space.
type AnnouncedRecord struct {
	Shipment, Space uint64
	To              command.Receipt
}

// ExpectedRecord is an Expected.
type ExpectedRecord struct {
	From            uint32
	Shipment, Space uint64
	Pattern         []byte
}

// relocationPrefix begins the key of a relocationRecord. loadsKey is in a space to which a move may have brought numbered jobs.
const relocationPrefix, loadsKey = "P", "M"
