package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestNodesThatLosePowerAsTheVersionRisesHearEachOtherAgain(t *testing.T) {
	for delay := time.Duration(0); delay < 10*time.Millisecond; delay += time.Millisecond / 2 {
		t.Run(delay.String(), func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 1, Supports: wire.OldestVersion})
			r.count(0)
			for _, n := range r.nodes {
				n.PowerOff() // A node's first start is zero, which nobody records.
				n.runProgram(wire.LatestVersion)
			}
			raised := func(n *testNode) bool { return n.View().ClusterVersion > wire.OldestVersion }
			require.True(t, r.RunUntil(raiseTime, func() bool { return slices.ContainsFunc(r.nodes, raised) }))
			lost := r.nodes[(slices.IndexFunc(r.nodes, raised)+1)%3] // a follower
			r.Run(delay)
			for _, n := range r.nodes {
				n.PowerOff()
			}
			for _, n := range r.nodes {
				if n != lost {
					n.Start()
					r.Run(time.Second)
					require.NoError(t, r.admin(n, admin.VouchNode, nil, nil))
				}
			}
			r.within(5*time.Second, "the shard has a leader", func() bool { return r.leader(0) != nil })
			require.EqualValues(t, 2, r.count(0))
		})
	}
}
