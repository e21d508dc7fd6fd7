package tuple

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/tinylib/msgp/msgp"
)

// Ordinal is a number's place among the values of its kind, so that ints and floats are compared in
// one way. -0.0 has the place of 0.0.
type Ordinal uint64

const signBit = 1 << 63

// NaN is the ordinal of every NaN. It is below that of -inf, and so in no Interval of floats.
const NaN Ordinal = 0

// IsNumber reports whether k is Int or Float.
func (k Kind) IsNumber() bool { return k == Int || k == Float }

func floatOrdinal(x float64) Ordinal {
	bits := math.Float64bits(x)
	switch {
	case x < 0:
		return Ordinal(^bits)
	case x >= 0:
		return Ordinal(bits | signBit)
	}
	return NaN
}

// Ordinal returns that of an int or a float.
func (f *Field) Ordinal() Ordinal {
	if f.Kind == Float {
		return floatOrdinal(f.Float())
	}
	return Ordinal(f.Bits ^ signBit)
}

// bits undoes Field.Ordinal.
func (o Ordinal) bits(kind Kind) uint64 {
	if kind == Float && o < signBit {
		return uint64(^o)
	}
	return uint64(o ^ signBit)
}

const float64Lead = 0xcb

// OrdinalAt returns the ordinal of a checked tuple's field, which is a number.
func OrdinalAt(t []byte, field int) Ordinal {
	return ordinalOf(t[offsetOf(t, field):])
}

func offsetOf(t []byte, field int) int {
	_, at := Header(t)
	return SkipFields(t, at, field)
}

func ordinalOf(number []byte) Ordinal {
	if number[0] == float64Lead {
		return floatOrdinal(math.Float64frombits(binary.BigEndian.Uint64(number[1:])))
	}
	if n, _, err := msgp.ReadInt64Bytes(number); err == nil {
		return Ordinal(n) ^ signBit
	}
	x, _, err := msgp.ReadFloat64Bytes(number)
	mustBeChecked(err)
	return floatOrdinal(x)
}

// AppendOrdinals appends OrdinalAt for each tuple of a checked batch. It is quick while they are alike.
func AppendOrdinals(dst []Ordinal, batch []byte, field int) []Ordinal {
	var layout Layout
	for len(batch) > 0 {
		size, count := layout.Run(batch, len(batch))
		dst = append(dst, OrdinalAt(batch, field))
		if count > 1 { // All but the first are known to fit one stencil.
			for at := size + offsetOf(batch[size:], field); at < count*size; at += size {
				dst = append(dst, ordinalOf(batch[at:]))
			}
		}
		batch = batch[count*size:]
	}
	return dst
}

// Interval is the ordinals from Low to High, both included.
type Interval struct{ Low, High Ordinal }

// NoNumber is the empty interval that Including can widen.
var NoNumber = Interval{math.MaxUint64, 0}

// EveryNumber returns the interval with all the values of Int or Float, which leaves out NaN.
func EveryNumber(kind Kind) Interval {
	if kind == Float {
		return Interval{floatOrdinal(math.Inf(-1)), floatOrdinal(math.Inf(1))}
	}
	return Interval{0, math.MaxUint64}
}

// Has reports whether o is in v.
func (v Interval) Has(o Ordinal) bool { return v.Low <= o && o <= v.High }

// IsEmpty reports whether nothing is in v.
func (v Interval) IsEmpty() bool { return v.Low > v.High }

// Intersect returns what is in both.
func (v Interval) Intersect(w Interval) Interval {
	return Interval{max(v.Low, w.Low), min(v.High, w.High)}
}

// Including returns the least interval that holds both. An empty one must be NoNumber.
func (v Interval) Including(w Interval) Interval {
	return Interval{min(v.Low, w.Low), max(v.High, w.High)}
}

// Above returns the part of v that is higher than o.
func (v Interval) Above(o Ordinal) Interval {
	if o >= v.High {
		return NoNumber
	}
	return Interval{max(v.Low, o+1), v.High}
}

// Below returns the part of v that is lower than o.
func (v Interval) Below(o Ordinal) Interval {
	if o <= v.Low {
		return NoNumber
	}
	return Interval{v.Low, min(v.High, o-1)}
}

// Interval returns the values that a range matches.
func (f *Field) Interval() Interval {
	v, bounds := EveryNumber(f.Kind), f.Bounds()
	if bound, strict := bounds.side(Gt, Ge); bound != nil {
		if near := bound.nearest(f.Kind); CompareNumbers(&near, bound) < boolNumber(strict) {
			v = v.Above(near.Ordinal())
		} else {
			v.Low = near.Ordinal()
		}
	}
	if bound, strict := bounds.side(Lt, Le); bound != nil {
		if near := bound.nearest(f.Kind); CompareNumbers(bound, &near) < boolNumber(strict) {
			v = v.Below(near.Ordinal())
		} else {
			v.High = min(v.High, near.Ordinal())
		}
	}
	return v
}

func boolNumber(set bool) int {
	if set {
		return 1
	}
	return 0
}

// nearest returns a value of a kind such that no other lies between it and the number f.
func (f *Field) nearest(kind Kind) Field {
	switch x := f.Float(); {
	case f.Kind == kind:
		return *f
	case kind == Float:
		return Field{Kind: Float, Bits: math.Float64bits(float64(int64(f.Bits)))}
	case x >= signBit:
		return Field{Kind: Int, Bits: math.MaxInt64}
	default:
		return Field{Kind: Int, Bits: uint64(int64(max(x, -signBit)))}
	}
}

// CompareNumbers compares ints and floats exactly, with no rounding. Neither is NaN.
func CompareNumbers(a, b *Field) int {
	if a.Kind == b.Kind {
		return cmp.Compare(a.Ordinal(), b.Ordinal())
	}
	if a.Kind == Int {
		return -CompareNumbers(b, a)
	}
	x, n := a.Float(), int64(b.Bits)
	switch {
	case x >= signBit:
		return 1
	case x != float64(n):
		return cmp.Compare(x, float64(n))
	}
	return cmp.Compare(int64(x), n)
}
