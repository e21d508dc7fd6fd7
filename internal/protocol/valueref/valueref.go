// Package valueref is the text by which a tuple refers to a large value.
package valueref

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"strings"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Every reference starts with Prefix, and has Length characters.
const (
	Prefix = "value-"
	Length = len(Prefix) + 80
)

// Ref names one put, and says what its bytes are.
type Ref struct {
	Space  uint64
	Shard  uint32
	Serial uint64
	Size   uint64
	Hash   [sha256.Size]byte
}

// Of returns the reference to a value of a space.
func Of(space uint64, v wire.Value) Ref {
	ref := Ref{Space: space, Shard: v.Shard, Serial: v.Serial, Size: v.Size}
	copy(ref.Hash[:], v.Hash)
	return ref
}

// Request returns a request about the value.
func (r Ref) Request(op wire.Op) wire.Request {
	return wire.Request{Op: op, Space: r.Space, Value: &wire.Value{Shard: r.Shard, Serial: r.Serial, Size: r.Size, Hash: r.Hash[:]}}
}

// String returns the Prefix and then the fields, big-endian, in URL-safe base64. That is also a good file name.
func (r Ref) String() string {
	data, _ := binary.Append(nil, binary.BigEndian, r) // fixed-size
	return Prefix + base64.RawURLEncoding.EncodeToString(data)
}

// Parse reads what String wrote.
func Parse(text string) (r Ref, err error) {
	encoded, hasPrefix := strings.CutPrefix(text, Prefix)
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if n, _ := binary.Decode(data, binary.BigEndian, &r); err != nil || n == 0 || !hasPrefix || len(text) != Length {
		return Ref{}, errcode.New(errcode.Invalid, "%.100q is not a reference to a value, such as put returns", text)
	}
	return r, nil
}
