package command

import (
	"slices"

	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// These need cluster version 4. See machine/puts.go.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple ValueID BeginPut PutPiece SealPut DeleteValue DropPieces EndPuts TouchPut GetPiece ListValues

// ValueID names a value by the shard that has its record, and by a number that this shard gives out only once.
type ValueID struct {
	Home   uint32
	Serial uint64
}

// IDOf returns a value's ID.
func IDOf(v *wire.Value) ValueID { return ValueID{v.Shard, v.Serial} }

// ScatteredSerial is a bit of every serial from version 7 on. The pieces of an earlier value lie on the shards right
// behind its home, so all the states of one bag are on the same few, and their nodes have unequal shares.
const ScatteredSerial = 1 << 62

// IsHeadless reports whether the value is a state whose put began with no bytes. Its piece 0 is empty, and the
// state's are numbered from 1. So the one shard that has all of a bag's claims takes no more bytes than any other.
func (id ValueID) IsHeadless() bool { return id.Serial&ScatteredSerial != 0 && id.Serial&1 == 1 }

// Pieces is how many the value has, if it has this size.
func (id ValueID) Pieces(size uint64) uint64 {
	if id.IsHeadless() && size > 0 {
		return wire.Pieces(size) + 1
	}
	return wire.Pieces(size)
}

// ShardOf returns the shard that has one of the value's pieces. The mapping is part of the stored format.
func (id ValueID) ShardOf(piece, shards uint32) uint32 {
	const others, goldenRatio = limits.ValueShards - 1, 0x9e3779b97f4a7c15
	place := piece % limits.ValueShards
	if place > 0 && id.Serial&ScatteredSerial != 0 {
		place = 1 + (place+uint32(id.Serial*goldenRatio>>32%others))%others
	}
	return (id.Home + place) % shards
}

// ShardsOf lists, in order, the shards that have the value's first pieces.
func (id ValueID) ShardsOf(pieces, shards uint32) (list []uint32) {
	for piece := range pieces {
		list = append(list, id.ShardOf(piece, shards))
	}
	slices.Sort(list)
	return slices.Compact(list)
}

// BeginPut opens a put on its home, and stores the first piece. The outcome's Count is the value's serial.
type BeginPut struct {
	Request
	// Claim is the secret of the claim whose finish is to store the value, or nil.
	Claim *uint64
	Data  []byte `msg:",zerocopy"`
}

// PutPiece stores a later piece.
type PutPiece struct {
	Request
	ID     ValueID
	Piece  uint32
	ForJob bool
	Data   []byte `msg:",zerocopy"`
}

// PieceBytes is the size of the piece that a command brings, if any.
func PieceBytes(c Command) int {
	switch c := c.(type) {
	case *BeginPut:
		return len(c.Data)
	case *PutPiece:
		return len(c.Data)
	}
	return 0
}

// SealPut says that all of an open put's pieces are stored.
type SealPut struct {
	Request
	Value  wire.Value
	ForJob bool
}

// DeleteValue deletes a value in any state, or else all that some consecutive claims have put so far.
type DeleteValue struct {
	Request
	Value      *wire.Value
	FirstClaim uint64
	Claims     uint32
}

// DropPieces deletes a shard's pieces of a value, and has it refuse later ones.
type DropPieces struct {
	Space uint64
	ID    ValueID
	// Floor is at most the serial of any put that is open at the value's home, or will be.
	Floor uint64
	// WasOpen says that pieces may still be on their way.
	WasOpen bool
}

// EndPuts gives up the Idle puts that are still open, and forgets the values whose pieces have been Dropped.
type EndPuts struct{ Idle, Dropped []uint64 }

// TouchPut tells a leader that an open put's client is alive.
type TouchPut struct{ Space, Serial uint64 }

// GetPiece is answered with a piece as the outcome's Tuples. The home also checks that the value is stored.
type GetPiece struct {
	Space uint64
	Value wire.Value
	// OnlyChecks leaves the piece out.
	OnlyChecks bool
}

// ListValues is answered with the records of the next stored values from a serial on, end to end in the Body.
type ListValues struct{ Space, From uint64 }

// ValuesPerPage is how many that answer has, unless the shard has no more.
var ValuesPerPage = threshold.Of(512, 2)

// NoValue is the outcome of a read of a value that is not stored.
func NoValue() Outcome {
	return Refuse(errcode.New(errcode.NoValue, "there is no such value; it was deleted, or the job that put it has not finished"))
}

func (c *DropPieces) space() uint64 { return c.Space }
func (c *TouchPut) space() uint64   { return c.Space }
func (c *GetPiece) space() uint64   { return c.Space }
func (c *ListValues) space() uint64 { return c.Space }

//revive:disable:exported

func (*BeginPut) Kind() Kind    { return KindBeginPut }
func (*PutPiece) Kind() Kind    { return KindPutPiece }
func (*SealPut) Kind() Kind     { return KindSealPut }
func (*DeleteValue) Kind() Kind { return KindDeleteValue }
func (*DropPieces) Kind() Kind  { return KindDropPieces }
func (*EndPuts) Kind() Kind     { return KindEndPuts }
func (*TouchPut) Kind() Kind    { return KindTouchPut }
func (*GetPiece) Kind() Kind    { return KindGetPiece }
func (*ListValues) Kind() Kind  { return KindListValues }
