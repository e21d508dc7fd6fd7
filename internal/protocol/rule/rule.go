// Package rule makes and reads the updates behind the command line's --keep-max, --keep-min and --add.
//
// Such an update follows from one result tuple. Scripts print -11 for -11.0, so the update names the
// fields in which an int and a float of one value are the same. See journal/requests/ints-and-floats.md.
package rule

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// largestExact is the int up to which a float rounds none.
const largestExact = 1 << 53

// Update keeps one best tuple for each signature, or one sum for each value of the other fields. It is typed.
func Update(kind wire.UpdateKind, field int, result []tuple.Field) wire.Update {
	u := wire.Update{Kind: kind, Field: uint32(field)}
	if kind != wire.Add {
		u.Pattern, u.Operand = tuple.AppendSignature(nil, result).Pattern(), tuple.AppendFields(nil, result)
		u.Initial = u.Operand
		return u
	}
	sum := slices.Clone(result)
	sum[field].Bits = 0
	u.Initial = tuple.AppendFields(nil, sum)
	sum[field].Wild = true
	u.Pattern, u.Operand = tuple.AppendFields(nil, sum), tuple.AppendFields(nil, result[field:field+1])
	return u
}

// ByValue is Update with ints and floats alike.
func ByValue(kind wire.UpdateKind, field int, result []tuple.Field) wire.Update {
	u := Update(kind, field, result)
	u.Numbers = Numbers(result)
	return u
}

// Result returns the tuple from which a checked update would follow.
func Result(u *wire.Update) []tuple.Field {
	if u.Kind != wire.Add {
		return tuple.Fields(u.Operand, nil)
	}
	result := tuple.Fields(u.Initial, nil)
	result[u.Field] = tuple.FieldAt(u.Operand, 0)
	return result
}

// FieldsOf has a bit for each field after the first that has this type.
func FieldsOf(s tuple.Signature, kind tuple.Kind) (fields uint64) {
	for i, own := range s.Shape()[2:] {
		if tuple.Kind(own) == kind {
			fields |= 2 << i
		}
	}
	return fields
}

// Numbers has a bit for each int or float after a result's first field.
func Numbers(result []tuple.Field) uint64 {
	s := tuple.AppendSignature(nil, result)
	return FieldsOf(s, tuple.Int) | FieldsOf(s, tuple.Float)
}

// AreAlike reports whether two signatures differ at most by int against float, and only in these fields.
func AreAlike(a, b tuple.Signature, numbers uint64) bool {
	if a[0] != b[0] || string(a.First()) != string(b.First()) {
		return false
	}
	for i, kind := range a.Shape()[1:] {
		if other := b[1+i]; kind != other && (numbers>>i&1 == 0 || !tuple.Kind(kind).IsNumber() || !tuple.Kind(other).IsNumber()) {
			return false
		}
	}
	return true
}

// Footprint returns a pattern's fields that accept every tuple which u may change or store.
func Footprint(u *wire.Update) []tuple.Field {
	fields := tuple.Fields(u.Pattern, nil)
	for i := range fields {
		if u.Numbers>>i&1 == 1 || u.Kind == wire.Add && i == int(u.Field) {
			fields[i] = tuple.Field{Kind: tuple.Any, Wild: true}
		}
	}
	return fields
}

// HasRoom reports whether a tuple stays within the limit of size, however many of its ints become floats.
func HasRoom(t []tuple.Field) bool {
	const headerBytes, floatBytes = 3, 9
	size := headerBytes
	for i := range t {
		size += floatBytes + len(t[i].Data)
	}
	return size <= limits.TupleBytes
}

// Widen makes floats of the ints in these fields of one of u's tuples, and reports whether it changed any. An int that a
// float could round stays as it is, unless it is the sum, to which a float may be added.
func Widen(u *wire.Update, t []tuple.Field, floats uint64) (changed bool) {
	if !HasRoom(t) {
		return false
	}
	for i := range t {
		n := int64(t[i].Bits)
		isSum := u.Kind == wire.Add && i == int(u.Field)
		if floats>>i&1 == 1 && t[i].Kind == tuple.Int && (isSum || -largestExact <= n && n <= largestExact) {
			t[i], changed = tuple.Field{Kind: tuple.Float, Bits: math.Float64bits(float64(n))}, true
		}
	}
	return changed
}

// PatternIn returns u's pattern with the types of a bag that is alike. It returns nil if one of its values has no equal of that type.
func PatternIn(u *wire.Update, bag tuple.Signature) []byte {
	fields := tuple.Fields(u.Pattern, nil)
	for i := range fields {
		f, kind := &fields[i], tuple.Kind(bag[1+i])
		switch x := f.Float(); {
		case f.Wild || f.Kind == kind:
			f.Kind = kind
		case kind == tuple.Int && x == math.Trunc(x) && math.Abs(x) <= largestExact:
			*f = tuple.Field{Kind: tuple.Int, Bits: uint64(int64(x))}
		case !Widen(u, fields, 1<<i):
			return nil
		}
	}
	return tuple.AppendFields(nil, fields)
}

// FloatPattern returns u's pattern with floats wherever its match may have them. Updates with the same matches have the same one.
func FloatPattern(u *wire.Update) []byte {
	fields := tuple.Fields(u.Pattern, nil)
	for i := range fields {
		if bit := u.Numbers & (1 << i); fields[i].Wild && bit != 0 {
			fields[i].Kind = tuple.Float
		} else if bit != 0 {
			Widen(u, fields, bit)
		}
	}
	return tuple.AppendFields(nil, fields)
}
