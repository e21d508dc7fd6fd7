package wire

import (
	"math"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// UnknownDiscard stands for the best value of tuples that were discarded under another ranking. No value of its kind is better.
func UnknownDiscard(ranking tuple.Ranking, kind tuple.Kind) []byte {
	var best any = int64(math.MaxInt64)
	switch {
	case kind == tuple.Float && ranking.Lowest:
		best = math.Inf(-1)
	case kind == tuple.Float:
		best = math.Inf(1)
	case ranking.Lowest:
		best = int64(math.MinInt64)
	}
	encoded, _ := tuple.Append(nil, best) // A number always fits.
	return encoded
}
