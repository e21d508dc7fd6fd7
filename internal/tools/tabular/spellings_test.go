package tabular

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

func TestSpelledHashesHaveTheUsualSpellings(t *testing.T) {
	encoded, err := tuple.Append(nil, "mol", 7, 0.5, 120.0, -3.25, true)
	require.NoError(t, err)
	hashes := slices.Collect(SpelledHashes([]int{0, 1, 2, 3, 4, 5}, tuple.Fields(encoded, nil)))
	for row, isSame := range map[string]bool{
		"mol 7 0.50 120.0 -3.2500 TRUE": true, "mol 7 0,5 120 -3,25 True": true,
		"mol 7 5.000000000000000000e-01 1.200000000000000000e+02 -3.250000000000000000e+00 true": true,
		"mol 7 +0.50 +120.00 -3.25 true": true, "mol 7 .5 120 -3.25 true": true, "mol 7 5.00E-1 1.20E2 -3.25E0 true": true,
		"mol 7 0.5 120 -3.2 true": false, "mol 8 0.5 120 -3.25 true": false,
	} {
		var hasher rowHasher
		for i, text := range strings.Fields(row) {
			hasher.add(i, []byte(text))
		}
		require.Equal(t, isSame, slices.Contains(hashes, hasher.sum()), row)
	}
}
