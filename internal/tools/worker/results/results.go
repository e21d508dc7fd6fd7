// Package results turns what a job's program has printed into tuples and updates.
//
// A line is read by itself: its meaning depends on the line, the job and the flags, and never on other
// jobs. A line that has two readings is refused, with the flag that declares one.
package results

import (
	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Spec is what the user has declared about a program's results.
type Spec struct {
	Rules Rules
	// Shapes are those that the program may print. With none, it may print any.
	Shapes []*tuple.Pattern
	// isTyped is set if the rules must tell ints from floats; see [Spec.FitSpace].
	isTyped bool
}

// IsEmpty reports whether every result is stored just as it is given.
func (s Spec) IsEmpty() bool {
	return len(s.Shapes) == 0 && s.Rules.IsEmpty()
}

// Fit returns a result that came as a tuple with the floats that its shape calls for, or why it fits none.
func (s Spec) Fit(result shardline.Tuple) (shardline.Tuple, error) {
	result, err := s.accept(result, nil)
	if err != nil {
		return nil, err
	}
	return result, s.Rules.CheckResult(result)
}

// encode encodes a tuple that came from a cluster or a parser, and so is valid.
func encode(values []any) []byte {
	encoded, _ := tuple.Append(nil, values...)
	return encoded
}

func decode(encoded []byte) shardline.Tuple {
	values, _, _ := tuple.Decode(encoded) // the caller has checked it
	return values
}

func fieldsOf(t shardline.Tuple) []tuple.Field { return tuple.Fields(encode(t), nil) }
