package tuple

import (
	"bytes"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// Pattern is a decoded pattern. It is never changed once parsed.
type Pattern struct {
	Encoded []byte
	Fields  []Field
	// Bound has bit i set when field i holds a value.
	Bound uint64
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
func (p *Pattern) Matches(batch []byte) bool {
	arity, rest, err := msgp.ReadArrayHeaderBytes(batch)
	if err != nil || int(arity) != len(p.Fields) {
		return false
	}
	var value Field
	for i := range p.Fields {
		if rest, err = value.read(rest); err != nil || !p.Fields[i].Accepts(&value) {
			return false
		}
	}
	return true
}

// Selective reports whether p can match only part of a signature's tuples,
// which is so when it gives a value after the first field.
func (p *Pattern) Selective() bool { return p.Bound > 1 }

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
	var scratch [64]byte
	return p.Fields[0].Wild || bytes.Equal(p.Fields[0].AppendKey(scratch[:0]), s.First())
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
