package cluster_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// These tests are of what follows a recovery: its nodes are replaced, or there is another.

func (r *rig) requireLeftOut(nodes ...*testNode) {
	r.t.Helper()
	for _, n := range nodes {
		require.ErrorContains(r.t, n.Unready(), "went on without this node", n.Addr())
		for _, c := range n.counters {
			require.False(r.t, c.leading)
		}
	}
}

func TestLeftOutNodesServeNothingBesideTheSuccessorOfARecoveredNode(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	left, gone := r.nodes[0], slices.Clone(r.nodes[1:])
	r.kill(gone...)
	r.recover(left)
	require.Contains(t, strings.Join(r.status(left).Advice, "\n"), "from an empty folder if a recovery went on without it")
	added := r.add(nil)
	r.add(nil)
	r.whole(20 * time.Second)
	left.startEmpty(added)
	r.whole(20 * time.Second)

	r.start(gone...)
	r.Run(3 * time.Second)
	r.requireLeftOut(gone...)
	r.requireCounts(1)
}

func TestARecoveryFromADiskFromBeforeTheLastOneLeavesThatOnesNodesOut(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	n := r.nodes[0]
	r.requireCounts(1)
	r.Run(time.Second)
	older := n.Disk.Backup()
	r.kill(r.nodes[1:]...)
	r.recover(n)
	for _, other := range r.nodes[1:] {
		other.startEmpty(n)
	}
	r.whole(20 * time.Second)
	r.requireCounts(2)

	r.kill(r.nodes...)
	n.Disk.Restore(older)
	n.Start()
	require.Len(t, r.recover(n).Losses, 1)
	r.add(nil)
	r.start(r.nodes[1:3]...)
	r.Run(3 * time.Second)
	r.requireLeftOut(r.nodes[1:3]...)
	r.requireCounts(2)
}

func TestOfTwoRecoveriesAcrossAPartitionOnlyTheLaterGoesOn(t *testing.T) {
	r := foundKeepers(t, cluster.Config{})
	r.kill(r.keepers...)
	few, most := r.others[:2], r.others[2:]
	heal := r.Net.Isolate(few[0].Machine, few[1].Machine)
	r.Run(3 * time.Second)
	for _, side := range [][]*testNode{few, most} {
		_, err := r.recoveryAmong(side).Run()
		require.NoError(t, err)
		r.Run(5 * time.Second)
	}
	heal()
	r.Run(5 * time.Second)
	r.requireLeftOut(few...)
	r.createSpace(most[0], "after")
}

func TestEachRecoveryFromOneSnapshotPassesTheNumbersOfThoseBefore(t *testing.T) {
	r := keptCatalog{rig: found(t, 3, cluster.Config{Shards: 1})}
	pair := slices.Clone(r.nodes[:2])
	gateway := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(10 * time.Second)
	snapshots := []*vfs.MemFS{pair[0].Disk.Backup(), pair[1].Disk.Backup()}
	r.nodes[2].PowerOff()

	var lastSpace admin.Space
	var lastTerm uint64
	for round := range 6 { // The gateway knows only the round before, which the disks have forgotten.
		r.kill(gateway)
		for i, n := range pair {
			n.PowerOff()
			n.Disk.Restore(snapshots[i].CrashClone(vfs.CrashCloneCfg{}))
		}
		r.start(pair...)
		r.Run(2 * time.Second)
		r.recover(pair[0])
		r.requireCounts(1)
		space := r.createSpace(pair[0], fmt.Sprint("round", round))
		status, _ := r.leader(0).Replica(0)
		require.Greater(t, space.ID, lastSpace.ID)
		require.Greater(t, status.Term, lastTerm)
		lastSpace, lastTerm = space, status.Term
		gateway.Start()
		r.Run(6 * time.Second) // It first looks for its own branch for 3 s.
		for _, n := range r.running() {
			require.Equal(t, space.Name, n.View().Spaces()[1].Name, n.Addr())
		}
	}
}

func TestACatalogThatWasLostUnderVersion2IsRecoveredAfterAnUpgrade(t *testing.T) {
	r := foundKeepers(t, cluster.Config{Supports: wire.Version2})
	r.keepers[0].PowerOff()
	r.keepers[1].PowerOff()
	left := r.running()
	r.kill(left...)
	for _, n := range left {
		n.config.Supports = wire.LatestVersion
	}
	r.start(left...)
	r.Run(10 * time.Second)
	r.recover(r.others[0])
	r.requireOneCatalog()
}

func TestLeftOutNodesServeNothingBesideARecoveredNodeThatWaits(t *testing.T) {
	for name, hardware := range map[string]string{"to be vouched for": "a card", "to learn its branch": "another card"} {
		t.Run(name, func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 2, Hardware: []string{"a card"}})
			left, gone := r.nodes[0], slices.Clone(r.nodes[1:])
			r.kill(gone...)
			r.recover(left)
			added := r.add(nil)
			r.Run(5 * time.Second)
			r.requireCounts(1)
			added.Kill()
			left.PowerOff()
			left.config.Hardware = []string{hardware}
			left.Start()

			r.start(gone...)
			r.Run(3 * time.Second)
			r.requireLeftOut(gone...)
		})
	}
}
