package shardline

import (
	"github.com/shardline/shardline/internal/protocol/tuple"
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
