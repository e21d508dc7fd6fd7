package kernel

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// All NaNs are equal, but languages give theirs different bits. Requests are recorded as if they had Go's.
const GoNaN, PythonNaN uint64 = 0x7ff8000000000001, 0x7ff8000000000000

// withNaNs returns what a digest needs of the request, with these bits for each NaN. It returns nil if there is none.
func (r *Request) withNaNs(bits uint64) *Request {
	hasAny := false
	replace := func(encoded *[]byte) {
		places := placesOfNaNs(*encoded)
		if len(places) > 0 {
			*encoded, hasAny = bytes.Clone(*encoded), true
		}
		for _, at := range places {
			binary.BigEndian.PutUint64((*encoded)[at:], bits)
		}
	}
	copied := *r.Request
	copied.Updates, copied.Reads = slices.Clone(copied.Updates), slices.Clone(copied.Reads)
	replace(&copied.Pattern)
	replace(&copied.Tuples)
	for i := range copied.Reads {
		replace(&copied.Reads[i])
	}
	for i := range copied.Updates {
		u := &copied.Updates[i]
		for _, part := range [...]*[]byte{&u.Pattern, &u.Operand, &u.Expected, &u.Initial} {
			replace(part)
		}
	}
	if !hasAny {
		return nil
	}
	return &Request{Request: new(copied), move: r.move}
}

// placesOfNaNs returns where their bits are in a batch of rows. It stops at a fault, for which the request is refused.
func placesOfNaNs(batch []byte) (places []int) {
	const floatTag, floatBytes = 0xcb, 8
	if !bytes.Contains(batch, []byte{floatTag, 0x7f}) && !bytes.Contains(batch, []byte{floatTag, 0xff}) {
		return nil
	}
	for rest, err := batch, error(nil); len(rest) > 0 && err == nil; {
		switch {
		case rest[0] == floatTag:
			var x float64
			if x, rest, err = msgp.ReadFloat64Bytes(rest); math.IsNaN(x) {
				places = append(places, len(batch)-len(rest)-floatBytes)
			}
		case msgp.NextType(rest) == msgp.ArrayType:
			_, rest, err = msgp.ReadArrayHeaderBytes(rest)
		default:
			rest, err = msgp.Skip(rest)
		}
	}
	return places
}
