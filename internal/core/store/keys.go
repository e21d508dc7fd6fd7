package store

import (
	"encoding/binary"
	"slices"
	"strings"
	"unsafe"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// BagKey names a bag: its space (8 bytes, big-endian), its area with its priority, and its signature.
type BagKey string

const (
	spaceBytes     = 8
	signatureStart = spaceBytes + 1
)

// NewBagKey returns the key of the bag that holds signature s.
func NewBagKey(space uint64, area wire.Area, s tuple.Signature) BagKey {
	var scratch [96]byte
	return BagKey(append(append(binary.BigEndian.AppendUint64(scratch[:0], space), byte(area)), s...))
}

// OnlyBag returns the one bag that can hold a pattern's matches of priority 0, or "" if there may be several.
func OnlyBag(space uint64, area wire.Area, p *tuple.Pattern) BagKey {
	if signature, ok := p.Signature(); ok {
		return NewBagKey(space, area, signature)
	}
	return ""
}

// Is reports whether k is the key that NewBagKey would return.
func (k BagKey) Is(space uint64, area wire.Area, s tuple.Signature) bool {
	return len(k) > signatureStart && k.Space() == space && wire.Area(k[spaceBytes]) == area && string(k[signatureStart:]) == string(s)
}

// IsAlike reports whether two bags differ at most in the value of their first field.
func (k BagKey) IsAlike(other BagKey) bool {
	return strings.HasPrefix(string(other), string(k[:signatureStart+len(k.signature().Shape())]))
}

// Space returns the ID of the bag's space.
func (k BagKey) Space() uint64 { return binary.BigEndian.Uint64([]byte(k[:spaceBytes])) }

// Area returns the bag's area, without its priority.
func (k BagKey) Area() wire.Area { return wire.Area(k[spaceBytes]).Whole() }

// Priority returns that of the bag's tuples.
func (k BagKey) Priority() uint8 { return wire.Area(k[spaceBytes]).Priority() }

// At returns the key of the bag that differs from k only by having this priority.
func (k BagKey) At(priority uint8) BagKey { return k.withArea(k.Area().At(priority)) }

// In returns the key of the bag that differs from k only by being in this area.
func (k BagKey) In(area wire.Area) BagKey { return k.withArea(area.At(k.Priority())) }

// Plain returns the key of the waiting bag without a priority that has k's space and signature.
func (k BagKey) Plain() BagKey { return k.withArea(wire.Waiting) }

func (k BagKey) withArea(area wire.Area) BagKey {
	if wire.Area(k[spaceBytes]) == area {
		return k
	}
	return NewBagKey(k.Space(), area, k.signature())
}

// Signature returns a copy of the bag's signature.
func (k BagKey) Signature() tuple.Signature { return tuple.Signature(k[signatureStart:]) }

// signature is Signature without the copy. The result must not be changed.
func (k BagKey) signature() tuple.Signature {
	return unsafe.Slice(unsafe.StringData(string(k)), len(k))[signatureStart:]
}

// kind is the first byte of a Pebble key.
type kind byte

const (
	kindShard kind = iota + 1
	kindBag
	kindRecord
	kindMask
	kindIndex
	kindPage
	kindDigest
	kindBlock
	kindBulk
)

// spaceKinds are, in order, the kinds whose keys go on with a home and a space.
var spaceKinds = []kind{kindBag, kindRecord, kindMask, kindIndex, kindPage, kindDigest, kindBlock, kindBulk}

// home is where one copy of a group's state lives in the key space. A snapshot
// is written under a new generation, beside the state that it replaces.
type home struct {
	group      uint32
	generation uint64
}

const groupKeyBytes, homeBytes = 1 + 4, 1 + 4 + 8

func groupKey(k kind, group uint32) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 48), byte(k)), group)
}

// key returns the key of kind k that goes on with these numbers.
func (h home) key(k kind, numbers ...uint64) []byte {
	return appendNumbers(appendNumbers(groupKey(k, h.group), h.generation), numbers...)
}

func (h home) bagKey(k BagKey) []byte { return append(h.key(kindBag), k...) }

func (h home) recordKey(space uint64, key string) []byte {
	if isBulk(key) {
		return append(h.key(kindBulk, space), key...)
	}
	return append(h.key(kindRecord, space), key...)
}

// bulkKey appends the key of a bulk record.
func (h home) bulkKey(dst []byte, space, number uint64) []byte {
	dst = appendNumbers(binary.BigEndian.AppendUint32(append(dst, byte(kindBulk)), h.group), h.generation, space)
	return appendNumbers(append(dst, bulkPrefix...), number)
}

func appendNumbers(key []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

// lastNumber returns the number that key ends with.
func lastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// prefixEnd returns the lowest key above all that start with prefix, which must
// hold a byte other than 0xff.
func prefixEnd(prefix []byte) []byte {
	last := len(prefix) - 1
	for prefix[last] == 0xff {
		last--
	}
	end := slices.Clone(prefix[:last+1])
	end[last]++
	return end
}

// decoder reads a stored value. After any read past the end, bad is set.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) number() uint64 {
	n, size := binary.Uvarint(d.rest)
	if size <= 0 {
		d.bad = true
		return 0
	}
	d.rest = d.rest[size:]
	return n
}

func (d *decoder) flag() bool { return d.number() != 0 }

func (d *decoder) bytes() []byte {
	size := d.number()
	if size > uint64(len(d.rest)) {
		d.bad = true
		return nil
	}
	b := d.rest[:size:size]
	d.rest = d.rest[size:]
	return b
}

func appendVarints(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

func appendSized(dst, b []byte) []byte { return append(appendVarints(dst, uint64(len(b))), b...) }

func flagNumber(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// WalksAfter reports whether a search reaches k after another bag, which may be empty. A search goes
// from the highest priority to the lowest, and through each in the order of the keys.
func (k BagKey) WalksAfter(other BagKey) bool {
	return other == "" || k.Priority() < other.Priority() || k.Priority() == other.Priority() && k > other
}
