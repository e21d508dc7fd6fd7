package wire

import (
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// ErrValueTooLarge refuses a value over limits.ValueBytes.
var ErrValueTooLarge = errcode.New(errcode.TooLarge, "a value has at most %d GiB", limits.ValueBytes>>30)

// Pieces is how many a value of this size has. An empty value has one.
func Pieces(size uint64) uint64 { return max((size+limits.PieceBytes-1)/limits.PieceBytes, 1) }

// IsOfValues reports whether op is one of those on large values.
func (op Op) IsOfValues() bool { return OpBeginPut <= op && op <= OpDeleteValue }
