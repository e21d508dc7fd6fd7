package cluster_test

import (
	"fmt"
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

func TestThreeNodesFoundAnEvenCluster(t *testing.T) {
	r := found(t, 3, cluster.Config{})
	assert.Less(t, r.Now(), 500*time.Millisecond)
	status := r.status(r.nodes[1])
	assert.Len(t, status.Shards, 64)
	listed := status.Nodes[2]
	assert.Len(t, listed.ID, 16)
	assert.Equal(t, admin.NodeStatus{ID: listed.ID, Addr: addr(2), PID: 102, Up: true, State: "active", Supports: wire.LatestVersion}, listed)
	assert.Empty(t, status.Advice)
	r.Run(time.Minute)
	least, most := spread(r.nodes, leaders)
	assert.Equal(t, [2]int{21, 22}, [2]int{least, most})
	assert.Zero(t, r.leaderMoves())
}

func TestFounderWaitsForEnoughNodes(t *testing.T) {
	r := newRig(t, cluster.Config{Shards: 4})
	r.add(nil)
	r.add(nil)
	r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.Run(time.Minute)
	assert.Nil(t, r.nodes[0].View())
	r.add(nil)
	status := r.whole(2 * time.Second)
	assert.Equal(t, "gateway", status.Nodes[2].State)
	assert.Zero(t, r.nodes[2].Stats().Replicas)
}

func TestFounderWaitsForEveryAddressInJoin(t *testing.T) {
	r := newRig(t, cluster.Config{Shards: 4, Replicas: 1})
	founder := r.add(func(c *cluster.Config) { c.Join = []string{addr(0), addr(1)} })
	r.Run(time.Minute)
	assert.Nil(t, founder.View())
	r.add(nil)
	r.whole(2 * time.Second)
}

func TestFoundersThatMissTheFirstVersionStillStartTheirGroups(t *testing.T) {
	r := newRig(t, cluster.Config{Shards: 6, RebuildAfter: time.Second})
	for range 5 {
		r.add(nil)
	}
	r.Run(100 * time.Millisecond)
	heal := r.Net.Isolate(r.nodes[1].Machine, r.nodes[2].Machine) // the catalog is on the other three
	r.Run(10 * time.Second)
	require.Greater(t, r.nodes[0].View().Version, uint64(1))
	heal()
	r.whole(10 * time.Second)
}

func TestNodesThatAreAllToldToFoundMakeOneCluster(t *testing.T) {
	r := newRig(t, cluster.Config{Shards: 4, Replicas: 1})
	for range 3 {
		r.add(func(c *cluster.Config) { c.Found, c.Join = true, []string{addr(0), addr(1), addr(2)} })
	}
	assert.Len(t, r.whole(2*time.Second).Nodes, 3)
}

func TestLostOrDamagedFolderIsRebuilt(t *testing.T) {
	harms := map[string]func(*world.Disk){
		"empty":    (*world.Disk).Wipe,
		"identity": func(d *world.Disk) { d.Corrupt("/node/identity"); d.Delete("/node/identity.copy") },
		"catalog":  func(d *world.Disk) { d.Corrupt("/node/data/catalog"); d.Corrupt("/node/data/catalog.copy") },
		"no log":   func(d *world.Disk) { d.Delete("/node/data/log") },
		"no data":  func(d *world.Disk) { d.Delete("/node/data") },
	}
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 8})
			founder := r.nodes[0] // it has --found and no --join
			clusterID, former := founder.View().ClusterID, founder.Self()
			r.count(5)
			founder.Kill()
			harm(founder.Disk)
			founder.Start()
			assert.Len(t, r.whole(3*time.Second).Nodes, 3)
			assert.Equal(t, clusterID, founder.View().ClusterID)
			assert.NotEqual(t, former, founder.Self())
			r.nodes[1].Kill()
			assert.EqualValues(t, 2, r.count(5))
			r.Run(2 * time.Second)
			for _, file := range founder.Disk.Files("/node") {
				assert.NotContains(t, file, "set-aside")
			}
		})
	}
}

func TestFolderOfAReplacedIdentityRejoins(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 4})
	n := r.nodes[1]
	n.PowerOff()
	old := n.Disk.Backup()
	n.Disk.Wipe()
	n.Start()
	r.whole(3 * time.Second)
	r.count(0)
	n.PowerOff()
	n.Disk.Restore(old)
	n.Start()
	r.Run(time.Second)
	r.whole(5 * time.Second)
	assert.EqualValues(t, 1, n.counters[0].value)
}

// The empty folder's node is stopped at every stage of taking over.
func TestFolderThatReturnsWhileItIsBeingReplacedGetsItsPlaceBack(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		for stage := time.Duration(0); stage < 600*time.Millisecond; stage += 15 * time.Millisecond {
			t.Run(fmt.Sprint(replicas, stage), func(t *testing.T) {
				r := found(t, 3, cluster.Config{Shards: 6, Replicas: replicas})
				for shard := range uint32(6) {
					r.count(shard)
				}
				n := r.nodes[2]
				n.PowerOff()
				old := n.Disk.Backup()
				n.Disk.Wipe()
				n.Start()
				r.Run(stage)
				n.PowerOff()
				n.Disk.Restore(old)
				n.Start()
				r.Run(5 * time.Second)
				require.Len(t, r.whole(10*time.Second).Nodes, 3)
				for shard := range uint32(6) {
					require.EqualValues(t, 2, r.count(shard))
				}
			})
		}
	}
}

func TestFolderFromBeforeAReplacedIdentityJoinedRejoins(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	n := r.add(nil)
	unjoined := n.Disk.Backup()
	for _, revert := range []func(){n.Disk.Wipe, func() { n.Disk.Restore(unjoined) }} {
		r.Run(3 * time.Second)
		n.PowerOff()
		revert()
		n.Start()
	}
	assert.Len(t, r.whole(5*time.Second).Nodes, 4)
}

func TestOnlyCopyIsNeverSetAside(t *testing.T) {
	r := found(t, 1, cluster.Config{Shards: 2, Replicas: 1})
	n := r.nodes[0]
	n.Kill()
	n.Disk.Corrupt("/node/data/catalog")
	n.Disk.Corrupt("/node/data/catalog.copy")
	n.Start()
	require.ErrorContains(t, n.err, "left as it is")
	assert.NotEmpty(t, n.Disk.Files("/node/data/log"))
}

func TestFolderIsLocked(t *testing.T) {
	r := found(t, 1, cluster.Config{Shards: 1, Replicas: 1})
	_, err := cluster.Open(r.nodes[0].Life(), r.nodes[0].config, nil)
	require.ErrorContains(t, err, "another process")
}

func TestFlagsAreSaved(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 4, Zone: "east"})
	n := r.nodes[1]
	n.Kill()
	n.config = cluster.Config{Dir: r.base.Dir, MemoryDir: r.base.MemoryDir}
	n.Start()
	listed := r.whole(time.Second).Nodes[1]
	assert.Len(t, listed.ID, 16)
	assert.Equal(t, admin.NodeStatus{ID: listed.ID, Addr: addr(1), Up: true, Zone: "east", State: "active", Supports: wire.LatestVersion}, listed)
}

func TestNodeOfAnotherClusterIsIgnored(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 4})
	other := r.add(func(c *cluster.Config) { c.Found, c.Join, c.Replicas = true, nil, 1 })
	r.within(time.Second, "it has founded its own", other.Ready)
	r.nodes[2].Kill()
	other.Kill()
	other.Move(addr(2))
	other.config.Addr, other.config.Join = addr(2), []string{addr(0)}
	other.Start()
	r.Run(5 * time.Second)
	assert.Len(t, r.status(other).Nodes, 1)
	status := r.status(r.nodes[0])
	assert.False(t, status.Nodes[2].Up)
	assert.Contains(t, status.Advice[len(status.Advice)-1], "not of this cluster")
}

func TestCopyOfARunningNodeIsIgnored(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 4})
	r.count(0)
	original := r.nodes[1]
	clone := r.add(nil)
	clone.PowerOff()
	clone.Disk.Restore(original.Disk.Backup())
	clone.Start()
	r.Run(10 * time.Second)
	require.Equal(t, original.Self(), clone.Self())
	assert.Positive(t, clone.Stats().Consensus.Unvouched)
	assert.Equal(t, addr(1), r.status(r.nodes[0]).Nodes[1].Addr)
	assert.EqualValues(t, 2, r.count(0))
}

func TestEveryNodeMovesToANewAddress(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 4})
	r.count(1)
	for i, n := range r.nodes {
		n.Kill()
		n.Move(addr(10 + i))
		n.config.Addr, n.config.Join = addr(10+i), []string{addr(10), addr(11), addr(12)}
	}
	for _, n := range r.nodes {
		n.Start()
	}
	r.whole(5 * time.Second)
	assert.EqualValues(t, 2, r.count(1))
	r.Run(time.Second)
	assert.ElementsMatch(t, []string{addr(10), addr(11), addr(12)}, r.nodes[0].View().Gateways())
}

// The copy has the member's ID and no replica, just like a node that never had one.
func TestFolderFromBeforeItsNodeJoinedWaitsToBeVouchedFor(t *testing.T) {
	r := newRig(t, cluster.Config{Shards: 1})
	witness, older := r.add(nil), r.add(nil)
	r.Run(time.Second)
	unjoined := older.Disk.Backup()
	behind := r.add(nil)
	r.whole(5 * time.Second)
	behind.Kill()
	r.count(0)
	witness.Kill()
	older.PowerOff()
	older.Disk.Restore(unjoined)
	older.Start()
	behind.Start()
	r.Run(5 * time.Second)
	assert.True(t, r.leader(0) == nil, "two replicas that lack the count have a leader")
	witness.Start()
	r.whole(5 * time.Second)
	assert.EqualValues(t, 2, r.count(0))
}

func TestANodeOfALargeClusterLearnsTheLeadersFromFewOthers(t *testing.T) {
	const shards = 64
	r := found(t, 48, cluster.Config{Shards: shards})
	gateway := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(5 * time.Second)
	r.Run(time.Second)
	// With its leader out of reach, the catalog tells the restarted node nothing.
	id, _ := gateway.Leader(shards)
	leader := r.nodes[slices.IndexFunc(r.nodes, func(n *testNode) bool { return n.Self() == id })]
	r.Net.Split([]*world.Machine{gateway.Machine}, []*world.Machine{leader.Machine})
	gateway.Kill()
	gateway.Start()
	r.within(5*time.Second, "it knows every leader", gateway.Ready)
	assert.Less(t, r.Net.Links(gateway.Machine), 16)
}
