package ranking

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestLargeTuplesOfOneKindAreRefusedOnlyIfTheAnswerNeedsThem(t *testing.T) {
	score := func(f tuple.Field) []byte { return tuple.AppendFields(nil, []tuple.Field{f}) }
	ints := func(values ...uint64) (tuples [][]byte) {
		for _, value := range values {
			tuples = append(tuples, score(tuple.Field{Kind: tuple.Int, Bits: value}))
		}
		return tuples
	}
	var floats [][]byte // only three of these fit in an answer
	for _, value := range []float64{50.5, 40.5, 30.5, 20.5, 10.5} {
		floats = append(floats, score(tuple.Field{Kind: tuple.Float, Bits: math.Float64bits(value)}))
	}
	for name, test := range map[string]struct{ ints, want [][]byte }{
		"none is needed":   {ints(99, 98, 97, 96, 95), ints(99, 98, 97, 96, 95)},
		"two are needed":   {ints(99, 98, 35, 34, 33), slices.Concat(ints(99, 98), floats[:2], ints(35))},
		"three are needed": {ints(99, 98, 1), slices.Concat(ints(99, 98), floats[:3])},
		"four are needed":  {ints(99, 1), nil},
	} {
		request := wire.Request{Op: wire.OpTop, Pattern: score(tuple.Field{Kind: tuple.Float, Wild: true}), Max: 5}
		best, err := All(request, false, func(part wire.Request) (wire.Reply, error) {
			if tuple.MustParsePattern(part.Pattern).Fields[0].Kind == tuple.Int {
				return wire.Reply{Tuples: slices.Concat(test.ints...)}, nil
			}
			if part.Max > 3 {
				return wire.Reply{}, errcode.New(errcode.TooLarge, "over the limit")
			}
			return wire.Reply{Tuples: slices.Concat(floats[:part.Max]...)}, nil
		})
		require.Equal(t, test.want, split(best), name)
		require.Equal(t, test.want == nil, isTooLarge(err), name)
	}
}

func TestANodeThatJoinsNumbersIsAskedOnce(t *testing.T) {
	pattern, err := tuple.Append(nil, "r", tuple.Float, tuple.Int, tuple.Any)
	require.NoError(t, err)
	var asked []uint64
	_, err = All(wire.Request{Pattern: pattern, Field: 3}, false, func(r wire.Request) (wire.Reply, error) {
		asked = append(asked, r.Numbers)
		return wire.Reply{JoinsNumbers: true}, nil
	})
	require.NoError(t, err)
	require.Equal(t, []uint64{0b1010}, asked)
}

func TestOnlyTheBagsThatCanHoldTheBestAreAsked(t *testing.T) {
	pattern, err := tuple.Append(nil, "r", tuple.Float, tuple.Float)
	require.NoError(t, err)
	for strictTypes, want := range map[bool][]string{
		false: {`("r", ?float, ?float)`, `("r", ?int, ?float)`, `("r", ?float, ?int)`, `("r", ?int, ?int)`},
		true:  {`("r", ?float, ?float)`},
	} {
		var asked []string
		_, err := Matches(wire.Request{Op: wire.OpTop, Pattern: pattern, Field: 2}, strictTypes, func(part wire.Request) (wire.Reply, error) {
			if part.Numbers == 0 { // This node ignores those.
				asked = append(asked, notation.Text(part.Pattern))
			}
			return wire.Reply{}, nil
		})
		require.NoError(t, err)
		require.Equal(t, want, asked)
	}
}
