package command

import (
	"math"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Replaces reports whether a keep-best's tuple is strictly better than holder, which
// matches its pattern. Any number beats NaN.
func Replaces(u *wire.Update, holder []byte) bool {
	var scratch [2][8]tuple.Field
	ours, theirs := &tuple.Fields(u.Operand, scratch[0][:])[u.Field], &tuple.Fields(holder, scratch[1][:])[u.Field]
	higher := u.Kind == wire.KeepMax
	if theirs.Kind == tuple.Int {
		a, b := int64(ours.Bits), int64(theirs.Bits)
		return higher && a > b || !higher && a < b
	}
	a, b := ours.Float(), theirs.Float()
	return higher && a > b || !higher && a < b || math.IsNaN(b) && !math.IsNaN(a)
}
