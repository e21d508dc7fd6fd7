package cluster_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
)

var largeCluster = flag.Int("nodes", 60, "the size of the large cluster")

func (r *rig) balanced(limit time.Duration, nodes []*testNode, slack int) {
	r.t.Helper()
	r.within(limit, "replicas and leaders are spread", func() bool {
		fewest, most := spread(nodes, replicas)
		fewestLed, mostLed := spread(nodes, leaders)
		// The catalog's replicas are spread with the shards', and are not in the gauge.
		return most-fewest <= 2 && mostLed-fewestLed <= slack
	})
	r.whole(limit)
}

func TestNodesAreAddedDrainedAndRemoved(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 20})
	for shard := range uint32(20) {
		r.count(shard)
	}
	first, ref := r.nodes[0], admin.NodeRef{Addr: addr(0)}
	require.ErrorContains(t, r.admin(first, admin.DrainNode, ref, nil), "add a node first")
	r.add(nil)
	r.add(nil)
	r.balanced(15*time.Second, r.nodes, 2)

	require.NoError(t, r.admin(first, admin.DrainNode, ref, nil))
	r.within(10*time.Second, "it is drained", func() bool {
		return slices.ContainsFunc(r.status(first).Advice, func(s string) bool { return strings.HasPrefix(s, "Drained") })
	})
	assert.Zero(t, first.Stats().Replicas)
	require.NoError(t, r.admin(r.nodes[1], admin.RemoveNode, ref, nil))
	require.NoError(t, r.admin(r.nodes[1], admin.RemoveNode, ref, nil))
	r.within(2*time.Second, "it has stopped", func() bool { return first.err != nil })
	require.ErrorContains(t, first.err, "removed")
	r.balanced(15*time.Second, r.nodes[1:], 2)
	assert.Len(t, r.status(r.nodes[1]).Nodes, 4)
	for shard := range uint32(20) {
		assert.EqualValues(t, 2, r.count(shard))
	}
}

func TestNodeCanRemoveItself(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	gateway := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(2 * time.Second)
	require.NoError(t, r.admin(gateway, admin.RemoveNode, admin.NodeRef{Addr: addr(3)}, nil))
	r.within(2*time.Second, "it has stopped", func() bool { return gateway.err != nil })
}

func TestReplicasOfADeadNodeAreRebuilt(t *testing.T) {
	r := found(t, 4, cluster.Config{Shards: 8})
	dead := r.nodes[0]
	dead.PowerOff()
	r.Run(50 * time.Second)
	_, most := spread(r.nodes[1:], replicas)
	assert.Less(t, most, 8, "a short outage moves nothing")
	assert.False(t, r.whole(20 * time.Second).Nodes[0].Up)
	dead.Start()
	r.Run(time.Second)
	r.balanced(15*time.Second, r.nodes, 2)
}

func TestReplicasSpreadOverZones(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 6, Zone: "z0"})
	for zone := range 2 {
		r.add(func(c *cluster.Config) { c.Zone = fmt.Sprint("z", zone+1) })
	}
	r.within(10*time.Second, "each zone has one replica of each shard", func() bool {
		fewest, _ := spread(r.nodes[3:], replicas)
		return fewest == 6
	})
}

func TestBusyLeadersSpreadAndThenStay(t *testing.T) {
	r := found(t, 3, cluster.Config{})
	var hot []uint32
	for shard := uint32(0); len(hot) < 3; shard++ {
		if r.leader(shard) == r.nodes[0] {
			r.nodes[0].rates[shard], hot = 40000*uint64(len(hot)+1), append(hot, shard)
		}
	}
	r.Run(8 * time.Second)
	assert.ElementsMatch(t, r.nodes, []*testNode{r.leader(hot[0]), r.leader(hot[1]), r.leader(hot[2])})
	moves := r.leaderMoves()
	r.Run(3 * time.Minute)
	assert.Equal(t, moves, r.leaderMoves())
	advice := r.status(r.nodes[1]).Advice
	require.Len(t, advice, 1)
	assert.Contains(t, advice[0], fmt.Sprintf("Shard %d ", hot[2]))
	assert.Contains(t, advice[0], "shardline bag set PATTERN --wide")
}

func TestReturningNodeGetsItsShareOfEvenLoad(t *testing.T) {
	r := found(t, 3, cluster.Config{})
	for shard := range uint32(64) {
		r.nodes[0].rates[shard] = 3000
	}
	r.nodes[1].Kill()
	r.Run(10 * time.Second)
	r.nodes[1].Start()
	r.Run(45 * time.Second)
	assert.GreaterOrEqual(t, r.nodes[1].Stats().Leaders, 17)
	moves := r.leaderMoves()
	r.Run(2 * time.Minute)
	assert.Equal(t, moves, r.leaderMoves())
	assert.Empty(t, r.status(r.nodes[0]).Advice)
}

// The nodes arrive one by one, so nearly every replica has to move.
func TestLargeClusterFormsAndIdlesCheaply(t *testing.T) {
	nodes := *largeCluster
	r := found(t, 3, cluster.Config{Shards: nodes})
	for len(r.nodes) < nodes {
		r.add(nil)
		r.Run(10 * time.Millisecond)
	}
	r.within(10*time.Second, "all have joined", func() bool {
		return !slices.ContainsFunc(r.nodes, func(n *testNode) bool { return !n.Ready() })
	})
	joined := r.Now()
	r.Run(time.Second)
	assert.Len(t, r.nodes[0].View().Gateways(), min(nodes, max(32, 128*128/nodes)))
	assert.Equal(t, r.nodes[0].View().Gateways(), r.nodes[nodes-1].View().Gateways())
	r.balanced(time.Minute, r.nodes, 3)
	t.Logf("joined after %v, balanced after %v", joined, r.Now())
	r.Run(10 * time.Second)
	var sent []uint64
	for _, n := range r.nodes {
		sent = append(sent, n.Sent)
	}
	r.Run(10 * time.Second)
	for i, n := range r.nodes {
		sent[i] = (n.Sent - sent[i]) / 10
	}
	slices.Sort(sent)
	t.Logf("idle messages a second: median %d, most %d", sent[nodes/2], sent[nodes-1])
	assert.Less(t, sent[nodes-2], uint64(60))
	assert.Less(t, sent[nodes-1], uint64(600), "the catalog's leader")
}

// Beside a dead voter the new one is the fourth, and after a reboot only two sound ones can vouch for it.
func TestDeadNodeIsRemovedThoughItsSuccessorRebootsAtAnyStage(t *testing.T) {
	for stage := time.Duration(0); stage < 600*time.Millisecond; stage += 15 * time.Millisecond {
		t.Run(stage.String(), func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 4})
			r.count(0)
			r.nodes[2].PowerOff()
			r.Run(10 * time.Second)
			successor := r.add(nil)
			r.Run(time.Second)
			require.NoError(t, r.admin(r.nodes[0], admin.RemoveNode, admin.NodeRef{Addr: addr(2)}, nil))
			r.Run(stage)
			successor.PowerOff()
			successor.Start()
			r.whole(10 * time.Second)
			assert.EqualValues(t, 2, r.count(0))
		})
	}
}
