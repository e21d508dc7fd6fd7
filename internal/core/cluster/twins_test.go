package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// startCopy runs a copy of n's folder and mirror on a new machine.
func (r *rig) startCopy(n *testNode) *testNode {
	twin := r.add(nil)
	twin.PowerOff()
	twin.Disk.Restore(n.Disk.Backup())
	twin.CopyMemory(n.Machine, r.base.MemoryDir)
	twin.Start()
	return twin
}

// leaderless requires that none of nodes comes to lead the first shard for a while.
func (r *rig) leaderless(nodes ...*testNode) {
	r.t.Helper()
	require.False(r.t, r.RunUntil(8*time.Second, func() bool {
		return slices.ContainsFunc(nodes, func(n *testNode) bool { return n.Life() != nil && n.counters[0] != nil && n.counters[0].leading })
	}), "replicas that lack a count have a leader")
}

func TestOldCopyOfAMovedFolderWaitsToBeVouchedFor(t *testing.T) {
	for name, moves := range map[string]int{"one move": 1, "a chain of moves": 3} {
		t.Run(name, func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 1})
			old, witness, behind := r.nodes[0], r.nodes[1], r.nodes[2]
			moved := old
			for range moves {
				moved.Kill()
				moved = r.startCopy(moved)
				r.whole(5 * time.Second)
			}
			behind.Kill()
			r.Run(time.Second)
			r.count(0)
			moved.Kill()
			witness.Kill()
			old.Start()
			behind.Start()
			r.leaderless(old, behind)
			witness.Start()
			r.whole(10 * time.Second)
			assert.EqualValues(t, 2, r.count(0))
		})
	}
}

func TestCopyFromBeforeAnUpgradeWaitsToBeVouchedFor(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1, Supports: wire.OldestVersion})
	old, witness, behind := r.nodes[0], r.nodes[1], r.nodes[2]
	old.Kill()
	r.base.Supports = wire.LatestVersion
	moved := r.startCopy(old)
	for _, n := range []*testNode{witness, behind} {
		r.whole(5 * time.Second)
		n.Kill()
		n.config.Supports = wire.LatestVersion
		n.Start()
	}
	r.within(10*time.Second, "the version is raised", func() bool { return behind.View().ClusterVersion == wire.LatestVersion })
	r.Run(time.Second)
	behind.Kill()
	r.Run(time.Second)
	r.count(0)
	moved.Kill()
	witness.Kill()
	old.config.Supports = wire.LatestVersion
	heal := r.Net.Cut([]*world.Machine{behind.Machine}, []*world.Machine{old.Machine})
	old.Start()
	behind.Start()
	r.Run(time.Second)
	heard := slices.ContainsFunc(r.status(behind).Nodes, func(n admin.NodeStatus) bool { return n.Addr == old.Addr() })
	require.False(t, heard, "a message that names no start was accepted")
	heal()
	r.leaderless(old, behind)
	witness.Start()
	r.whole(10 * time.Second)
	assert.EqualValues(t, 2, r.count(0))
}

// The newcomer never hears from the copy, so only the group can tell it of that start.
func TestMemberThatJoinsLaterRefusesTheOldCopy(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	old, witness, leaver := r.nodes[0], r.nodes[1], r.nodes[2]
	old.Kill()
	moved := r.startCopy(old)
	r.whole(5 * time.Second)
	newcomer := r.add(func(c *cluster.Config) { c.Join = []string{witness.Addr()} })
	r.Net.Split([]*world.Machine{moved.Machine}, []*world.Machine{newcomer.Machine}) // It hears of the later copy only from the others.
	r.within(5*time.Second, "it has joined", newcomer.Ready)
	require.NoError(t, r.admin(witness, admin.DrainNode, admin.NodeRef{Addr: leaver.Addr()}, nil))
	r.within(20*time.Second, "it has the replica", func() bool { return leaver.Stats().Replicas == 0 })
	moved.Kill()
	witness.Kill()
	leaver.Kill()
	newcomer.Kill()
	newcomer.Start()
	old.config.Join = []string{newcomer.Addr()}
	old.Start()
	r.within(5*time.Second, "the old copy is in doubt", func() bool { return old.Stats().Consensus.Unvouched > 0 })
}

func TestTwinsThatEachMetOnePeerEndAsOneMember(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	original, left, right := r.nodes[0], r.nodes[1], r.nodes[2]
	r.count(0)
	twin := r.startCopy(original)
	heals := []func(){
		r.Net.Split([]*world.Machine{original.Machine}, []*world.Machine{right.Machine}),
		r.Net.Split([]*world.Machine{twin.Machine}, []*world.Machine{left.Machine}),
	}
	// An election makes the two peers tell each other what they know.
	for _, n := range []*testNode{left, right} {
		r.Run(3 * time.Second)
		n.Kill()
		n.Start()
	}
	r.Run(3 * time.Second)
	for _, heal := range heals {
		heal()
	}
	r.Run(10 * time.Second)
	inUse := slices.DeleteFunc([]*testNode{original, twin}, func(n *testNode) bool { return n.Stats().Consensus.Unvouched > 0 })
	require.Len(t, inUse, 1)
	left.Kill()
	r.Run(2 * time.Second)
	assert.EqualValues(t, 2, r.count(0))
}

// A gateway shares no group with the original, and so seldom hears from it.
func TestRunningCopyCannotDeposeTheOriginalThroughAnotherNode(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	gateway := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(5 * time.Second)
	r.Run(3 * time.Second)
	for _, original := range r.nodes[:3] {
		life := original.Life()
		twin := r.startCopy(original)
		for range 5 {
			r.Run(3 * time.Second)
			r.status(original)
			listed := r.status(gateway).Nodes
			require.False(t, slices.ContainsFunc(listed, func(n admin.NodeStatus) bool { return n.Addr == twin.Addr() }))
		}
		require.Same(t, life, original.Life(), "the original has restarted")
		twin.Kill()
	}
}
