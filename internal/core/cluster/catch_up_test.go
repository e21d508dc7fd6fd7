package cluster_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// meetings are the ways in which the first two nodes, on their earlier disks, may meet the third on its latest.
var meetings = map[string]func(r *rig, earlier []*vfs.MemFS){
	"all boot together": func(r *rig, earlier []*vfs.MemFS) {
		r.bootFrom(earlier[0], earlier[1], r.nodes[2].Disk.Backup())
	},
	"the third runs on, and the one that was down comes first": func(r *rig, earlier []*vfs.MemFS) {
		r.nodes[1].PowerOff()
		for i, n := range r.nodes[:2] {
			r.Run(5 * time.Second)
			r.reboot(n, earlier[i])
		}
	},
	"the third runs on, and the older disk comes first": func(r *rig, earlier []*vfs.MemFS) {
		r.reboot(r.nodes[1], earlier[1])
		r.Run(5 * time.Second)
		r.reboot(r.nodes[0], earlier[0])
	},
	"all boot twice": func(r *rig, earlier []*vfs.MemFS) {
		r.bootFrom(earlier[0], earlier[1], r.nodes[2].Disk.Backup())
		r.Run(5 * time.Second)
		r.bootFrom(cloneDisks(r.nodes)...)
	},
}

func (r *rig) requireQuestion() {
	r.t.Helper()
	r.Run(10 * time.Second)
	r.requireDispute(r.nodes[:2], r.nodes[2])
	require.Contains(r.t, strings.Join(r.status(r.nodes[2]).Advice, "\n"), "`shardline node catch-up "+r.nodes[1].Addr()+"`")
	require.ErrorContains(r.t, r.admin(r.nodes[0], admin.CatchUpNode, nil, nil), "catch-up "+r.nodes[1].Addr())
	require.Error(r.t, r.admin(r.nodes[2], admin.CatchUpNode, nil, nil))
}

func TestAnOriginalIsNotOverwrittenFromARehearsalThatLeftANodeOut(t *testing.T) {
	for name, meet := range meetings {
		t.Run(name, func(t *testing.T) {
			r, originals := rehearseWithoutFirst(t, true)
			meet(r, originals)
			r.requireQuestion()

			r.reboot(r.nodes[2], originals[2])
			r.whole(20 * time.Second)
			r.requireCounts(2)
			for _, n := range r.nodes {
				require.False(t, n.View().WasSpace(1), n.Addr())
			}
		})
	}
}

// The disks are those of the test above. Only the operator knows that the third is real.
func TestARestoredDiskBesideANodeThatWasDownCatchesUpAtOneCommand(t *testing.T) {
	for name, meet := range meetings {
		t.Run(name, func(t *testing.T) {
			r, snapshots := rehearseWithoutFirst(t, true)
			meet(r, snapshots)
			r.requireQuestion()

			require.NoError(t, r.admin(r.nodes[1], admin.CatchUpNode, nil, nil))
			r.whole(20 * time.Second)
			r.requireCounts(4)
			require.True(t, r.nodes[0].View().WasSpace(1))
			require.ErrorContains(t, r.admin(r.nodes[1], admin.CatchUpNode, nil, nil), "nothing shows")
		})
	}
}

func TestTheSameOutagesWithNoRestoredDiskNeedNoOperator(t *testing.T) {
	for name, meet := range meetings {
		t.Run(name, func(t *testing.T) {
			r, _ := rehearseWithoutFirst(t, true)
			meet(r, cloneDisks(r.nodes))
			r.whole(20 * time.Second)
			r.requireCounts(4)
		})
	}
}

func TestARestoredDiskNeedsNoOperatorIfTheLaggingNodeHasSeenItsLaterLife(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	r.requireCounts(1)
	snapshot := r.nodes[1].Disk.Backup()
	r.reboot(r.nodes[1], r.nodes[1].Disk.Backup())
	r.whole(10 * time.Second)
	r.kill(r.nodes[0])
	r.Run(2 * time.Second)
	r.requireCounts(2)
	r.bootFrom(r.nodes[0].Disk.Backup(), snapshot, r.nodes[2].Disk.Backup())
	r.whole(20 * time.Second)
	r.requireCounts(3)
}

func TestCatchingUpIsRefusedForMostOfAShardsDisks(t *testing.T) {
	r, snapshots := rehearseOnAll(t, 3)
	r.bootFrom(snapshots[0], snapshots[1], r.nodes[2].Disk.Backup())
	r.Run(5 * time.Second)
	for _, n := range r.nodes[:2] {
		require.ErrorContains(t, r.admin(n, admin.CatchUpNode, nil, nil), "shardline recover")
	}
	r.requireDispute(r.nodes[:2], r.nodes[2])
}
