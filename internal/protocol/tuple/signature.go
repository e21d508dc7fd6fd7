package tuple

import (
	"encoding/binary"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/limits"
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

// IsValid reports whether s is laid out as a tuple's signature. The other methods rely on that.
func (s Signature) IsValid() bool {
	if len(s) == 0 || s[0] == 0 || s[0] > limits.Fields || len(s) <= 1+int(s[0]) || s.First()[0] != s[1] {
		return false
	}
	if slices.ContainsFunc(s.Shape()[1:], func(kind byte) bool { return Kind(kind) == Any || Kind(kind) > Bool }) {
		return false
	}
	key := s.First()[1:]
	if first := Kind(s[1]); first != String && first != Bytes {
		return len(key) == 8
	}
	size, skip := binary.Uvarint(key)
	return skip > 0 && size == uint64(len(key)-skip)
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
