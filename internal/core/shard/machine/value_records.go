package machine

import "github.com/shardline/shardline/internal/protocol/wire"

//go:generate go tool msgp -io=false -tests=false -unexported

// The records of large values. They are part of the stored format.

//msgp:tuple putRecord shareRecord fenceRecord

// putRecord is a value at its home, while it is not stored yet or no longer. It has a Hash once it has been sealed.
type putRecord struct {
	Space uint64
	Value wire.Value
	Claim *uint64
	// Spread is how many shards may have pieces, counted from the home.
	Spread   uint32
	IsDoomed bool
}

// shareRecord describes the pieces of one value on one shard.
type shareRecord struct {
	// Places has a bit for each remainder of their numbers, divided by limits.ValueShards. Last is the highest number.
	Places uint64
	Last   uint32
	Bytes  uint64
}

// fenceRecord says which values of one home take no more pieces: those below Floor, and the Closed ones.
type fenceRecord struct {
	Floor  uint64
	Closed []uint64
}
