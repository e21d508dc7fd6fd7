package spans

import "github.com/shardline/shardline/internal/core/shard/command"

//go:generate go tool msgp -io=false -tests=false -unexported

// These records and keys are part of the stored format.

//msgp:tuple SpaceRecord PartRecord

// SpaceRecord is a spaceSpans.
type SpaceRecord struct {
	Space, Epoch uint64
	Bags         []command.WideBag
}

// PartRecord is a Part.
type PartRecord struct {
	Bag      string
	Home     uint32
	Order    uint8
	Epoch    uint64
	IsClosed bool
}
