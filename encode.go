package shardline

import (
	"fmt"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func parsePattern(p Pattern) (*tuple.Pattern, error) {
	encoded, err := tuple.Append(nil, p...)
	if err != nil {
		return nil, err
	}
	return tuple.ParsePattern(encoded)
}

// encoder lays the encoded parts of one request end to end in reused memory. After
// an error it encodes nothing more.
type encoder struct {
	buf     []byte
	updates []wire.Update
	err     error
	// results are a handler's effects, for its loop.
	results claimed.Effects
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

func newEncoder() *encoder { return encoders.Get().(*encoder) }

// Release ends the life of every part.
func (e *encoder) Release() {
	e.buf, e.err, e.results = e.buf[:0], nil, claimed.Effects{}
	encoders.Put(e)
}

// Encoded makes an encoder the results of a loop's handler.
func (e *encoder) Encoded() (claimed.Effects, error) { return e.results, e.err }

// encode returns one encoded tuple or pattern.
func (e *encoder) encode(values []any) []byte {
	if e.err != nil {
		return nil
	}
	start := len(e.buf)
	buf, err := tuple.Append(e.buf, values...)
	if e.err = err; err != nil {
		return nil
	}
	e.buf = buf
	return buf[start:]
}

// encodeAll returns tuples, followed by the rows of batch if it is not nil.
func (e *encoder) encodeAll(tuples []Tuple, batch *Batch) []byte {
	start := len(e.buf)
	for i, t := range tuples {
		e.encode(t)
		if e.err != nil {
			if len(tuples) > 1 {
				e.err = fmt.Errorf("tuple %d: %w", i, e.err)
			}
			return nil
		}
	}
	if batch == nil {
		return e.buf[start:]
	}
	rows := batch.rows()
	if e.err = batch.Err(); len(tuples) == 0 {
		return rows
	}
	e.buf = append(e.buf, rows...)
	return e.buf[start:]
}

// encodeEffects gives the Outs and Batch the usual schedule.
func (e *encoder) encodeEffects(effects *Effects, usual wire.Schedule) (claimed.Effects, error) {
	if len(effects.Updates) > limits.Updates {
		return claimed.Effects{}, errcode.New(errcode.TooLarge, "%d updates are more than the limit of %d", len(effects.Updates), limits.Updates)
	}
	encoded := claimed.Effects{Tuples: e.encodeAll(effects.Outs, effects.Batch), Updates: e.encodeUpdates(effects.Updates)}
	if len(effects.Scheduled) > 0 || usual != (wire.Schedule{}) {
		encoded.Tuples = e.encodeScheduled(encoded.Tuples, usual, effects.Scheduled)
	}
	encoded.Tuples = slices.Clip(encoded.Tuples)
	for i := range effects.Groups {
		encoded.Tuples = e.appendGroup(encoded.Tuples, &effects.Groups[i], usual)
	}
	return encoded, e.err
}

// encodeEffectsWith is encodeEffects with the schedule of a call's options.
func (e *encoder) encodeEffectsWith(effects *Effects, opts []Option) (claimed.Effects, error) {
	usual, err := gather(opts).schedule()
	if err != nil {
		return claimed.Effects{}, err
	}
	return e.encodeEffects(effects, usual)
}

// encodeScheduled returns plain, which may lie in the encoder, followed by the scheduled tuples.
func (e *encoder) encodeScheduled(plain []byte, usual wire.Schedule, scheduled []Scheduled) []byte {
	start := len(e.buf)
	e.buf = append(wire.Append(e.buf, &usual), plain...)
	for _, s := range scheduled {
		schedule, err := wire.NewSchedule(s.Priority, s.Delay)
		if e.err == nil {
			e.err = err
		}
		if schedule != usual {
			e.buf, usual = wire.Append(e.buf, &schedule), schedule
		}
		e.encode(s.Tuple)
	}
	return e.buf[start:]
}

func (e *encoder) encodeUpdates(updates []Update) []wire.Update {
	e.updates = e.updates[:0]
	for i := range updates {
		u := &updates[i]
		if e.err == nil && (u.field < 0 || u.field >= limits.Fields) {
			e.err = errcode.New(errcode.Invalid, "an update cannot apply to field %d", u.field)
		}
		encoded := wire.Update{Kind: u.kind, Field: uint32(u.field), Pattern: e.encode(u.pattern)}
		if u.kind == wire.Add {
			encoded.Operand = e.encode([]any{u.delta})
		} else {
			encoded.Operand = e.encode(u.operand)
		}
		if u.kind == wire.Swap {
			encoded.Expected = e.encode(u.expected)
		}
		if u.initial != nil {
			encoded.Initial = e.encode(u.initial)
		}
		e.updates = append(e.updates, encoded)
	}
	return e.updates
}

// decodeOne returns the first tuple of a reply.
func decodeOne(batch []byte) (Tuple, error) {
	values, _, err := tuple.Decode(batch)
	return values, err
}

// decodeAll returns every tuple of a reply.
func decodeAll(batch []byte) (tuples []Tuple, err error) {
	for len(batch) > 0 {
		var values []any
		if values, batch, err = tuple.Decode(batch); err != nil {
			return nil, err
		}
		tuples = append(tuples, values)
	}
	return tuples, nil
}
