package topology

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/topology/catalog"
)

func TestOnlyThePoliciesThatDifferHaveChanged(t *testing.T) {
	view := func(version uint64, quotas ...int64) *View {
		state := &catalog.State{Shards: 1, Version: version}
		for i, bytes := range quotas {
			state.Spaces = append(state.Spaces, catalog.Space{ID: uint64(i + 1), Name: string(rune('a' + i)), MaxBytes: bytes})
		}
		return NewView(state)
	}
	first, second, third := view(1, 5, 5, 0, 5), view(2, 5, 0, 0, 5), view(3, 5, 0, 7)
	require.ElementsMatch(t, []uint64{2, 3, 4}, third.PoliciesChangedSince(first))
	require.ElementsMatch(t, []uint64{3, 4}, third.PoliciesChangedSince(second))
}
