package tuple_test

import (
	"bytes"
	"math"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// awkwardNumbers are where ints and floats round, wrap or change sign.
var awkwardNumbers = []any{
	int64(math.MinInt64), int64(math.MinInt64 + 1), int64(-1<<53 - 1), int64(-2), int64(-1), int64(0), int64(1), int64(2),
	int64(1<<53 + 1), int64(1<<53 + 3), int64(math.MaxInt64 - 1), int64(math.MaxInt64),
	math.Inf(-1), -1e300, -0x1p63, -0x1p53, -1.5, -1.0, -5e-324, math.Copysign(0, -1), 0.0, 5e-324, 0.5, 2.0,
	0x1p53, 0x1p53 + 2, 0x1p53 + 4, 0x1p63, math.Inf(1),
}

func exactly(number any) (*big.Float, tuple.Kind) {
	if n, ok := number.(int64); ok {
		return new(big.Float).SetInt64(n), tuple.Int
	}
	return big.NewFloat(number.(float64)), tuple.Float
}

func patternOf(t *testing.T, values ...any) *tuple.Pattern {
	encoded, err := tuple.Append(nil, values...)
	require.NoError(t, err)
	return tuple.MustParsePattern(encoded)
}

func TestBoundsAreComparedExactly(t *testing.T) {
	for _, bound := range awkwardNumbers {
		for _, value := range awkwardNumbers {
			exactValue, kind := exactly(value)
			exactBound, _ := exactly(bound)
			order, all := exactValue.Cmp(exactBound), tuple.Where(kind)
			for r, want := range map[tuple.Range]bool{
				all.Gt(bound): order > 0, all.Ge(bound): order >= 0, all.Lt(bound): order < 0, all.Le(bound): order <= 0,
				all.Ge(bound).Le(bound): order == 0, all.Gt(bound).Le(bound): false,
			} {
				p, stored := patternOf(t, r), patternOf(t, value)
				require.Equal(t, want, p.Matches(stored.Encoded), "%v in %v", value, r)
				require.Equal(t, want, p.Admits(tuple.AppendSignature(nil, stored.Fields)))
				require.Equal(t, want, p.Fields[0].Accepts(&stored.Fields[0]))
				require.False(t, p.Matches(patternOf(t, math.NaN()).Encoded))
			}
		}
	}
}

func TestAWalkOverFirstFieldsSkipsNoMatch(t *testing.T) {
	for _, kind := range []tuple.Kind{tuple.Int, tuple.Float} {
		var signatures []tuple.Signature
		for _, value := range append(slices.Clone(awkwardNumbers), math.NaN()) {
			if fields := patternOf(t, value).Fields; fields[0].Kind == kind {
				signatures = append(signatures, tuple.AppendSignature(nil, fields))
			}
		}
		for _, low := range awkwardNumbers {
			for _, high := range awkwardNumbers {
				encoded, err := tuple.Append(nil, tuple.Where(kind).Gt(low).Le(high))
				if err != nil {
					continue
				}
				p := tuple.MustParsePattern(encoded)
				for _, from := range slices.DeleteFunc(slices.Clone(signatures), p.Admits) {
					next := p.NextFirst(from)
					require.True(t, next == nil || bytes.Compare(next, from.First()) > 0)
					for _, s := range signatures {
						skipped := bytes.Compare(s, from) > 0 && (next == nil || bytes.Compare(s.First(), next) < 0)
						require.False(t, skipped && p.Admits(s), "above %v, up to %v", low, high)
					}
				}
			}
		}
	}
}

func TestBadRangesAreRefused(t *testing.T) {
	ints := tuple.Where(tuple.Int)
	for r, cause := range map[tuple.Range]string{
		ints: "needs a bound", ints.Lt(1).Le(1): "at most one", ints.Gt(2).Lt(1.5): "is above", ints.Lt(math.NaN()): "NaN",
		ints.Lt("1"): "must be", ints.Gt(0).Lt(nil): "must be", ints.Lt(uint64(1 << 63)): "must be", ints.Lt(ints): "must be",
		tuple.Where(tuple.String).Lt(1): "int or float", tuple.Where(tuple.Any).Lt(1): "int or float",
	} {
		_, err := tuple.Append(nil, "a", r)
		require.ErrorContains(t, err, cause)
	}
	p := patternOf(t, "a", ints.Ge(-300).Lt(2.5), 1)
	require.Error(t, tuple.CheckValues(p.Fields))
	require.Equal(t, len(p.Encoded), tuple.Size(p.Encoded))
	for size := range p.Encoded {
		_, err := tuple.ParsePattern(p.Encoded[:size])
		require.Error(t, err)
		require.Equal(t, -1, tuple.Size(p.Encoded[:size]))
	}
}

func TestANarrowedPatternMatchesJustWhatCanStillBeBest(t *testing.T) {
	var floats []float64
	for _, number := range awkwardNumbers {
		if x, ok := number.(float64); ok {
			floats = append(floats, x)
		}
	}
	encoded := func(value any) []byte {
		t, _ := tuple.Append(nil, "a", value)
		return t
	}
	for _, bound := range floats {
		where := tuple.Where(tuple.Float)
		for _, bounded := range []any{where.Lt(bound), where.Le(bound), where.Gt(bound), where.Ge(bound)} {
			pattern := tuple.MustParsePattern(encoded(bounded))
			for i := range 2 * len(floats) {
				best, kept := tuple.NewBest(tuple.Ranking{Field: 1, Most: 1, Lowest: i%2 == 0}, tuple.Float), encoded(floats[i/2])
				if !pattern.Matches(kept) || !best.Offer(kept) {
					continue
				}
				narrowed := tuple.MustParsePattern(best.Narrow(pattern))
				for _, x := range floats {
					if other := encoded(x); !pattern.Matches(other) || best.Wanted().Has(tuple.OrdinalAt(other, 1)) {
						require.Equal(t, pattern.Matches(other), narrowed.Matches(other), "%v in %v after %v", x, bounded, floats[i/2])
					}
				}
			}
		}
	}
}
