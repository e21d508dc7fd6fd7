package ranking

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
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
		best, err := All(request, func(part wire.Request) (wire.Reply, error) {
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
