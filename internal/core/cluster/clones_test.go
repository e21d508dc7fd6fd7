package cluster_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// These are about clones that run at their originals' addresses.

func cloneDisks(nodes []*testNode) (disks []*vfs.MemFS) {
	for _, n := range nodes {
		disks = append(disks, n.Disk.Backup())
	}
	return disks
}

// bootFrom cuts the power, and starts each node from a disk.
func (r *rig) bootFrom(disks ...*vfs.MemFS) {
	for _, n := range r.nodes {
		n.PowerOff()
	}
	r.Run(2 * time.Second)
	for i, disk := range disks {
		r.nodes[i].Disk.Restore(disk)
		r.nodes[i].SetBootID(r.Now().String())
		r.nodes[i].Start()
	}
}

func (r *rig) useHardware(name string) {
	for _, n := range r.nodes {
		n.config.Hardware = []string{name + n.Addr()}
	}
}

func (r *rig) upgradeFolders() {
	for _, n := range r.nodes {
		n.config.Supports, n.config.PlaceOf = wire.LatestVersion, func(string) string { return "the first disk" }
	}
}

func TestAnIdleOriginalKeepsItsHistoryBesideAUsedClone(t *testing.T) {
	for name, test := range map[string]struct {
		base    cluster.Config
		prepare func(r *rig, site string)
	}{
		"on other hardware":           {cluster.Config{Hardware: []string{"a card"}}, (*rig).useHardware},
		"with no record of hardware":  {cluster.Config{}, (*rig).useHardware},
		"with no record of its place": {cluster.Config{Supports: wire.Version2}, func(r *rig, _ string) { r.upgradeFolders() }},
	} {
		t.Run(name, func(t *testing.T) {
			test.base.Shards = 1
			r := found(t, 3, test.base)
			r.requireCounts(1)
			r.Run(time.Second)
			originals := cloneDisks(r.nodes)
			test.prepare(r, "the rehearsal's")
			r.bootFrom(cloneDisks(r.nodes)...)
			r.whole(10 * time.Second)
			r.requireCounts(2)
			r.Run(time.Second)

			test.prepare(r, "the original's")
			r.bootFrom(originals[0], originals[1], r.nodes[2].Disk.Backup())
			r.Run(10 * time.Second)
			r.leaderless(r.nodes...)
			r.bootFrom(append(cloneDisks(r.nodes[:2]), originals[2])...)
			r.whole(10 * time.Second)
			r.requireCounts(2)
		})
	}
}

func TestANodeOnOtherHardwareIsTheSameMember(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1, Hardware: []string{"a card"}})
	r.requireCounts(1)
	n, id := r.nodes[0], r.nodes[0].Self()
	n.config.Hardware = []string{"another card"}
	r.bootFrom(cloneDisks(r.nodes)...)
	r.whole(5 * time.Second)
	require.Equal(t, id, n.Self())
	r.requireCounts(2)
}

func TestAMoveOutlivesASecondOneAtAnyMoment(t *testing.T) {
	for stage := time.Duration(0); stage < 400*time.Millisecond; stage += 20 * time.Millisecond {
		t.Run(stage.String(), func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 1, Hardware: []string{"a card"}})
			r.requireCounts(1)
			for _, site := range []string{"second", "third"} {
				r.useHardware(site)
				r.bootFrom(cloneDisks(r.nodes)...)
				r.Run(stage)
			}
			r.whole(10 * time.Second)
			r.requireCounts(2)
		})
	}
}

func TestOldFoldersEndInOneBranchWheneverTheLastStarts(t *testing.T) {
	for delay := 4900 * time.Millisecond; delay < 5600*time.Millisecond; delay += 35 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 1, Supports: wire.Version2})
			r.requireCounts(1)
			// The last is to be the chair, and its messages are slow.
			slices.SortFunc(r.nodes, func(a, b *testNode) int { return cmp.Compare(a.Self(), b.Self()) })
			r.Run(time.Second)
			r.kill(r.nodes...)
			r.upgradeFolders()
			heal := r.Net.Slow(r.nodes[0].Machine, r.nodes[1].Machine, 300*time.Millisecond)
			r.start(r.nodes[1:]...)
			r.Run(delay - 400*time.Millisecond)
			r.nodes[0].Start()
			r.Run(2 * time.Second)
			heal()
			r.whole(10 * time.Second)
			r.requireCounts(2)
		})
	}
}

func TestAGatewayNeitherTakesNorPassesOnAClonesCatalog(t *testing.T) {
	for name, clone := range map[string]int{"a voter's clone": 2, "the gateway's clone": 3} {
		t.Run(name, func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 1})
			r.add(func(c *cluster.Config) { c.GatewayOnly = true })
			r.whole(5 * time.Second)
			r.Run(time.Second)
			clones := cloneDisks(r.nodes)
			r.requireCounts(1)
			r.requireCounts(2)
			r.Run(time.Second)
			disks := cloneDisks(r.nodes)

			r.bootFrom(clones...)
			r.whole(10 * time.Second)
			r.requireCounts(1)
			r.requireCounts(2)
			require.NoError(t, r.admin(r.nodes[0], admin.EmptySpace, admin.Space{ID: 1}, nil))
			r.Run(2 * time.Second)

			disks[clone] = r.nodes[clone].Disk.Backup()
			r.bootFrom(disks...)
			for i, n := range r.nodes {
				r.Run(5 * time.Second)
				r.status(n)
				require.Equal(t, i == clone, n.View().WasSpace(1), n.Addr())
			}
		})
	}
}
