package store

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"
)

// A label is a name in an order that has room between any two, so none ever has to change. It is a list of
// levels, each a number and a mark. The mark ends the label, or leads to a level of labels that lie just
// before or just after the one that would end here. A level has no ends in practice, so a rising or falling
// series stays on it.

const (
	numberBytes = 8
	levelBytes  = numberBytes + 1
	// A level begins at firstNumber, and grows by openStep: 2^39 times either way, with 24 halvings between.
	firstNumber, openStep uint64 = 1 << 63, 1 << 24
)

const justBefore, labelEnd, justAfter byte = 0, 1, 2

func isLabel(label []byte) bool {
	return len(label)%levelBytes == 0 && label[len(label)-1] == labelEnd
}

// labelSeries yields rising labels on one level.
type labelSeries struct {
	path         []byte
	number, step uint64
}

func (s *labelSeries) next() []byte {
	s.number += s.step
	return append(binary.BigEndian.AppendUint64(slices.Clone(s.path), s.number), labelEnd)
}

// labelsBetween returns a series whose first count labels lie between two neighbours. An open end is nil.
func labelsBetween(below, above []byte, count int) *labelSeries {
	number := func(label []byte, at int) uint64 { return binary.BigEndian.Uint64(label[at:]) }
	after := func(at int) *labelSeries { return &labelSeries{below[:at], number(below, at), openStep} }
	parts := uint64(count) + 1
	before := func(at int) *labelSeries {
		return &labelSeries{above[:at], number(above, at) - parts*openStep, openStep}
	}
	switch {
	case below == nil && above == nil:
		return &labelSeries{nil, firstNumber, openStep}
	case above == nil:
		return after(0)
	case below == nil:
		return before(0)
	}
	at := crbytes.CommonPrefix(below, above) / levelBytes * levelBytes
	room, mark := number(above, at)-number(below, at), at+numberBytes
	switch {
	case room >= parts:
		return &labelSeries{below[:at], number(below, at), room / parts}
	case below[mark] == justAfter, room == 0 && below[mark] == justBefore:
		return after(at + levelBytes)
	case above[mark] == justBefore, room == 0:
		return before(at + levelBytes)
	default:
		return &labelSeries{slices.Concat(below[:mark], []byte{justAfter}), firstNumber, openStep}
	}
}
