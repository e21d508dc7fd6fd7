package requests

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
)

//go:generate go tool msgp -io=false -tests=false -unexported

// These records and keys are part of the stored format.

//msgp:tuple Generation namedRecord SlotID

// Record is the latest request of one slot of one client.
type Record struct {
	Client  uint64 `msg:"c"`
	Slot    uint32 `msg:"l"`
	Attempt uint32 `msg:"t"`
	Seq     uint64 `msg:"q"`
	Space   uint64 `msg:"s"`
	// Stamp is the request's. Seen is the later of that and the time of its outcome.
	Stamp   uint64          `msg:"z"`
	Seen    uint64          `msg:"e"`
	Outcome command.Outcome `msg:"o"`
	// haul stands for Outcome.Tuples unless it is nil. Only an unsaved record has one.
	haul *store.Haul `msg:"-"`
	// unsaved is set until the record is saved or forgotten. From then on, nothing else in it changes.
	unsaved bool `msg:"-"`
	// spilled is set on a copy that was read from a generation.
	spilled bool `msg:"-"`
}

// Generation describes the slot records that were moved to the store over some minutes.
type Generation struct {
	// Began is the stamp at which it was started. Stamp and Seen are the latest of its records'.
	Began, Stamp, Seen uint64
	Records, Bytes     int
}

type namedRecord struct {
	Digest  uint64
	Outcome command.Outcome
}

// SlotID names one slot of one client.
type SlotID struct {
	client uint64
	slot   uint32
}

// These begin the keys of a slot's record, and of a name's outcome and attempt in force. The last two go when their space is dropped.
const SlotPrefix, NamePrefix, HomePrefix = "s", "n", "h"
