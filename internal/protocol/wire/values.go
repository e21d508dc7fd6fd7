package wire

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// ErrValueTooLarge refuses a value over limits.ValueBytes.
var ErrValueTooLarge = errcode.New(errcode.TooLarge, "a value has at most %d GiB", limits.ValueBytes>>30)

// Pieces is how many a value of this size has. An empty value has one.
func Pieces(size uint64) uint64 { return max((size+limits.PieceBytes-1)/limits.PieceBytes, 1) }

// IsOfValues reports whether op is one of those on large values.
func (op Op) IsOfValues() bool { return OpBeginPut <= op && op <= OpDeleteValue || op == OpAskTurn }

// A piece is stored and read as a tuple of one field, whose length always takes four bytes.
const pieceStart, pieceHeadBytes = "\x91\xc6", 6

// PieceTuple returns a copy of a piece in that form.
func PieceTuple(piece []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte(pieceStart), uint32(len(piece))), piece...)
}

// Piece returns the bytes in the reply to an OpGetPiece.
func (r *Reply) Piece() []byte { return r.Tuples[min(pieceHeadBytes, len(r.Tuples)):] }
