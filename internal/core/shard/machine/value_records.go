package machine

import "github.com/shardline/shardline/internal/protocol/wire"

//go:generate go tool msgp -io=false -tests=false -unexported

// The records of large values. They are part of the stored format.

//msgp:tuple putRecord pieceRecord fenceRecord

// putRecord is a value at its home, while it is not stored yet or no longer. It has a Hash once it has been sealed.
type putRecord struct {
	Space uint64
	Value wire.Value
	Claim *uint64
	// Spread is how many shards may have pieces, counted from the home.
	Spread   uint32
	IsDoomed bool
}

// pieceRecord names the bulk record that is a piece, as a [wire.PieceTuple].
type pieceRecord struct{ Number, Bytes uint64 }

// fenceRecord says which values of one home take no more pieces: those below Floor, and the Closed ones.
type fenceRecord struct {
	Floor  uint64
	Closed []uint64
}
