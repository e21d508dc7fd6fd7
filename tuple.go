package shardline

import (
	"fmt"
	"sync"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Tuple is 1 to 64 values of any integer, float, string, byte slice or bool type.
// They come back as int64, float64, string, []byte and bool.
//
// The accessors panic if the field has another type, which cannot happen to a field
// that the pattern gave a value or a typed wildcard.
type Tuple []any

// Int returns field i, an int.
func (t Tuple) Int(i int) int64 { return t[i].(int64) }

// Float returns field i, a float.
func (t Tuple) Float(i int) float64 { return t[i].(float64) }

// Text returns field i, a string.
func (t Tuple) Text(i int) string { return t[i].(string) }

// Bytes returns field i, bytes.
func (t Tuple) Bytes(i int) []byte { return t[i].([]byte) }

// Bool returns field i, a bool.
func (t Tuple) Bool(i int) bool { return t[i].(bool) }

// Pattern is a tuple whose fields may also be wildcards or ranges. Matching is typed: 1, 1.0,
// "1" and true all differ.
type Pattern []any

// Wildcard is a pattern field that matches any value of one type.
type Wildcard = tuple.Kind

// The wildcards. Any matches a value of every type.
const (
	Any    = tuple.Any
	Int    = tuple.Int
	Float  = tuple.Float
	String = tuple.String
	Bytes  = tuple.Bytes
	Bool   = tuple.Bool
)

// Range is a pattern field that matches the ints or the floats within bounds. See [Where].
type Range = tuple.Range

// Where begins a [Range] of [Int] or [Float], as in Where(Float).Ge(-12).Lt(-9). Its methods Gt, Ge,
// Lt and Le take any integer or float. It needs a lower bound, an upper bound or both. NaN is in no range.
func Where(kind Wildcard) Range { return tuple.Where(kind) }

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
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

func newEncoder() *encoder { return encoders.Get().(*encoder) }

// release ends the life of every part.
func (e *encoder) release() {
	e.buf, e.err = e.buf[:0], nil
	encoders.Put(e)
}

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
	if e.err = batch.Err(); len(tuples) == 0 {
		return batch.data
	}
	e.buf = append(e.buf, batch.data...)
	return e.buf[start:]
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
