package shardline

import (
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Effects is what a finish writes. They are applied exactly once.
type Effects struct {
	Outs []Tuple
	// Batch holds more tuples to write, if it is not nil.
	Batch *Batch
	// Updates need [Update.OrCreate], and cannot be a [Swap].
	Updates []Update
}

// encodedEffects is Effects as a request carries them.
type encodedEffects struct {
	tuples  []byte
	updates []wire.Update
}

func (e *encoder) encodeEffects(effects *Effects) (encodedEffects, error) {
	if len(effects.Updates) > limits.Updates {
		return encodedEffects{}, errcode.New(errcode.TooLarge, "%d updates are more than the limit of %d", len(effects.Updates), limits.Updates)
	}
	encoded := encodedEffects{e.encodeAll(effects.Outs, effects.Batch), e.encodeUpdates(effects.Updates)}
	return encoded, e.err
}

func (e encodedEffects) size() int {
	size := len(e.tuples)
	for i := range e.updates {
		size += e.updates[i].Size()
	}
	return size
}

// group describes these effects and their claims in a settle.
func (e encodedEffects) group(ending wire.Ending, secrets []uint64) wire.Group {
	return wire.Group{Ending: ending, Claims: secrets, TupleBytes: uint32(len(e.tuples)), Updates: uint32(len(e.updates))}
}
