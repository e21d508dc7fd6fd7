package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestADropWaitsUntilThisNodesCatalogAllowsIt(t *testing.T) {
	w := newWideRig(t, 1, 1)
	state := &catalog.State{Shards: 1, ClusterVersion: wire.LatestVersion, LastSpace: space, Spaces: []catalog.Space{{ID: space, Name: "default"}}}
	w.host.AllowsDrop = state.AllowsDrop
	drop := w.start(0, &command.Drop{Space: space})
	w.pass(time.Second)
	require.Zero(t, *drop)

	state.NoteDrop(space)
	w.view = topology.NewView(state)
	w.pass(time.Second)
	require.Equal(t, command.Done, drop.Outcome.Status)
}

func TestANewLeaderTakesNoWriteUnderAnOlderCatalogThanItsShardHasLogged(t *testing.T) {
	for cluster, early := range map[uint64]command.Status{1: command.Undecided, 2: command.Done} { // The second was restored.
		w := newWideRig(t, 1, 1)
		viewAt := func(version uint64) *topology.View {
			return topology.NewView(&catalog.State{Cluster: cluster, Version: version, Shards: 1, ClusterVersion: wire.LatestVersion, LastSpace: space})
		}
		w.at(0, &command.Pause{Space: space, Cluster: 1, Catalog: 5})
		w.close()
		w.view = viewAt(4)
		w.open()
		out := w.start(0, w.outTo(0, item{"a", 1, 1}))
		w.pass(time.Second)
		require.Equal(t, early, out.Outcome.Status)
		w.view = viewAt(5)
		w.pass(time.Second)
		require.Equal(t, command.Done, out.Outcome.Status)
	}
}

func TestAShardThatAnOlderReleaseRecoveredAndRestoredCountsItsGroupsAgain(t *testing.T) {
	for _, base := range []uint64{0, 1 << 40} {
		w := newWideRigAt(t, 1, 1, wire.LatestVersion)
		respan := &command.Logged{Command: &command.Respan{Base: base, Shards: 1}}
		w.shards[0].log = append(w.shards[0].log, command.AppendLogged(machine.BeginEntry(nil, 0), respan, nil))
		w.close()
		w.view = topology.NewView(&catalog.State{Shards: 1, ClusterVersion: wire.Version5, LastSpace: space})
		w.open()
		w.pass(time.Second)
		logged := (&rig{t: t, log: w.shards[0].log}).loggedKinds()
		require.Equal(t, base != 0, slices.Contains(logged, command.KindRecount))
	}
}
