package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
)

// restartAllBut leaves every leadership with one node. The others restart in turn, so that no shard has an election.
func (r *rig) restartAllBut(heir *testNode) {
	others := slices.DeleteFunc(slices.Clone(r.nodes), func(n *testNode) bool { return n == heir })
	r.within(2*time.Second, "one node leads all shards", func() bool {
		for _, n := range others {
			n.Life().Post(func() { n.Resign() })
		}
		return heir.Stats().Leaders == heir.Stats().Replicas
	})
	r.Run(time.Second)
	for _, n := range others {
		n.Kill()
		n.Start()
		r.Run(100 * time.Millisecond)
	}
}

func TestANodeThatLeadsAllShardsGivesSomeBackAsSoonAsOthersReturn(t *testing.T) {
	r := found(t, 3, cluster.Config{})
	r.Run(time.Second)
	r.restartAllBut(r.nodes[0])
	r.within(time.Second, "it leads about half", func() bool { return r.nodes[0].Stats().Leaders <= 33 })
}

// lengthenTurns lets some nodes run only briefly in each turn.
func (r *rig) lengthenTurns(turn, lasting time.Duration, nodes ...*testNode) {
	for range lasting / turn {
		for _, n := range nodes {
			r.After(turn-5*time.Millisecond, n.Life().Freeze())
		}
		r.Run(turn)
	}
}

func TestLongTurnsDoNotPutOffTheirNodesRelief(t *testing.T) {
	r := busyCluster(t, 3)
	r.setTransport(&wires{isBusy: true})
	busy := r.nodes[0]
	r.restartAllBut(busy)
	r.setTransport(&wires{isBusy: true})
	r.lengthenTurns(250*time.Millisecond, 6*time.Second, r.nodes...)
	require.Equal(t, 4, busy.Stats().Leaders)
}

func TestANodeWithLongTurnsStillReportsInTime(t *testing.T) {
	r := busyCluster(t, 3)
	r.setTransport(&wires{isBusy: true})
	catalogLeader := slices.IndexFunc(r.nodes, func(n *testNode) bool {
		status, _ := n.Replica(12)
		return status.Leading
	})
	busy, other := r.nodes[(catalogLeader+1)%3], r.nodes[(catalogLeader+2)%3]
	r.within(time.Second, "a node has resigned", func() bool {
		other.Life().Post(func() { other.Resign() })
		return other.Stats().Leaders == 0
	})
	require.Equal(t, 6, busy.Stats().Leaders)
	r.lengthenTurns(time.Second, 2*time.Second, busy)
	other.Kill()
	other.Start()
	r.setTransport(&wires{isBusy: true})
	r.lengthenTurns(time.Second, 6*time.Second, busy)
	require.Equal(t, 4, busy.Stats().Leaders)
}

func TestConsensusAsksAShardForTheWeightOfItsEntries(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	before := r.leader(0).counters[0].weighed
	r.count(0)
	require.Greater(t, r.leader(0).counters[0].weighed, before)
}
