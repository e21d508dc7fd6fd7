package command

import (
	"math"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Replaces reports whether one of a keep-best's tuples is strictly better than holder, which
// matches its pattern. Any number beats NaN.
func Replaces(u *wire.Update, holder []byte) bool {
	theirs, higher := tuple.FieldAt(holder, int(u.Field)), u.Kind == wire.KeepMax
	for rest, like := u.Operand, (tuple.Layout{}); len(rest) > 0; rest = rest[like.Size(rest):] {
		if ours := tuple.FieldAt(rest, int(u.Field)); isBetter(&ours, &theirs, higher) {
			return true
		}
	}
	return false
}

func isBetter(ours, theirs *tuple.Field, higher bool) bool {
	if ours.Kind != theirs.Kind {
		if ours.Kind == tuple.Float && math.IsNaN(ours.Float()) || theirs.Kind == tuple.Float && math.IsNaN(theirs.Float()) {
			return ours.Kind == tuple.Int
		}
		order := tuple.CompareNumbers(ours, theirs)
		return higher && order > 0 || !higher && order < 0
	}
	if theirs.Kind == tuple.Int {
		a, b := int64(ours.Bits), int64(theirs.Bits)
		return higher && a > b || !higher && a < b
	}
	a, b := ours.Float(), theirs.Float()
	return higher && a > b || !higher && a < b || math.IsNaN(b) && !math.IsNaN(a)
}
