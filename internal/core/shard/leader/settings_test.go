package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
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
