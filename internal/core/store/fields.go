package store

import (
	"bytes"
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// fieldSizes gives the size of a MessagePack value from its first byte: all of
// it if positive, or minus the size of the length that follows.
var fieldSizes = func() (sizes [256]int8) {
	for b := range sizes {
		switch {
		case b < 0x80 || b >= 0xe0:
			sizes[b] = 1
		case b >= 0xa0 && b < 0xc0:
			sizes[b] = int8(1 + b - 0xa0)
		}
	}
	copy(sizes[0xc2:], []int8{1, 1, -1, -2, -4})
	copy(sizes[0xca:], []int8{5, 9, 2, 3, 5, 9, 2, 3, 5, 9})
	copy(sizes[0xd9:], []int8{-1, -2, -4})
	return sizes
}()

// tupleSize returns the size of the first tuple of b, or -1 if it is malformed.
// It runs for every tuple stored or loaded, and knows only what a tuple can
// hold, which makes it faster than tuple.Cut.
func tupleSize(b []byte) int {
	arity, at := tupleHeader(b)
	if arity == 0 {
		return -1
	}
	return skipFields(b, at, arity)
}

// tupleHeader returns a zero arity if b does not start with a tuple.
func tupleHeader(b []byte) (arity, size int) {
	switch {
	case len(b) > 0 && b[0]&0xf0 == 0x90:
		return int(b[0] & 0x0f), 1
	case len(b) > 2 && b[0] == 0xdc:
		return int(b[2]), 3
	case len(b) > 4 && b[0] == 0xdd:
		return int(b[4]), 5
	}
	return 0, 0
}

// skipFields returns where count fields that start at b[at] end, or -1.
func skipFields(b []byte, at, count int) int {
	for ; count > 0; count-- {
		if uint(at) >= uint(len(b)) {
			return -1
		}
		size := int(fieldSizes[b[at]])
		if size <= 0 {
			header := 1 - size
			if size == 0 || at+header > len(b) {
				return -1
			}
			size = 0
			for _, digit := range b[at+1 : at+header] {
				size = size<<8 | int(digit)
			}
			size += header
		}
		at += size
	}
	if at > len(b) {
		return -1
	}
	return at
}

// layout is where the fields of the last tuple began. Its neighbours mostly have the same,
// and checking that takes a processor far less time than following one size to the next.
type layout struct {
	header byte // zero if the layout is unknown
	fields int
	size   int
	starts [8]uint8
	sizes  [8]int8
	// misses is how many layouts in a row were of no use.
	misses int
}

// tupleSize is the function of that name, for the tuples of one block.
func (l *layout) tupleSize(b []byte) int {
	const patience = 8
	if l.header != 0 && len(b) >= l.size && b[0] == l.header {
		var differs int8
		for i := range l.fields {
			differs |= fieldSizes[b[l.starts[i%8]]] ^ l.sizes[i%8]
		}
		if differs == 0 {
			l.misses = 0
			return l.size
		}
	}
	size := tupleSize(b)
	if l.misses++; l.misses <= patience {
		l.learn(b, size)
	} else {
		l.header = 0
	}
	return size
}

// learn takes the layout of a small tuple whose fields' first bytes give their sizes.
func (l *layout) learn(b []byte, size int) {
	arity, at := tupleHeader(b)
	if l.header = 0; size < 0 || size > math.MaxUint8 || at != 1 || arity > len(l.starts) {
		return
	}
	for i := range arity {
		if l.starts[i], l.sizes[i] = uint8(at), fieldSizes[b[at]]; l.sizes[i] <= 0 {
			return
		}
		at += int(l.sizes[i])
	}
	l.header, l.fields, l.size = b[0], arity, size
}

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
	for _, at := tupleHeader(t); bound != 0; {
		unbound := bits.TrailingZeros64(bound)
		start := skipFields(t, at, unbound)
		at = skipFields(t, start, 1)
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
	_, at := tupleHeader(t)
	return s.fields > 0 && t[skipFields(t, at, s.fields)-1] != s.last
}
