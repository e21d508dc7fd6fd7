package leases

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
)

func TestAClaimSetIsAMapOfSecrets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	set, model := claimSet{}, map[uint64]command.ClaimSource{}
	for range 2000 {
		// The secrets wrap around.
		first, count, source := random.Uint64N(400)-200, random.Uint64N(1<<random.IntN(8)), command.ClaimSource(random.IntN(3))
		var secrets, wantLacking, lacking []uint64
		for i := range count {
			secrets = append(secrets, first+i)
			if _, held := model[first+i]; !held {
				wantLacking = append(wantLacking, first+i)
			}
		}
		switch random.IntN(3) {
		case 0:
			set.add(first, count, source)
			for _, secret := range wantLacking {
				model[secret] = source
			}
		case 1:
			set.remove(secrets, func(secret uint64) { lacking = append(lacking, secret) })
			require.Equal(t, wantLacking, lacking)
			maps.DeleteFunc(model, func(secret uint64, _ command.ClaimSource) bool { return secret-first < count })
		default:
			set.markKnown(first)
			if _, held := model[first]; held {
				model[first] = command.ClaimKnown
			}
		}
		require.Equal(t, slices.Sorted(maps.Keys(model)), slices.Collect(set.sorted()))
		require.Equal(t, len(model) == 0, len(set) == 0)
		for secret, source := range model {
			require.True(t, set.has(secret) && set.sourceOf(secret) == source)
		}
	}
}
