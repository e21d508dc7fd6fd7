package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
)

func TestShardsWithoutAMajorityHoldUpNoOtherRebuild(t *testing.T) {
	t.Run("two nodes die", func(t *testing.T) { rebuildBesideStuckShards(t, false) })
	t.Run("one dies and one reboots", func(t *testing.T) { rebuildBesideStuckShards(t, true) })
}

func rebuildBesideStuckShards(t *testing.T, oneReturns bool) {
	const shards = 128
	r := found(t, 5, cluster.Config{Shards: shards, RebuildAfter: time.Second})
	r.Run(5 * time.Second)
	var dead []string
	for _, n := range r.nodes {
		if _, keepsCatalog := n.Replica(shards); !keepsCatalog {
			n.PowerOff()
			dead = append(dead, n.config.Addr)
		}
	}
	require.Len(t, dead, 2)
	if oneReturns {
		r.nodes[slices.IndexFunc(r.nodes, func(n *testNode) bool { return n.config.Addr == dead[1] })].Start()
		dead = dead[:1]
	} else {
		r.add(nil)
		r.add(nil)
	}
	r.Run(30 * time.Second)
	leaderless := 0
	for _, shard := range r.status(r.running()[0]).Shards {
		if shard.Leader == "" {
			leaderless++
			continue
		}
		require.False(t, slices.ContainsFunc(shard.Replicas, func(addr string) bool { return slices.Contains(dead, addr) }), "%+v", shard)
	}
	require.Positive(t, leaderless)
}
