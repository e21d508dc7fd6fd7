package store

import (
	"encoding/binary"
	"math"
	"math/bits"
)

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
		word >>= from % 64
		if word != 0 {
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

func (m mask) has(slot int) bool { return slot/64 < len(m) && m[slot/64]>>(slot%64)&1 == 1 }
