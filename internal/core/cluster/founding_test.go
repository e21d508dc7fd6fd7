package cluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// rackOfThree founds a cluster on three nodes in one zone, and adds two in each of two others.
func rackOfThree(t *testing.T, version uint32) *rig {
	r := newRig(t, cluster.Config{Shards: 4, Zone: "first", RebuildAfter: 3 * time.Second, FoundAfter: time.Second, Supports: version})
	for range 3 {
		r.add(func(c *cluster.Config) { c.Join = []string{addr(0), addr(1), addr(2)} })
	}
	r.whole(5 * time.Second)
	for i := range 4 {
		r.add(func(c *cluster.Config) { c.Zone = fmt.Sprint("other", i%2) })
	}
	r.Run(20 * time.Second)
	r.whole(5 * time.Second)
	r.count(0)
	for _, n := range r.nodes[:3] {
		n.PowerOff()
		n.Disk.Wipe()
	}
	return r
}

// After the longer outage, the rack's replicas have been rebuilt, and it gets no heartbeats.
func TestAWipedRackRejoinsAndFoundsNoSecondCluster(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			r := rackOfThree(t, wire.Version3)
			r.Run(outage)
			for _, n := range r.nodes[:3] {
				n.Start()
			}
			r.Run(10 * time.Second)
			for _, n := range r.nodes[:3] {
				require.Equal(t, r.nodes[3].View().ClusterID, n.View().ClusterID)
			}
			assert.EqualValues(t, 2, r.count(0))
		})
	}
}

func TestAnEmptyNodeWaitsForItsJoinAddressesBeforeItFollowsAnOldCluster(t *testing.T) {
	r := rackOfThree(t, wire.Version3)
	first, second := r.nodes[0], r.nodes[1]
	second.config.Join = []string{addr(0)}
	second.Start()
	r.Run(10 * time.Second)
	require.Nil(t, second.View())

	first.config.Join, first.config.Replicas, first.config.OnlyJoin = nil, 1, true
	heal := r.Net.Isolate(first.Machine) // so that, like a restored node, it is in a cluster when it first answers
	first.Start()
	r.within(5*time.Second, "it has founded its own", first.Ready)
	heal()
	r.Run(10 * time.Second)
	assert.NotEqual(t, r.nodes[3].View().ClusterID, first.View().ClusterID)
	assert.Equal(t, first.View().ClusterID, second.View().ClusterID)
}
