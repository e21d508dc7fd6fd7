package cluster_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// rehearseOnAll runs clones of all disks, which count three times and empty the first space. It returns the originals, which have counted once.
func rehearseOnAll(t *testing.T, replicas int) (r *rig, originals []*vfs.MemFS) {
	r = found(t, replicas, cluster.Config{Shards: 1, Replicas: replicas})
	r.requireCounts(1)
	r.Run(time.Second)
	originals = cloneDisks(r.nodes)
	r.bootFrom(cloneDisks(r.nodes)...)
	r.whole(10 * time.Second)
	for count := range uint64(3) {
		r.requireCounts(2 + count)
	}
	require.NoError(t, r.admin(r.nodes[0], admin.EmptySpace, admin.Space{ID: 1}, nil))
	r.Run(2 * time.Second)
	return r, originals
}

func (r *rig) reboot(n *testNode, disk *vfs.MemFS) {
	n.PowerOff()
	n.Disk.Restore(disk.CrashClone(vfs.CrashCloneCfg{}))
	n.Start()
}

// requireDispute requires that all wait, say why, and refuse to go on beside each other.
func (r *rig) requireDispute(behind []*testNode, ahead *testNode) {
	r.t.Helper()
	r.leaderless(behind...)
	explanation := ahead.Addr() + " has a later history than the disks of " + behind[0].Addr()
	advice := strings.Join(r.status(behind[0]).Advice, "\n")
	assert.Contains(r.t, advice, explanation)
	assert.NotContains(r.t, advice, "node vouch")
	for _, n := range behind {
		require.ErrorContains(r.t, r.admin(n, admin.VouchNode, nil, nil), "clone of its disk")
		require.False(r.t, n.View().WasSpace(1), "it took the other side's catalog")
		require.LessOrEqual(r.t, n.counters[0].value, uint64(1), "it took the other side's log")
	}
	_, err := r.recovery(ahead).Run()
	require.ErrorContains(r.t, err, "clone of its disk")
}

func TestAnIdleOriginalIsNotOverwrittenFromAUsedClone(t *testing.T) {
	meetings := map[string]func(r *rig, originals []*vfs.MemFS, clone *vfs.MemFS){
		"all boot together": func(r *rig, originals []*vfs.MemFS, clone *vfs.MemFS) {
			r.bootFrom(append(originals[:len(originals)-1:len(originals)-1], clone)...)
		},
		"the clone runs on, and the originals come one by one": func(r *rig, originals []*vfs.MemFS, _ *vfs.MemFS) {
			others := r.nodes[:len(r.nodes)-1]
			for _, n := range others {
				n.PowerOff()
			}
			for i, n := range others {
				r.Run(3 * time.Second)
				r.reboot(n, originals[i])
			}
		},
		"the original has been started since": func(r *rig, originals []*vfs.MemFS, clone *vfs.MemFS) {
			r.bootFrom(originals...)
			r.whole(10 * time.Second)
			r.bootFrom(append(cloneDisks(r.nodes[:len(r.nodes)-1]), clone)...)
		},
		"the clone starts beside running originals": func(r *rig, originals []*vfs.MemFS, clone *vfs.MemFS) {
			r.bootFrom(originals...)
			r.whole(10 * time.Second)
			r.reboot(r.nodes[len(r.nodes)-1], clone)
		},
	}
	for name, meet := range meetings {
		for _, replicas := range []int{3, 5} {
			t.Run(fmt.Sprint(name, "/", replicas), func(t *testing.T) {
				r, originals := rehearseOnAll(t, replicas)
				behind, last := r.nodes[:replicas-1], r.nodes[replicas-1]
				own := originals[replicas-1].CrashClone(vfs.CrashCloneCfg{})
				meet(r, originals, last.Disk.Backup())
				r.Run(5 * time.Second)
				// The proof outlasts reboots.
				r.bootFrom(cloneDisks(r.nodes)...)
				r.Run(5 * time.Second)
				r.requireDispute(behind, last)

				r.reboot(last, own)
				r.whole(20 * time.Second)
				r.requireCounts(2)
				for _, n := range r.nodes {
					assert.False(t, n.View().WasSpace(1), n.Addr())
				}
			})
		}
	}
}

func TestTwoDisksFromBeforeAPowerCutWaitForARecoveryFromTheThird(t *testing.T) {
	r, snapshots := rehearseOnAll(t, 3)
	old, sound := r.nodes[:2], r.nodes[2]
	r.bootFrom(snapshots[0], snapshots[1], sound.Disk.Backup())
	r.requireDispute(old, sound)

	r.kill(old...)
	r.recover(sound)
	for _, n := range old {
		n.Disk.Wipe()
		n.config.Found, n.config.Join = false, []string{sound.Addr()}
		n.Start()
	}
	r.whole(30 * time.Second)
	r.requireCounts(5)
}

func TestAnOperatorVouchesForTheOriginalsOnceTheCloneHasStopped(t *testing.T) {
	r, originals := rehearseOnAll(t, 3)
	behind, clone := r.nodes[:2], r.nodes[2]
	r.bootFrom(originals[0], originals[1], clone.Disk.Backup())
	r.requireDispute(behind, clone)

	r.kill(clone)
	if r.admin(behind[0], admin.VouchNode, nil, nil) != nil || r.admin(behind[1], admin.VouchNode, nil, nil) != nil {
		r.recover(behind[0])
	}
	r.within(20*time.Second, "the shard has a leader", func() bool { return r.leader(0) != nil })
	r.Run(5 * time.Second)
	r.requireCounts(2)
}

func TestEachDiskInTurnGoesBackBeforeAPowerCutAndMends(t *testing.T) {
	r, snapshots := rehearseOnAll(t, 3)
	for i := range 2 * len(r.nodes) {
		disks := cloneDisks(r.nodes)
		disks[i%3] = snapshots[i%3].CrashClone(vfs.CrashCloneCfg{})
		r.bootFrom(disks...)
		r.whole(10 * time.Second)
		r.requireCounts(uint64(5 + i))
	}
}

// The rehearsal never starts the first node, so only the second is proved older.
func TestAWriteJustBeforeAPowerCutShowsUpAUsedClone(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	r.Run(time.Second)
	clones := cloneDisks(r.nodes)
	r.requireCounts(1)
	r.Run(time.Second)
	originals := cloneDisks(r.nodes)
	behind, last := r.nodes[:2], r.nodes[2]

	r.nodes[0].PowerOff()
	for i, n := range r.nodes[1:] {
		r.reboot(n, clones[1+i])
	}
	r.Run(2 * time.Second)
	for _, n := range r.nodes[1:] {
		require.NoError(t, r.admin(n, admin.VouchNode, nil, nil))
	}
	r.Run(2 * time.Second)
	for count := range uint64(3) {
		r.requireCounts(1 + count)
	}
	r.Run(time.Second)

	r.bootFrom(originals[0], originals[1], last.Disk.Backup())
	r.requireDispute(behind, last)
	r.reboot(last, originals[2])
	r.whole(20 * time.Second)
	r.requireCounts(2)
}

func TestAnOriginalKeepsTheReplicasThatARehearsalHasMoved(t *testing.T) {
	for name, story := range map[string]struct{ rebooted, movedBack bool }{
		"the clone reboots":                 {true, false},
		"the clone runs on":                 {false, false},
		"moved back, and the clone reboots": {true, true},
		"moved back, and the clone runs on": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			r, originals := rehearseOnAll(t, 3)
			behind, last := r.nodes[:2:2], r.nodes[2]
			drain := func(n *testNode) {
				require.NoError(t, r.admin(last, admin.DrainNode, admin.NodeRef{Addr: n.Addr()}, nil))
				r.within(30*time.Second, "it is drained", func() bool { return n.Stats().Consensus.Replicas == 0 })
			}
			for _, n := range behind {
				added := r.add(nil)
				r.within(5*time.Second, "a node has joined", added.Ready)
				if !story.movedBack {
					drain(n)
					continue
				}
				r.kill(n)
				r.Run(90 * time.Second)
				require.Equal(t, 2, added.Stats().Consensus.Replicas)
				n.Start()
				r.Run(5 * time.Second)
				drain(added)
			}
			r.Run(time.Second)
			for _, n := range slices.Concat(behind, r.nodes[3:]) {
				n.PowerOff()
			}
			r.nodes = r.nodes[:3]
			if r.Run(2 * time.Second); story.rebooted {
				r.reboot(last, last.Disk.Backup())
			}
			for i, n := range behind {
				r.reboot(n, originals[i])
			}
			r.leaderless(behind...)
			for _, n := range behind {
				require.Equal(t, 2, n.Stats().Consensus.Replicas)
			}

			r.reboot(last, originals[2])
			r.whole(20 * time.Second)
			r.requireCounts(2)
			assert.False(t, behind[0].View().WasSpace(1))
		})
	}
}
