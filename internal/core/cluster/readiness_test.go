package cluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (r *rig) awaitReadiness(n *testNode) {
	r.t.Helper()
	require.True(r.t, r.RunUntil(30*time.Second, func() bool { return n.Unready() == nil }), "%v", n.Unready())
}

func TestServersThatAreReplacedAsSoonAsTheLastIsReadyLoseNothing(t *testing.T) {
	const shards = 4
	for name, replace := range map[string]func(r *rig, old, next *testNode) *testNode{
		"a new disk": func(_ *rig, old, next *testNode) *testNode {
			old.startEmpty(next)
			return old
		},
		"a new machine": func(r *rig, old, next *testNode) *testNode {
			old.PowerOff()
			return r.add(func(c *cluster.Config) { c.Join = []string{next.config.Addr} })
		},
		"a new machine that restarts": func(r *rig, old, next *testNode) *testNode {
			old.PowerOff()
			n := r.add(func(c *cluster.Config) { c.Join = []string{next.config.Addr} })
			require.True(r.t, r.RunUntil(5*time.Second, n.Ready))
			r.restartAfter(func() {}, n)
			return n
		},
	} {
		for _, version := range []uint32{wire.OldestVersion, wire.LatestVersion} {
			t.Run(fmt.Sprint(name, ", version ", version), func(t *testing.T) {
				r := found(t, 3, cluster.Config{Shards: shards, RebuildAfter: 5 * time.Second, Supports: version})
				for shard := range uint32(shards) {
					r.count(shard)
				}
				for i, old := range slices.Clone(r.nodes) {
					r.awaitReadiness(replace(r, old, r.nodes[(i+1)%len(r.nodes)]))
				}
				for shard := range uint32(shards) {
					assert.EqualValues(t, 2, r.count(shard))
				}
			})
		}
	}
}

func TestARestartedNodeIsReadyOnlyOnceItsReplicasVote(t *testing.T) {
	for name, harm := range map[string]func(*testNode){
		"a reboot":     func(n *testNode) { n.PowerOff() },
		"a lost store": func(n *testNode) { n.Disk.Delete(storeDir) },
	} {
		t.Run(name, func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 4})
			r.fill(4)
			n := r.nodes[2]
			r.restartAfter(func() { harm(n) }, n)
			n.Disk.Latency = 50 * time.Millisecond
			r.awaitReadiness(n)
			assert.Zero(t, n.Stats().Consensus.Unvouched)
			assert.Len(t, n.counters, 4)
		})
	}
}

func TestADeadNodeMakesNoOtherUnready(t *testing.T) {
	r := found(t, 4, cluster.Config{Shards: 8})
	added := r.add(nil)
	r.awaitReadiness(added)
	r.whole(10 * time.Second)
	r.nodes[0].PowerOff()
	assert.False(t, r.RunUntil(10*time.Second, func() bool {
		return slices.ContainsFunc(r.running(), func(n *testNode) bool { return n.Unready() != nil })
	}))
	r.restartAfter(func() {}, added)
	r.awaitReadiness(added)
}

// Of nine nodes with two shards, three keep the catalog and nothing else.
func TestReadinessFollowsTheLeadersOfShardsThatAreHeldElsewhere(t *testing.T) {
	for _, down := range [][]uint32{{0}, {2}, {0, 2}, {0, 1, 2}} {
		t.Run(fmt.Sprint("groups ", down), func(t *testing.T) {
			r := found(t, 9, cluster.Config{Shards: 2})
			gateway := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
			r.Run(5 * time.Second)
			require.NoError(t, gateway.Unready())
			for _, n := range r.running() {
				if slices.ContainsFunc(down, func(group uint32) bool { _, holds := n.Replica(group); return holds }) {
					n.PowerOff()
				}
			}
			r.Run(10 * time.Second)
			assert.Equal(t, !slices.Contains(down, 0), gateway.Ready())
			assert.Equal(t, !slices.Contains(down, 0), gateway.Unready() == nil)
			assert.Equal(t, !slices.Contains(down, 1), gateway.Unable() == nil)
			for _, n := range r.nodes {
				n.Start()
			}
			r.awaitReadiness(gateway)
		})
	}
}

func TestASlowNodeKeepsNoNewcomerUnready(t *testing.T) {
	r := busyCluster(t, 4)
	slow := r.nodes[1]
	r.delay(slow, 60*time.Millisecond)
	r.work(2 * time.Second)
	added := r.add(nil)
	r.work(8 * time.Second)
	require.NotEmpty(t, slow.Peers().Refuges())
	require.NoError(t, added.Unready())
}

func TestARestartedNodeIsReadyOnlyOnceItHasWhatItMissed(t *testing.T) {
	// At some of these times, a heartbeat that was meant for its last run is on its way.
	for absence := time.Duration(0); absence < 400*time.Millisecond; absence += 40 * time.Millisecond {
		t.Run(absence.String(), func(t *testing.T) { checkReadinessAfter(t, absence) })
	}
}

func checkReadinessAfter(t *testing.T, absence time.Duration) {
	r := found(t, 3, cluster.Config{Shards: 1})
	n := r.nodes[2]
	n.Kill()
	for range 20 {
		r.propose(0, make([]byte, 200<<10))
	}
	leader, _ := r.leader(0).Replica(0)
	r.leader(0).Disk.Latency = 50 * time.Millisecond
	r.delay(r.leader(0), 100*time.Millisecond)
	r.Run(absence)
	n.Start()
	r.awaitReadiness(n)
	own, _ := n.Replica(0)
	assert.GreaterOrEqual(t, own.Commit, leader.Commit)
}
