package command

import (
	"math"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Replaces reports whether a keep-best's tuple is strictly better than holder, which
// matches its pattern. Any number beats NaN.
func Replaces(u *wire.Update, holder []byte) bool {
	ours, theirs := tuple.FieldAt(u.Operand, int(u.Field)), tuple.FieldAt(holder, int(u.Field))
	higher := u.Kind == wire.KeepMax
	if theirs.Kind == tuple.Int {
		a, b := int64(ours.Bits), int64(theirs.Bits)
		return higher && a > b || !higher && a < b
	}
	a, b := ours.Float(), theirs.Float()
	return higher && a > b || !higher && a < b || math.IsNaN(b) && !math.IsNaN(a)
}
