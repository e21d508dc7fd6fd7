package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/protocol/admin"
)

func (r *rig) olderCopies(n *testNode) []string {
	paths, err := (&folder.Folder{FS: n.Disk.FS(), Dir: n.config.Dir}).OlderCopies()
	require.NoError(r.t, err)
	return paths
}

// rehearseWithoutFirst counts twice and empties the first space while the first node is down. It returns the originals, which have counted once.
func rehearseWithoutFirst(t *testing.T, reboots bool) (r *rig, originals []*vfs.MemFS) {
	r = found(t, 3, cluster.Config{Shards: 2})
	r.requireCounts(1)
	r.Run(time.Second)
	originals = cloneDisks(r.nodes)
	r.kill(r.nodes[0])
	if reboots {
		for _, n := range r.nodes[1:] {
			r.reboot(n, n.Disk.Backup())
		}
		r.Run(2 * time.Second)
		for _, n := range r.nodes[1:] {
			require.NoError(t, r.admin(n, admin.VouchNode, nil, nil))
		}
	}
	r.Run(2 * time.Second)
	r.requireCounts(2)
	r.requireCounts(3)
	require.NoError(t, r.admin(r.nodes[2], admin.EmptySpace, admin.Space{ID: 1}, nil))
	r.Run(time.Second)
	require.Empty(t, r.olderCopies(r.nodes[1]), "a reboot alone keeps nothing")
	return r, originals
}

// overwriteAnOriginal gives the second node its own disk back after such a rehearsal, and takes that for a restored one.
func overwriteAnOriginal(t *testing.T, reboots bool) *rig {
	r, originals := rehearseWithoutFirst(t, reboots)
	if reboots {
		r.bootFrom(originals[0], originals[1], r.nodes[2].Disk.Backup())
		r.Run(5 * time.Second)
		require.NoError(t, r.admin(r.nodes[1], admin.CatchUpNode, nil, nil))
	} else {
		r.kill(r.nodes[1])
		r.nodes[1].Disk.Restore(originals[1])
		r.start(r.nodes[:2]...)
	}
	r.whole(20 * time.Second)
	r.requireCounts(4)
	return r
}

func TestAnOriginalThatAUsedCloneOverwroteCanBeRecovered(t *testing.T) {
	for name, reboots := range map[string]bool{"a peer has the proof": true, "its own machine has the proof": false} {
		t.Run(name, func(t *testing.T) {
			r := overwriteAnOriginal(t, reboots)
			r.Run(time.Minute)
			kept := r.nodes[1]
			copies := r.olderCopies(kept)
			require.Len(t, copies, 1)

			r.kill(r.nodes...)
			kept.config.Dir = copies[0]
			r.start(kept)
			r.Run(time.Second)
			r.recover(kept)
			for _, n := range slices.Delete(slices.Clone(r.nodes), 1, 2) {
				n.Disk.Wipe()
				n.config.Found, n.config.Join = false, []string{kept.Addr()}
				n.Start()
			}
			r.whole(30 * time.Second)
			r.requireCounts(2)
			require.False(t, kept.View().WasSpace(1))
		})
	}
}

func TestOlderCopiesAreFewAndGiveWayToAFullDisk(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	n := r.nodes[1]
	for count := range uint64(5) {
		snapshot := n.Disk.Backup()
		r.requireCounts(1 + count)
		r.Run(time.Second)
		r.restartAfter(func() { n.Disk.Restore(snapshot) }, n)
		r.whole(10 * time.Second)
	}
	copies := r.olderCopies(n)
	require.Len(t, copies, 3)
	require.Contains(t, copies[2], "0005")
	n.Disk.Full++
	r.Run(2 * time.Second)
	require.Empty(t, r.olderCopies(n))
}
