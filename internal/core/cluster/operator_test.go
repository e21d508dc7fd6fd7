package cluster_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/tools/operator"
)

// onlyCopies are more shards than move at once.
const onlyCopies = 64

// operator runs the node commands on n, and gives up after a while.
func (r *rig) operator(n *testNode, timeout time.Duration) operator.Operator {
	deadline := r.Now() + timeout
	return operator.Operator{
		Ask: func(command string, request, reply any) error { return r.admin(n, command, request, reply) },
		Pause: func(admin.Member) error {
			if r.Run(10 * time.Millisecond); r.Now() > deadline {
				return context.DeadlineExceeded
			}
			return nil
		},
	}
}

// foundPair starts two nodes that each have the only copy of some shards. The one that stays keeps the catalog.
func foundPair(t *testing.T) (r *rig, staying, leaving *testNode) {
	r = found(t, 2, cluster.Config{Shards: onlyCopies, Replicas: 1})
	r.Run(5 * time.Second)
	for shard := range uint32(onlyCopies) {
		r.count(shard)
	}
	if _, keepsCatalog := r.nodes[0].Replica(onlyCopies); keepsCatalog {
		return r, r.nodes[0], r.nodes[1]
	}
	return r, r.nodes[1], r.nodes[0]
}

// startWithoutDisk has an empty folder take n's place. remount stops that one, and starts the real folder.
func (r *rig) startWithoutDisk(n, other *testNode) (remount func()) {
	n.Kill()
	folder := n.Disk.Backup()
	n.startEmpty(other)
	require.True(r.t, r.RunUntil(5*time.Second, func() bool { return n.View() != nil }))
	return func() {
		n.Kill()
		n.Disk.Restore(folder)
		n.Start()
	}
}

func (r *rig) requireEveryCount(want uint64) {
	r.t.Helper()
	for shard := range uint32(onlyCopies) {
		require.Equal(r.t, want, r.count(shard))
	}
}

func TestADrainWaitsForTheFolderThatAnEmptyOneReplaced(t *testing.T) {
	r, staying, leaving := foundPair(t)
	addr := leaving.config.Addr
	leaving.Kill()
	require.NoError(t, r.admin(staying, admin.DrainNode, admin.NodeRef{Addr: addr}, nil))
	remount := r.startWithoutDisk(leaving, staying)
	require.ErrorAs(t, r.operator(staying, 5*time.Second).Drain(addr), &operator.UnfinishedError{})
	require.ErrorContains(t, r.operator(staying, 5*time.Second).Remove(addr), "not drained")
	advice := strings.Join(r.status(staying).Advice, "\n")
	assert.NotContains(t, advice, "Drained")
	assert.Contains(t, advice, "Keep the old folder")

	remount()
	r.Run(3 * time.Second)
	require.NoError(t, r.operator(staying, time.Minute).Drain(addr))
	leaving.PowerOff()
	r.requireEveryCount(2)
}

func TestARemovalWaitsForTheFolderThatComesBack(t *testing.T) {
	r, staying, leaving := foundPair(t)
	remount := r.startWithoutDisk(leaving, staying)
	leaving.Kill()
	leaving.Disk.Latency = 200 * time.Millisecond // The move outlasts the old folder's return to its place.
	r.After(3*time.Second, remount)
	require.NoError(t, r.operator(staying, 5*time.Minute).Remove(leaving.config.Addr))
	leaving.PowerOff()
	r.requireEveryCount(2)
}

func TestRemovingAReplacedFolderDoesNotFreeItsMachine(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	old := catalog.MemberName(uint64(r.nodes[2].Self()))
	r.nodes[2].startEmpty(r.nodes[0])
	r.whole(10 * time.Second)
	require.ErrorContains(t, r.operator(r.nodes[0], time.Minute).Remove(old), "another data folder has taken the place")
}

func TestAReplacedFolderAtADeadNodesAddressTakesNoSecondPlaceInAShard(t *testing.T) {
	r := foundWithSpare(t)
	r.spare.Disk.NearlyFull++ // So the drain cannot end yet.
	r.Run(3 * time.Second)
	r.drain()
	moved, dead := r.leaving, r.staying
	moved.Kill()
	emptied, vacated := moved.config.Addr, dead.config.Addr
	moved.Move(addr(10))
	empty := r.add(func(c *cluster.Config) { c.Addr = emptied })
	r.within(5*time.Second, "it has joined", func() bool { return empty.View() != nil })
	dead.Kill()
	dead.Move(addr(11))
	moved.Move(vacated)
	moved.config.Addr = vacated
	moved.Start()
	r.Run(10 * time.Second)
	holders := r.leader.View().Replicas(0)
	assert.Len(t, slices.Compact(slices.Sorted(slices.Values(holders))), len(holders))
}
