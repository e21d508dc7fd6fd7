package machine

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The secrets are consecutive and wrap round, so that runs share their high bits and are split.
func TestTheClaimTableBehavesLikeAMap(t *testing.T) {
	random, m, model := rand.New(rand.NewPCG(1, 2)), &Machine{claims: newClaimTable()}, map[uint64][]byte{}
	const start = math.MaxUint64 - 5000
	next := uint64(start)
	for range 300 {
		first, count := next, 1+random.IntN(2)*random.IntN(200)
		var tuples []byte
		for range count {
			model[next], _ = tuple.Append(nil, "job", int64(next))
			tuples, next = append(tuples, model[next]...), next+1
		}
		m.claims.add(first, claimOrigin{}, store.NewBagKey(random.Uint64N(3), wire.Waiting, nil), &wire.Lease{}, count, tuples)

		from, span := start+random.Uint64N(next-start), random.Uint64N(1500)
		for _, claim := range slices.Collect(m.ClaimsFrom(from, span)) {
			require.Less(t, claim.Secret()-from, span)
			m.claims.remove(claim)
		}
		maps.DeleteFunc(model, func(secret uint64, _ []byte) bool { return secret-from < span })

		got := map[uint64][]byte{}
		for claim := range m.Claims() {
			require.Same(t, claim, m.Claim(claim.Secret()))
			got[claim.Secret()] = claim.Tuple
		}
		require.True(t, maps.EqualFunc(model, got, slices.Equal))
		require.Len(t, model, m.ClaimCount())
	}
}
