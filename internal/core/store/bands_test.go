package store

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Every band that begins inside a block's values reads that block, so cutting there spares nothing.
func TestABandIsNotCutAmongBlocksThatEveryBandReads(t *testing.T) {
	r, k := newSiftRig(t)
	cut := func(p *tuple.Pattern, lowest bool) (band, rest tuple.Interval) {
		r.sift(new(Reader), k, p, 0, math.MaxInt)
		bounded, budget := p.LaterRanges()[0], math.MaxInt
		return r.shard.CutBand(k, tuple.Ranking{Field: bounded.Field, Most: 1, Lowest: lowest}, bounded.Interval, &budget)
	}
	_, rest := cut(pattern("r", tuple.Int, tuple.Where(tuple.Float).Le(0)), false)
	require.True(t, rest.IsEmpty(), "each block that has such a score also has one above the bound")

	r.sift(new(Reader), k, pattern("r", tuple.Where(tuple.Int).Lt(0), tuple.Float), 0, math.MaxInt)
	band, rest := cut(pattern("r", tuple.Where(tuple.Int).Ge(siftedTuples-5000), tuple.Float), true)
	require.Greater(t, band.High, band.Low)
	require.False(t, rest.IsEmpty(), "IDs that grow with time still have narrow bands")
}
