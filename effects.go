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
	// Scheduled holds more tuples to write, each with its own priority and delay.
	Scheduled []Scheduled
	// Updates are a [Set] or have [Update.OrCreate], and cannot be a [Swap].
	Updates []Update
}

// encodedEffects is Effects as a request carries them.
type encodedEffects struct {
	tuples  []byte
	updates []wire.Update
}

// encodeEffects gives the Outs and Batch the usual schedule.
func (e *encoder) encodeEffects(effects *Effects, usual wire.Schedule) (encodedEffects, error) {
	if len(effects.Updates) > limits.Updates {
		return encodedEffects{}, errcode.New(errcode.TooLarge, "%d updates are more than the limit of %d", len(effects.Updates), limits.Updates)
	}
	encoded := encodedEffects{e.encodeAll(effects.Outs, effects.Batch), e.encodeUpdates(effects.Updates)}
	if len(effects.Scheduled) > 0 || usual != (wire.Schedule{}) {
		encoded.tuples = e.encodeScheduled(encoded.tuples, usual, effects.Scheduled)
	}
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
