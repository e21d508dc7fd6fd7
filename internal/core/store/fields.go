package store

import (
	"bytes"
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// hasher hashes the bound fields of tuples, so that fields that match hash alike.
type hasher struct {
	fields []tuple.Field
	key    []byte

	// The last tuple's bound fields, as a tuple, and their hash. Neighbours often
	// share them, as the results of one job do.
	last, next []byte
	lastHash   uint32
}

func (h *hasher) ofField(f *tuple.Field) uint32 {
	h.key = f.AppendKey(h.key[:0])
	return uint32(xxhash.Sum64(h.key) >> 32)
}

// joinHashes adds one field's hash to that of those before it. So a digest gives the hash of any set.
func joinHashes(earlier, field uint32) uint32 { return earlier*0x9e3779b1 + field }

func (h *hasher) ofFields(fields []tuple.Field, bound uint64) (hash uint32) {
	for i := range fields {
		if bound&(1<<i) != 0 {
			hash = joinHashes(hash, h.ofField(&fields[i]))
		}
	}
	return hash
}

// ofTuple decodes only the bound fields of t, and those only if they are new.
func (h *hasher) ofTuple(t []byte, bound uint64) uint32 {
	h.next = msgp.AppendArrayHeader(h.next[:0], uint32(bits.OnesCount64(bound)))
	for _, at := tuple.Header(t); bound != 0; {
		unbound := bits.TrailingZeros64(bound)
		start := tuple.SkipFields(t, at, unbound)
		at = tuple.SkipFields(t, start, 1)
		h.next = append(h.next, t[start:at]...)
		bound >>= unbound + 1
	}
	if !bytes.Equal(h.next, h.last) {
		h.last, h.next = h.next, h.last
		h.fields = tuple.Fields(h.last, h.fields)
		h.lastHash = h.ofFields(h.fields, math.MaxUint64)
	}
	return h.lastHash
}

// sieve rejects most tuples that a pattern does not match by one byte: however a
// whole number or a string is encoded, its last byte is the same.
type sieve struct {
	fields int // up to and including the one to look at; 0 if none will do
	last   byte
}

func newSieve(p *tuple.Pattern) sieve {
	for i := 1; i < len(p.Fields); i++ {
		switch f := &p.Fields[i]; {
		case f.Wild:
		case f.Kind == tuple.Int:
			return sieve{i + 1, byte(f.Bits)}
		case len(f.Data) > 0:
			return sieve{i + 1, f.Data[len(f.Data)-1]}
		}
	}
	return sieve{}
}

// rejects takes a tuple whose signature the pattern admits.
func (s sieve) rejects(t []byte) bool {
	_, at := tuple.Header(t)
	return s.fields > 0 && t[tuple.SkipFields(t, at, s.fields)-1] != s.last
}
