package tuple

import (
	"errors"
	"fmt"
	"math"

	"github.com/tinylib/msgp/msgp"
)

// A range is a typed wildcard with bounds. It is encoded as an array of its Kind and then, for each
// Comparison, a number or nil. Release 0.1 refuses such a field, so it cannot take it for a wildcard.
const rangeHeader = 0x95

// Comparison is how a range's values must relate to one of its bounds.
type Comparison uint8

// The comparisons, in the order in which a range encodes them.
const (
	Gt Comparison = iota
	Ge
	Lt
	Le
	comparisons
)

// Bounds has an int or float for each Comparison that a range makes, and the zero Field for the others.
type Bounds [comparisons]Field

// Range is a pattern field, as a Go value, that matches the ints or the floats within bounds.
// A bound is of any integer or float type, and is compared exactly. NaN is in no range.
type Range struct {
	kind   Kind
	bounds [comparisons]any
}

// Where begins a range of Int or Float. It needs a lower bound, an upper bound or both.
func Where(kind Kind) Range { return Range{kind: kind} }

// Gt returns r with only the values above bound.
func (r Range) Gt(bound any) Range { return r.with(Gt, bound) }

// Ge returns r with only the values at or above bound.
func (r Range) Ge(bound any) Range { return r.with(Ge, bound) }

// Lt returns r with only the values below bound.
func (r Range) Lt(bound any) Range { return r.with(Lt, bound) }

// Le returns r with only the values at or below bound.
func (r Range) Le(bound any) Range { return r.with(Le, bound) }

func (r Range) with(c Comparison, bound any) Range {
	r.bounds[c] = bound
	if bound == nil {
		r.bounds[c] = Any // which is refused, where nil would leave the range open in silence
	}
	return r
}

func (r Range) append(dst []byte) ([]byte, error) {
	start := len(dst)
	dst = append(dst, rangeHeader, byte(r.kind))
	for _, bound := range r.bounds {
		var ok bool
		if bound == nil {
			dst = msgp.AppendNil(dst)
		} else if dst, ok = appendValue(dst, bound); !ok {
			return nil, errBoundType
		}
	}
	_, err := new(Field).readRange(dst[start:])
	return dst, err
}

// NewRange returns the field for a range, or says what is wrong with it.
func NewRange(kind Kind, bounds *Bounds) (f Field, err error) {
	encoded := []byte{rangeHeader, byte(kind)}
	for i := range bounds {
		if bounds[i].Kind == Any && !bounds[i].Wild {
			encoded = msgp.AppendNil(encoded)
		} else {
			encoded = bounds[i].Append(encoded)
		}
	}
	_, err = f.readRange(encoded)
	return f, err
}

var errBoundType = errors.New("a range's bound must be a 64-bit int or a float")

// readRange decodes and checks the range at the start of b.
func (f *Field) readRange(b []byte) (rest []byte, err error) {
	if len(b) < 2 {
		return nil, msgp.ErrShortBytes
	}
	kind := Kind(b[1])
	if !kind.IsNumber() {
		return nil, fmt.Errorf("a range must be of int or float, not of %s", kind)
	}
	var bounds Bounds
	if rest, err = bounds.read(b[2:]); err != nil {
		return nil, err
	}
	*f = Field{Kind: kind, Wild: true, Data: b[2 : len(b)-len(rest)]}
	return rest, bounds.check()
}

func (bounds *Bounds) read(b []byte) (rest []byte, err error) {
	for i := 0; i < len(bounds) && err == nil; i++ {
		switch {
		case msgp.IsNil(b):
			b = b[1:]
		case len(b) > 0 && forms[b[0]].kind.IsNumber():
			b, err = bounds[i].read(b)
		default:
			err = errBoundType
		}
	}
	return b, err
}

func (bounds *Bounds) has(c Comparison) bool { return bounds[c].Kind != Any }

// side returns the bound of one end, or nil, and whether it leaves out its own value.
func (bounds *Bounds) side(strict, inclusive Comparison) (bound *Field, isStrict bool) {
	switch {
	case bounds.has(strict):
		return &bounds[strict], true
	case bounds.has(inclusive):
		return &bounds[inclusive], false
	}
	return nil, false
}

func (bounds *Bounds) check() error {
	low, _ := bounds.side(Gt, Ge)
	high, _ := bounds.side(Lt, Le)
	isNaN := func(f *Field) bool { return f != nil && f.Kind == Float && math.IsNaN(f.Float()) }
	switch {
	case low == nil && high == nil:
		return errors.New("a range needs a bound")
	case bounds.has(Gt) && bounds.has(Ge), bounds.has(Lt) && bounds.has(Le):
		return errors.New("a range has at most one lower bound and one upper bound")
	case isNaN(low) || isNaN(high):
		return errors.New("NaN cannot bound a range")
	case low != nil && high != nil && CompareNumbers(low, high) > 0:
		return fmt.Errorf("a range's lower bound, %v, is above its upper bound, %v", low.Value(), high.Value())
	}
	return nil
}

// IsRange reports whether f is a wildcard with bounds.
func (f *Field) IsRange() bool { return f.Wild && len(f.Data) > 0 }

// Bounds returns those of a range.
func (f *Field) Bounds() (bounds Bounds) {
	_, err := bounds.read(f.Data)
	mustBeChecked(err)
	return bounds
}

func (f *Field) rangeValue() Range {
	r, bounds := Range{kind: f.Kind}, f.Bounds()
	for c := range comparisons {
		if bounds.has(c) {
			r.bounds[c] = bounds[c].Value()
		}
	}
	return r
}

// skipRange is SkipFields for one range.
func skipRange(b []byte, at int) int {
	rest, err := new(Field).readRange(b[at:])
	if err != nil {
		return -1
	}
	return len(b) - len(rest)
}
