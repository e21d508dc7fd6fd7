package cluster_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
)

func (r *rig) refusesWrites() bool {
	for shard := range uint32(r.base.Shards) {
		if n := r.leader(shard); n != nil && n.DiskFull(shard) {
			return true
		}
	}
	return false
}

func (r *rig) advice() string { return strings.Join(r.status(r.nodes[0]).Advice, "\n") }

func foundAndSpread(t *testing.T, nodes int) *rig {
	r := found(t, nodes, cluster.Config{Shards: 8})
	r.Run(10 * time.Second)
	r.whole(5 * time.Second)
	return r
}

func TestAFillingDiskLosesItsReplicasBeforeItRefusesAWrite(t *testing.T) {
	r := foundAndSpread(t, 4)
	filling := r.nodes[3]
	filling.Disk.TotalBytes, filling.Disk.FilledBytes = 4<<30, 2<<30-300<<20
	r.within(15*time.Second, "its replicas have left", func() bool {
		require.False(t, r.refusesWrites())
		return filling.Stats().Replicas == 0
	})
	r.Run(20 * time.Second)
	require.Zero(t, filling.Stats().Replicas)
	filling.Disk.FilledBytes = 0
	r.within(10*time.Second, "replicas are back", func() bool { return filling.Stats().Replicas >= 6 })
}

func TestADiskThatIsFullForAMomentKeepsItsReplicas(t *testing.T) {
	r := foundAndSpread(t, 4)
	full := r.nodes[3]
	before := full.MembershipChanges()
	for range 3 {
		full.Disk.NearlyFull++
		r.Run(3 * time.Second)
		full.Disk.NearlyFull--
		r.Run(2 * time.Second)
	}
	require.Equal(t, before, full.MembershipChanges())
}

func TestAFullDiskIsRelievedByANewNode(t *testing.T) {
	r := foundAndSpread(t, 3)
	full := r.nodes[2]
	full.Disk.LastBytes = true
	r.within(2*time.Second, "writes are refused", r.refusesWrites)
	require.Contains(t, r.advice(), "Add a node with room")
	r.add(nil)
	r.within(15*time.Second, "its replicas have left", func() bool { return full.Stats().Replicas == 0 })
	r.whole(5 * time.Second)
	require.False(t, r.refusesWrites())
	r.within(time.Second, "the catalog has heard of it", func() bool { return strings.Contains(r.advice(), "nothing waits for it") })
}

// The replica stores all that is written until it has left, and the shard needs it if another dies meanwhile.
func TestAFullReplicaThatIsMovingAwayStillRefusesGrowth(t *testing.T) {
	r := foundAndSpread(t, 4)
	shard := uint32(slices.IndexFunc([]uint32{0, 1, 2, 3, 4, 5, 6, 7}, func(shard uint32) bool {
		return !slices.Contains(r.nodes[0].View().Replicas(shard), r.nodes[3].Self()) && r.leader(shard) != r.nodes[2]
	}))
	full, spare := r.nodes[2], r.nodes[3]
	full.Disk.NearlyFull++
	spare.Disk.Stuck++
	r.Run(8 * time.Second)
	require.Contains(t, r.advice(), "Its replicas are moving")
	require.True(t, r.leader(shard).DiskFull(shard), "a replica that is moving away fills its disk")
	spare.Disk.Stuck--
	r.within(20*time.Second, "writes are taken again", func() bool { return !r.refusesWrites() })
}
