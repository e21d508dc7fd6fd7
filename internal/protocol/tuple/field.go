// Package tuple encodes, matches and places tuples and patterns.
//
// A tuple is a MessagePack array of its fields. A batch is tuples laid end to end, as such rows or as
// column blocks (columns.go), and stays in that form from the client's socket to the disk and back. In a
// pattern, a wildcard is a one-element array that holds its Kind. For ranges, see bounds.go.
package tuple

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/tinylib/msgp/msgp"
)

// Kind is a field's type. As a value among a pattern's fields, it is a wildcard.
type Kind uint8

// The kinds. Any occurs only in patterns.
const (
	Any Kind = iota
	Int
	Float
	String
	Bytes
	Bool
)

var kindNames = [...]string{"any", "int", "float", "string", "bytes", "bool"}

func (k Kind) String() string {
	if k > Bool {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return kindNames[k]
}

// Field is one decoded field. Data points into the encoded tuple.
type Field struct {
	Data []byte // a string or bytes, or a range's encoded bounds
	Bits uint64 // an int, a float's bits, or 0 or 1 for a bool
	Kind Kind
	Wild bool
}

// read decodes the field at the start of b into f and returns what follows.
func (f *Field) read(b []byte) (rest []byte, err error) {
	*f = Field{}
	switch kind := msgp.NextType(b); kind {
	case msgp.IntType, msgp.UintType:
		var n int64
		n, rest, err = msgp.ReadInt64Bytes(b)
		f.Kind, f.Bits = Int, uint64(n)
	case msgp.Float64Type, msgp.Float32Type:
		var x float64
		x, rest, err = msgp.ReadFloat64Bytes(b)
		f.Kind, f.Bits = Float, math.Float64bits(x)
	case msgp.StrType:
		f.Kind = String
		f.Data, rest, err = msgp.ReadStringZC(b)
	case msgp.BinType:
		f.Kind = Bytes
		f.Data, rest, err = msgp.ReadBytesZC(b)
	case msgp.BoolType:
		var set bool
		set, rest, err = msgp.ReadBoolBytes(b)
		f.Kind = Bool
		if set {
			f.Bits = 1
		}
	case msgp.ArrayType:
		if b[0] == rangeHeader {
			return f.readRange(b)
		}
		if len(b) < 2 || b[0] != wildcardHeader || Kind(b[1]) > Bool {
			return nil, errors.New("an array is neither a value nor a wildcard")
		}
		f.Kind, f.Wild, rest = Kind(b[1]), true, b[2:]
	case msgp.InvalidType:
		err = msgp.ErrShortBytes
	default:
		err = fmt.Errorf("a %s cannot be a field", kind)
	}
	return rest, err
}

// wildcardHeader starts a MessagePack array of one element.
const wildcardHeader = 0x91

// Append encodes f in its shortest form.
func (f *Field) Append(dst []byte) []byte {
	switch {
	case f.IsRange():
		return append(append(dst, rangeHeader, byte(f.Kind)), f.Data...)
	case f.Wild:
		return append(dst, wildcardHeader, byte(f.Kind))
	case f.Kind == Int:
		return appendInt(dst, int64(f.Bits))
	case f.Kind == Float:
		return msgp.AppendFloat64(dst, math.Float64frombits(f.Bits))
	case f.Kind == String:
		return msgp.AppendStringFromBytes(dst, f.Data)
	case f.Kind == Bytes:
		return msgp.AppendBytes(dst, f.Data)
	default:
		return msgp.AppendBool(dst, f.Bits == 1)
	}
}

// appendInt uses the unsigned forms where it can, as other languages' encoders do.
func appendInt(dst []byte, n int64) []byte {
	if n >= 0 {
		return msgp.AppendUint64(dst, uint64(n))
	}
	return msgp.AppendInt64(dst, n)
}

// identity is Bits with -0.0 turned into 0.0 and every NaN into one.
func (f *Field) identity() uint64 {
	if f.Kind == Float {
		switch x := math.Float64frombits(f.Bits); {
		case x == 0:
			return 0
		case math.IsNaN(x):
			return 0x7ff8 << 48
		}
	}
	return f.Bits
}

// Accepts reports whether the pattern field f matches the value v.
func (f *Field) Accepts(v *Field) bool {
	return f.acceptsUnbounded(v) && (!f.IsRange() || f.Interval().Has(v.Ordinal()))
}

// acceptsUnbounded is Accepts, but takes a range for the wildcard of its type.
func (f *Field) acceptsUnbounded(v *Field) bool {
	if f.Wild {
		return f.Kind == Any || f.Kind == v.Kind
	}
	return f.Kind == v.Kind && f.identity() == v.identity() && bytes.Equal(f.Data, v.Data)
}

// AppendKey appends bytes that two values share exactly when they match. No key
// is a prefix of another.
func (f *Field) AppendKey(dst []byte) []byte {
	dst = append(dst, byte(f.Kind))
	if f.Kind == String || f.Kind == Bytes {
		return append(binary.AppendUvarint(dst, uint64(len(f.Data))), f.Data...)
	}
	return binary.BigEndian.AppendUint64(dst, f.identity())
}

// Value returns f as an int64, float64, string, []byte or bool, or a wildcard's Kind, or a Range.
func (f *Field) Value() any {
	switch {
	case f.IsRange():
		return f.rangeValue()
	case f.Wild:
		return f.Kind
	case f.Kind == Int:
		return int64(f.Bits)
	case f.Kind == Float:
		return math.Float64frombits(f.Bits)
	case f.Kind == String:
		return string(f.Data)
	case f.Kind == Bytes:
		return append([]byte{}, f.Data...)
	default:
		return f.Bits == 1
	}
}

// Float returns a float field's value.
func (f *Field) Float() float64 { return math.Float64frombits(f.Bits) }
