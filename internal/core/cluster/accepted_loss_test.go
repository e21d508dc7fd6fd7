package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
)

func TestSoundNodesRejoinACatalogThatAnAcceptedLossTookBack(t *testing.T) {
	r := foundKeepers(t, cluster.Config{})
	old, lost, away, sound := r.keepers[0], r.keepers[1], r.keepers[2], r.others
	away.PowerOff()
	snapshot, rest := old.Disk.Backup(), append([]*testNode{old, lost}, sound...)
	r.kill(rest...)
	r.start(rest...)
	r.Run(5 * time.Second)
	r.kill(rest...)

	old.Disk.Restore(snapshot)
	r.start(old, away)
	r.Run(2 * time.Second)
	for _, n := range []*testNode{old, away} {
		require.NoError(t, r.admin(n, admin.VouchNode, acceptLoss, nil))
	}
	r.Run(3 * time.Second)
	r.start(sound...)
	r.Run(5 * time.Second)
	r.requireOneCatalog()
}

func TestANodeThatKeptRunningFindsTheLeadersAfterAnAcceptedLoss(t *testing.T) {
	const shards = 4
	r := found(t, 3, cluster.Config{Shards: shards})
	old, lost, away := r.nodes[0], r.nodes[1], r.nodes[2]
	gateway := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(10 * time.Second)
	away.Kill()
	snapshot := old.Disk.Backup()
	for range 4 { // The terms go far past those of the snapshot.
		for _, n := range []*testNode{lost, old} {
			n.Kill()
			n.Start()
			r.Run(2 * time.Second)
		}
	}
	r.kill(old, lost)

	old.Disk.Restore(snapshot)
	r.start(old, away)
	r.Run(2 * time.Second)
	require.NoError(t, r.admin(old, admin.VouchNode, acceptLoss, nil))
	r.Run(10 * time.Second)
	for shard := range uint32(shards) {
		leader, _ := old.Leader(shard)
		guess, _ := gateway.Leader(shard)
		require.NotZero(t, leader)
		assert.Equal(t, leader, guess, "shard %d", shard)
	}
}

func TestSpaceIDsDoNotRepeatAfterEveryReplicaOfTheCatalogWentBack(t *testing.T) {
	for _, command := range []string{admin.CreateSpace, admin.EmptySpace, admin.DropSpace} {
		t.Run(command, func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 1})
			newID := func() uint64 {
				var space admin.Space
				require.NoError(t, r.admin(r.nodes[0], command, admin.Space{ID: 1, Name: "new"}, &space))
				return space.ID
			}
			r.Run(3 * time.Second)
			var goBack []func()
			for _, n := range r.nodes {
				snapshot := n.Disk.Backup()
				goBack = append(goBack, func() { n.Disk.Restore(snapshot) })
			}
			lost := newID()
			r.kill(r.nodes...)
			for _, restore := range goBack {
				restore()
			}
			r.start(r.nodes...)
			r.whole(10 * time.Second)
			assert.Greater(t, newID(), lost)
		})
	}
}
