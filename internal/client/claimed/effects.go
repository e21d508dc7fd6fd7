package claimed

import (
	"bytes"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// Effects is what a finish writes, as a request carries it.
type Effects struct {
	Tuples  []byte
	Updates []wire.Update
}

// Size returns the encoded size in bytes.
func (e Effects) Size() int {
	size := len(e.Tuples)
	for i := range e.Updates {
		size += e.Updates[i].Size()
	}
	return size
}

// Group describes these effects and their claims in a settle.
func (e Effects) Group(ending wire.Ending, secrets []uint64) wire.Group {
	return wire.Group{Ending: ending, Claims: secrets, TupleBytes: uint32(len(e.Tuples)), Updates: uint32(len(e.Updates))}
}

// Clone returns effects that share no memory with e.
func (e Effects) Clone() Effects {
	clone := Effects{Tuples: bytes.Clone(e.Tuples)}
	for _, u := range e.Updates {
		u.Pattern, u.Operand, u.Expected, u.Initial = bytes.Clone(u.Pattern), bytes.Clone(u.Operand), bytes.Clone(u.Expected), bytes.Clone(u.Initial)
		clone.Updates = append(clone.Updates, u)
	}
	return clone
}
