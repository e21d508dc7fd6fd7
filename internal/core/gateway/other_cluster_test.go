package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAClientOfAnotherClusterHoldsNoClaim(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	r.gateway.Cluster.View().ClusterID = 7
	connect := func(cluster uint64) {
		_, welcome := r.gateway.Connect(&worker{rig: r}, &wire.Hello{Version: wire.Version, Client: cluster, Cluster: cluster, Claims: []wire.ClaimID{{Secret: 1}}})
		require.EqualValues(t, 7, welcome.Cluster)
		r.pass(time.Second)
	}
	connect(8)
	require.Empty(t, r.reports)
	connect(7)
	require.NotEmpty(t, r.reports)
}
