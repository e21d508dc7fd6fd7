package tuple

import (
	"encoding/binary"

	"github.com/tinylib/msgp/msgp"
)

// Signature is a tuple's arity, one byte per field type, and the key of its
// first field. It is part of the stored format.
type Signature []byte

// AppendSignature appends the signature of a tuple's fields.
func AppendSignature(dst []byte, fields []Field) Signature {
	dst = append(dst, byte(len(fields)))
	for i := range fields {
		dst = append(dst, byte(fields[i].Kind))
	}
	return fields[0].AppendKey(dst)
}

// Shape is the arity and the types.
func (s Signature) Shape() []byte { return s[:1+s[0]] }

// First is the key of the first field.
func (s Signature) First() []byte { return s[1+s[0]:] }

// Pattern returns the encoded pattern that matches exactly the tuples of s.
func (s Signature) Pattern() []byte {
	first := Field{Kind: Kind(s[1])}
	if key := s.First()[1:]; first.Kind == String || first.Kind == Bytes {
		_, skip := binary.Uvarint(key)
		first.Data = key[skip:]
	} else {
		first.Bits = binary.BigEndian.Uint64(key)
	}
	pattern := first.Append(msgp.AppendArrayHeader(nil, uint32(s[0])))
	for _, kind := range s.Shape()[2:] {
		pattern = append(pattern, wildcardHeader, kind)
	}
	return pattern
}
