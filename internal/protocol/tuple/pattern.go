package tuple

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// Pattern is a decoded pattern. It is never changed once parsed.
type Pattern struct {
	Encoded []byte
	Fields  []Field
	// Bound has bit i set when field i holds a value.
	Bound uint64
	// Ranged has bit i set when field i has one of Ranges, which are in the order of their fields.
	Ranged uint64
	Ranges []FieldRange
}

// FieldRange is the values that a pattern allows in one field.
type FieldRange struct {
	Field int
	Interval
}

// ParsePattern checks and decodes b, which the pattern keeps.
func ParsePattern(b []byte) (*Pattern, error) {
	fields, rest, err := ReadInput(b, nil)
	if err != nil {
		return nil, err
	}
	if len(rest) > 0 {
		return nil, errcode.New(errcode.Invalid, "%d stray bytes follow the pattern", len(rest))
	}
	p := &Pattern{Encoded: b, Fields: fields}
	for i := range fields {
		if !fields[i].Wild {
			p.Bound |= 1 << i
		} else if fields[i].IsRange() {
			p.Ranged, p.Ranges = p.Ranged|1<<i, append(p.Ranges, FieldRange{i, fields[i].Interval()})
		}
	}
	return p, nil
}

// MustParsePattern decodes a pattern that has already been checked.
func MustParsePattern(b []byte) *Pattern {
	p, err := ParsePattern(b)
	mustBeChecked(err)
	return p
}

// Matches reports whether the first tuple of a checked batch matches p.
func (p *Pattern) Matches(batch []byte) bool { return p.MatchesUnbounded(batch) && p.InRanges(batch) }

// InRanges reports whether a tuple with p's types lies in all of p's ranges.
func (p *Pattern) InRanges(t []byte) bool {
	for i := range p.Ranges {
		if r := &p.Ranges[i]; !r.Has(OrdinalAt(t, r.Field)) {
			return false
		}
	}
	return true
}

// MatchesUnbounded is Matches, but takes each range for the wildcard of its type.
func (p *Pattern) MatchesUnbounded(batch []byte) bool {
	arity, rest, err := msgp.ReadArrayHeaderBytes(batch)
	if err != nil || int(arity) != len(p.Fields) {
		return false
	}
	var value Field
	for i := range p.Fields {
		if rest, err = value.read(rest); err != nil || !p.Fields[i].acceptsUnbounded(&value) {
			return false
		}
	}
	return true
}

// Selective reports whether p can match only part of a signature's tuples,
// which is so when it gives a value or a range after the first field.
func (p *Pattern) Selective() bool { return p.Bound|p.Ranged > 1 }

// LaterRanges returns those that tell a signature's tuples apart: all but the first field's.
func (p *Pattern) LaterRanges() []FieldRange { return p.Ranges[p.Ranged&1:] }

// Within returns a pattern for the matches of p whose field, a number, is in v. It serves for
// searching only, since Encoded and Fields stay those of p.
func (p *Pattern) Within(field int, v Interval) *Pattern {
	narrower := *p
	narrower.Ranged, narrower.Ranges = p.Ranged|1<<field, slices.Clone(p.Ranges)
	i, known := slices.BinarySearchFunc(p.Ranges, field, func(r FieldRange, field int) int { return r.Field - field })
	if known {
		narrower.Ranges[i].Interval = v.Intersect(p.Ranges[i].Interval)
	} else {
		narrower.Ranges = slices.Insert(narrower.Ranges, i, FieldRange{field, v})
	}
	return &narrower
}

// Narrows reports whether p is wider, or what Within makes of the same pattern with no more allowed.
func (p *Pattern) Narrows(wider *Pattern) bool {
	return p == wider || bytes.Equal(p.Encoded, wider.Encoded) && slices.EqualFunc(p.Ranges, wider.Ranges, func(a, b FieldRange) bool {
		return a.Field == b.Field && a.Intersect(b.Interval) == a.Interval
	})
}

// Signature returns the only signature that p can match, if there is just one.
func (p *Pattern) Signature() (Signature, bool) {
	if p.Fields[0].Wild {
		return nil, false
	}
	for i := range p.Fields {
		if p.Fields[i].Kind == Any {
			return nil, false
		}
	}
	return AppendSignature(nil, p.Fields), true
}

// Admits reports whether tuples with signature s can match p.
func (p *Pattern) Admits(s Signature) bool {
	if !p.AdmitsShape(s.Shape()) {
		return false
	}
	if p.Ranged&1 != 0 {
		first := Field{Kind: p.Fields[0].Kind, Bits: binary.BigEndian.Uint64(s.First()[1:])}
		if !p.Ranges[0].Has(first.Ordinal()) {
			return false
		}
	}
	var scratch [64]byte
	return p.Fields[0].Wild || bytes.Equal(p.Fields[0].AppendKey(scratch[:0]), s.First())
}

// NextFirst takes a signature whose shape p admits and whose first field it does not. It returns a
// higher key of a first field, such that p admits none in between, or nil if p admits no higher one.
func (p *Pattern) NextFirst(s Signature) (next []byte) {
	first := &p.Fields[0]
	if !first.Wild {
		next = first.AppendKey(nil)
		if bytes.Compare(next, s.First()) <= 0 {
			return nil
		}
		return next
	}
	// In the order of keys, a range is a stretch of negative numbers and a stretch of the others.
	// Each begins at an end of the range or next to zero.
	v, past, least := p.Ranges[0].Interval, binary.BigEndian.Uint64(s.First()[1:]), uint64(math.MaxUint64)
	for _, start := range [...]Ordinal{v.Low, v.High, signBit, signBit - 1} {
		if bits := start.bits(first.Kind); v.Has(start) && past < bits && bits <= least {
			least, next = bits, binary.BigEndian.AppendUint64([]byte{byte(first.Kind)}, bits)
		}
	}
	return next
}

// AdmitsShape is Admits for a signature's arity and types alone.
func (p *Pattern) AdmitsShape(shape []byte) bool {
	if int(shape[0]) != len(p.Fields) {
		return false
	}
	for i := range p.Fields {
		if kind := p.Fields[i].Kind; kind != Any && kind != Kind(shape[1+i]) {
			return false
		}
	}
	return true
}

// AppendBoundKey appends the keys of the fields whose bit is set in bound. A
// tuple and a pattern agree on those fields exactly when the results are equal.
func AppendBoundKey(dst []byte, fields []Field, bound uint64) []byte {
	for i := range fields {
		if bound&(1<<i) != 0 {
			dst = fields[i].AppendKey(dst)
		}
	}
	return dst
}
