package store

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// packed is a stretch of a bag's tuples, laid end to end in numbered slots.
// Once its block is sealed, the slices' contents never change, so a copy of the
// struct may be read off the loop.
type packed struct {
	first, end uint64   // every sequence number here is in [first, end)
	data       []byte   // the tuples
	starts     []uint16 // where each slot begins in data
	offsets    []uint16 // each slot's sequence number less first; nil if that is the slot
}

func (p *packed) slots() int { return len(p.starts) }

func (p *packed) seq(slot int) uint64 {
	if p.offsets != nil {
		slot = int(p.offsets[slot])
	}
	return p.first + uint64(slot)
}

// slot returns the first slot at or after seq, or slots() if there is none.
func (p *packed) slot(seq uint64) int {
	switch {
	case seq <= p.first:
		return 0
	case seq >= p.end:
		return p.slots()
	case p.offsets == nil:
		return int(seq - p.first)
	}
	slot, _ := slices.BinarySearch(p.offsets, uint16(seq-p.first))
	return slot
}

// tuples returns the slots [from, end), which must not be empty.
func (p *packed) tuples(from, end int) []byte {
	stop := len(p.data)
	if end < p.slots() {
		stop = int(p.starts[end])
	}
	return p.data[p.starts[from]:stop:stop]
}

// fill adds tuples from the front of batch while they fit, and returns the rest.
func (p *packed) fill(batch []byte, t *tuning) (rest []byte) {
	room := min(t.blockTuples-p.slots(), math.MaxUint16-int(p.end-p.first))
	used := 0
	for ; room > 0 && used < len(batch); room-- {
		size := tupleSize(batch[used:])
		if size < 0 {
			panic("store: unchecked batch")
		}
		start := len(p.data) + used
		if start > 0 && start+size > t.blockBytes {
			break
		}
		p.starts = append(p.starts, uint16(start))
		if p.offsets != nil {
			p.offsets = append(p.offsets, uint16(p.end-p.first))
		}
		p.end++
		used += size
	}
	p.data = append(p.data, batch[:used]...)
	return batch[used:]
}

func (p *packed) encode(dst []byte) []byte {
	dst = appendVarints(dst, p.end-p.first, uint64(p.slots()))
	if uint64(p.slots()) < p.end-p.first {
		previous := uint16(0)
		for _, offset := range p.offsets {
			dst = binary.AppendUvarint(dst, uint64(offset-previous))
			previous = offset
		}
	}
	return append(dst, p.data...)
}

// decodePacked copies a stored block that ends at end.
func decodePacked(end uint64, value []byte) (packed, error) {
	d := decoder{rest: value}
	width, slots := d.number(), d.number()
	if d.bad || slots == 0 || slots > width || width > min(end, math.MaxUint16) {
		return packed{}, damaged("a block's header")
	}
	p := packed{first: end - width, end: end, starts: make([]uint16, slots)}
	if slots < width {
		p.offsets = make([]uint16, slots)
		offset := uint64(0)
		for i := range p.offsets {
			offset += d.number()
			p.offsets[i] = uint16(offset)
		}
	}
	p.data = slices.Clone(d.rest)
	start := 0
	for i := range p.starts {
		size := tupleSize(p.data[start:])
		if size < 0 || start > math.MaxUint16 {
			return packed{}, damaged("a block's tuples")
		}
		p.starts[i] = uint16(start)
		start += size
	}
	if d.bad || start != len(p.data) {
		return packed{}, damaged("a block's length")
	}
	return p, nil
}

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
// hold, which makes it several times faster than tuple.Cut.
func tupleSize(b []byte) int {
	arity, at := 0, 0
	switch {
	case len(b) > 0 && b[0]&0xf0 == 0x90:
		arity, at = int(b[0]&0x0f), 1
	case len(b) > 2 && b[0] == 0xdc:
		arity, at = int(b[2]), 3
	case len(b) > 4 && b[0] == 0xdd:
		arity, at = int(b[4]), 5
	default:
		return -1
	}
	for ; arity > 0; arity-- {
		if at >= len(b) {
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

// mask has a bit set for each removed slot. Bits past its end are clear.
type mask []uint64

// next returns the first slot of [from, end) whose bit equals removed, or end.
func (m mask) next(from, end int, removed bool) int {
	for from < end {
		var word uint64
		if from/64 < len(m) {
			word = m[from/64]
		}
		if !removed {
			word = ^word
		}
		if word >>= from % 64; word != 0 {
			return min(end, from+bits.TrailingZeros64(word))
		}
		from = from | 63 + 1
	}
	return end
}

// liveRun returns the first run of live slots in [from, end). It is empty if
// there is none.
func (m mask) liveRun(from, end int) (first, stop int) {
	first = m.next(from, end, false)
	return first, m.next(first, end, true)
}

func (m *mask) set(from, end int) {
	for len(*m)*64 < end {
		*m = append(*m, 0)
	}
	for from < end {
		n := min(end-from, 64-from%64)
		(*m)[from/64] |= math.MaxUint64 >> (64 - n) << (from % 64)
		from += n
	}
}

func (m mask) count() (n int) {
	for _, word := range m {
		n += bits.OnesCount64(word)
	}
	return n
}

func (m mask) encode() []byte { return appendNumbers(make([]byte, 0, 8*len(m)), m...) }

func decodeMask(value []byte) mask {
	m := make(mask, len(value)/8)
	for i := range m {
		m[i] = binary.BigEndian.Uint64(value[8*i:])
	}
	return m
}
