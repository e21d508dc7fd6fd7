package cluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// takeBack leaves the catalog with one keeper that missed the lost time, and one whose disk is from before it.
func (r keptCatalog) takeBack(lostTime func()) (old *testNode) {
	old, lost, away := r.keepers[0], r.keepers[1], r.keepers[2]
	// Without an entry, the group would begin from a copy.
	require.NoError(r.t, r.admin(old, admin.PutSetting, admin.Setting{Key: "early", Value: "1"}, nil))
	away.Kill()
	r.Run(2 * time.Second)
	snapshot := old.Disk.Backup()
	lostTime()
	r.Run(2 * time.Second)
	r.kill(old, lost)
	old.Disk.Restore(snapshot)
	r.start(old, away)
	r.Run(2 * time.Second)
	return old
}

func TestAnAcceptedLossKeepsWhatAnyNodeHasHeardOfTheCatalog(t *testing.T) {
	r := foundKeepers(t, cluster.Config{})
	old := r.takeBack(func() {
		r.createSpace(r.others[0], "heard")
		r.add(nil)
	})
	require.NoError(t, r.admin(old, admin.VouchNode, acceptLoss, nil))
	r.createSpace(old, "new")
	r.requireOneCatalog("heard", "new")
	r.whole(10 * time.Second)
}

func TestNodesThatReturnFromTheLostTimeTakeTheRenewedCatalog(t *testing.T) {
	r := foundKeepers(t, cluster.Config{})
	var lost admin.Space
	old := r.takeBack(func() {
		r.createSpace(r.others[0], "first")
		lost = r.createSpace(r.others[0], "second")
		r.Run(time.Second)
		r.kill(r.others...)
	})
	require.NoError(t, r.admin(old, admin.VouchNode, acceptLoss, nil))
	assert.Greater(t, r.createSpace(old, "new").ID, lost.ID)
	r.start(r.others...)
	r.Run(5 * time.Second)
	r.requireOneCatalog("new")
}

func TestAnAcceptedLossKeepsAChangeThatOnlyARemainingLogHas(t *testing.T) {
	r := foundKeepers(t, cluster.Config{})
	r.kill(r.others...)
	var leader *testNode
	var followers []*testNode
	for _, n := range r.keepers {
		if status, _ := n.Replica(2); status.Leading {
			leader = n
		} else {
			followers = append(followers, n)
		}
	}
	before := leader.View().Version
	leader.Life().Post(func() { leader.Admin(admin.CreateSpace, []byte(`{"name":"logged"}`), func([]byte, error) {}) })
	require.True(t, r.RunUntil(time.Second, func() bool { return leader.View().Version > before }))
	for _, n := range r.keepers {
		n.PowerOff()
	}
	r.start(followers...)
	r.start(r.others...)
	r.Run(2 * time.Second)
	for _, n := range followers {
		require.Equal(t, before, n.View().Version)
	}
	for _, n := range followers {
		require.NoError(t, r.admin(n, admin.VouchNode, acceptLoss, nil))
	}
	r.requireOneCatalog("logged")
}

func TestALossIsAcceptedForADiskFromBeforeTheLastRenewal(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	kept := keptCatalog{rig: r, keepers: r.nodes}
	older := r.nodes[0].Disk.Backup()
	old := kept.takeBack(func() { r.count(0) })
	require.NoError(t, r.admin(old, admin.VouchNode, acceptLoss, nil))
	r.nodes[1].startEmpty(old)
	r.whole(time.Minute)
	kept.createSpace(old, "kept")
	r.Run(5 * time.Second)

	r.kill(r.nodes[:2]...)
	old.Disk.Restore(older)
	old.Start()
	r.Run(2 * time.Second)
	require.NoError(t, r.admin(old, admin.VouchNode, acceptLoss, nil))
	r.count(0)
	kept.createSpace(r.nodes[2], "new")
	require.Len(t, r.nodes[2].View().Spaces(), 3)
}

func TestARenewalOutlivesARestartAtAnyMoment(t *testing.T) {
	for stage := time.Millisecond; stage < time.Second; stage *= 3 {
		t.Run(stage.String(), func(t *testing.T) {
			r := foundKeepers(t, cluster.Config{})
			old := r.takeBack(func() { r.createSpace(r.others[0], "heard") })
			require.NoError(t, r.admin(old, admin.VouchNode, acceptLoss, nil))
			r.Run(stage)
			r.kill(old, r.keepers[2])
			r.start(old, r.keepers[2])
			r.Run(3 * time.Second)
			// The first word may not have reached the disk.
			if _, keeps := old.Replica(2); keeps && old.Stats().Consensus.Unvouched > 0 {
				require.NoError(t, r.admin(old, admin.VouchNode, acceptLoss, nil))
			}
			r.requireOneCatalog("heard")
		})
	}
}

func TestEachAcceptedLossPassesTheTermsOfThoseBefore(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	left, lost := r.nodes[:2], r.nodes[2]
	lost.PowerOff()
	rebootAndAcceptLoss := func() uint64 {
		for _, n := range left {
			n.PowerOff()
		}
		r.start(left...)
		r.Run(2 * time.Second)
		for _, n := range left {
			require.NoError(t, r.admin(n, admin.VouchNode, acceptLoss, nil))
		}
		r.count(0)
		status, _ := r.leader(0).Replica(0)
		r.Run(2 * time.Second)
		return status.Term
	}
	rebootAndAcceptLoss()
	first, second := left[0].Disk.Backup(), left[1].Disk.Backup()
	rebootAndAcceptLoss()
	for range 3 { // The lost time has elections.
		r.kill(left...)
		r.start(left...)
		r.Run(time.Second)
	}
	before, _ := r.leader(0).Replica(0)
	r.kill(left...)
	left[0].Disk.Restore(first)
	left[1].Disk.Restore(second)
	assert.Greater(t, rebootAndAcceptLoss(), before.Term)
}

func TestASoleFounderThatOnceStartedFromAnOlderDiskLeadsTheRebuiltCatalog(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	n := r.nodes[0]
	snapshot := n.Disk.Backup()
	r.count(0)
	r.Run(time.Second)
	r.restartAfter(func() { n.Disk.Restore(snapshot) }, n)
	r.whole(10 * time.Second)
	r.kill(r.nodes[1:]...)
	r.Run(3 * time.Second)
	require.NoError(t, r.admin(n, admin.RebuildCatalog, acceptLoss, nil))
	require.NoError(t, r.admin(n, admin.CreateSpace, admin.Space{Name: "after"}, nil))
}

func TestTheLaterOfTwoRenewalsFromOneSnapshotPrevails(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	kept := keptCatalog{rig: r, keepers: slices.Clone(r.nodes)}
	gateway := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(10 * time.Second)
	older, pair := map[*testNode]func(){}, kept.keepers[:2]
	for _, n := range pair {
		snapshot := n.Disk.Backup()
		older[n] = func() { n.Disk.Restore(snapshot.CrashClone(vfs.CrashCloneCfg{})) }
	}
	kept.keepers[2].PowerOff()

	var last admin.Space
	for round := range 6 { // The gateway knows only the round before, which the disks have forgotten.
		r.kill(gateway)
		for _, n := range pair {
			n.PowerOff()
			older[n]()
		}
		r.start(pair...)
		r.Run(2 * time.Second)
		for _, n := range pair {
			require.NoError(t, r.admin(n, admin.VouchNode, acceptLoss, nil))
		}
		r.Run(3 * time.Second)
		space := kept.createSpace(pair[0], fmt.Sprint("round", round))
		require.Greater(t, space.ID, last.ID)
		last = space
		gateway.Start()
		r.Run(3 * time.Second)
		for _, n := range r.running() {
			require.Equal(t, space.Name, n.View().Spaces()[1].Name, n.Addr())
		}
	}
}
