package base

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATableAgreesWithAMapAsItGrowsAndShrinks(t *testing.T) {
	for name, hash := range map[string]func(uint64) uint64{"Scrambled": Scramble, "colliding": func(n uint64) uint64 { return -(n / 5) }} {
		got, want := NewTable[uint64, int](hash), map[uint64]*int{}
		random := rand.New(rand.NewPCG(1, 2))
		for step := range 60_000 {
			key, putPercent := random.Uint64N(1500), []int{90, 2}[step/10_000%2]
			if random.IntN(100) < putPercent {
				want[key] = new(step)
				got.Put(key, want[key])
			} else {
				delete(want, key)
				got.Delete(key)
			}
			other := random.Uint64N(1500)
			require.Same(t, want[other], got.Get(other), name)
			require.Equal(t, len(want), got.count, name)
		}
		require.ElementsMatch(t, slices.Collect(maps.Values(want)), slices.Collect(got.Values()), name)
	}
}
