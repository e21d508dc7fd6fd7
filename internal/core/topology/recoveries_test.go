package topology

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func twoShards() *catalog.State {
	return catalog.New(1, []catalog.Member{{ID: 1}}, [][]uint64{{1}, {1}, {1}})
}

func TestARestoredClusterKnowsOfEarlierRecoveries(t *testing.T) {
	restored := func(from *catalog.State) *catalog.State {
		to := twoShards()
		for _, setting := range NewView(from).SettingsToBackUp() {
			to.Settings = append(to.Settings, catalog.Setting(setting))
		}
		return to
	}
	state := twoShards()
	require.Empty(t, restored(state).Settings)
	state.Bases = []uint64{0, 7}
	state = restored(state)
	require.Equal(t, admin.Recoveries{0, 7}, NewView(state).RecoveriesOf(1))
	state.Bases = []uint64{5, 0}
	require.Equal(t, admin.Recoveries{8, 7}, NewView(restored(state)).RecoveriesOf(1))
}

func TestARecoveryConcernsOnlyTheSpacesBeforeIt(t *testing.T) {
	state, now := twoShards(), time.Date(2027, time.June, 1, 0, 0, 0, 0, time.UTC)
	state.ClusterVersion = wire.Version4
	newSpace := func() uint64 { return state.Dated(catalog.Change{Kind: catalog.CreateSpace}, now).LeastID }
	for range 3 {
		earlier := newSpace()
		now = now.Add(5 * time.Second)
		state = state.Rebuilt(state.NextGeneration(now, 0), []uint64{1}, []uint64{1}, wire.Version4)
		state.Bases = []uint64{0, 7}
		require.NotEmpty(t, NewView(state).RecoveriesOf(earlier))
		require.Empty(t, NewView(state).RecoveriesOf(newSpace()))
	}
}

func TestARestoreBlamesNoSpaceOnARecoveryBeforeIt(t *testing.T) {
	state, now := twoShards(), time.Date(2027, time.June, 1, 0, 0, 0, 0, time.UTC)
	state = state.Rebuilt(state.NextGeneration(now, 0), []uint64{1}, []uint64{1}, wire.Version4)
	later := state.Dated(catalog.Change{Kind: catalog.CreateSpace}, now).LeastID
	state.Bases, state.LastSpace, state.Spaces = []uint64{0, 7}, later, append(state.Spaces, catalog.Space{ID: later, Name: "later"})
	for range 2 {
		restored := twoShards()
		restored.Spaces, restored.LastSpace = state.Spaces, state.LastSpace
		for _, setting := range NewView(state).SettingsToBackUp() {
			restored.Settings = append(restored.Settings, catalog.Setting(setting))
		}
		state = restored
		require.NotEmpty(t, NewView(state).RecoveriesOf(1))
		require.Empty(t, NewView(state).RecoveriesOf(later))
	}
	state.Bases = []uint64{9, 0}
	require.NotEmpty(t, NewView(state).RecoveriesOf(later))
}
